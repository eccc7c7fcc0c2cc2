package pubsub

import (
	"bufio"
	"context"
	"net"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	errBadRequest command.Error = "ERR this connection takes only the requests of a relay"
	errNotHere    command.Error = "TRYAGAIN this node takes no messages for the channel; this one was not sent"
)

// A Link is a hub's end of its connection to a relay.
type Link struct {
	// Guard, if set, may refuse a request. It is given the command that does the same, and its first argument.
	Guard func(name, argument string) error

	hub *Hub
	out *Inbox
	// isNodes says that the relay is a node's, and not a gateway's or a Go client's.
	isNodes bool

	// The hub's mutex guards the rest.
	topics   map[Topic]bool
	refused  map[clustermap.Slot]bool // the slots whose last message was
	requests int64
	closed   bool
}

// Open returns a link whose replies and pushes go to out. Check must have succeeded.
func (h *Hub) Open(out *Inbox) *Link {
	out.widen()
	return &Link{hub: h, out: out, topics: map[Topic]bool{}, refused: map[clustermap.Slot]bool{}}
}

// Close ends the link's subscriptions.
func (l *Link) Close() {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.closed = true
	for topic := range l.topics {
		l.hub.unsubscribe(l, topic)
	}
}

// Handle answers a request, and keeps none of its memory. A message may have to wait for other links.
func (l *Link) Handle(args [][]byte) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	if l.closed {
		return
	}
	tag := resp.AppendWireInt(make([]byte, 0, 24), l.requests)
	l.requests++
	wire, err := l.answer(tag, args)
	if err != nil {
		wire = resp.Render(tag, resp.AppendError(nil, err.Error()), resp.RESP3)
	}
	l.out.put(ownFrame(wire))
}

func (l *Link) answer(dst []byte, args [][]byte) ([]byte, error) {
	h := l.hub
	if len(args) == 1 && command.IsWord(args[0], "ping") {
		return resp.AppendWireInt(dst, 0), nil
	}
	if len(args) < 4 || h.audiences[Kind(args[1])] == nil || len(args[2]) > command.MaxChannelBytes {
		return nil, errBadRequest
	}
	request, topic := string(args[0]), Topic{Kind(args[1]), string(args[2])}
	var count int64
	if request == askSubscribe {
		if count, _ = strconv.ParseInt(string(args[3]), 10, 32); count <= 0 {
			h.unsubscribe(l, topic)
			return resp.AppendWireInt(dst, 0), nil
		}
	}
	if err := l.checkGuard(request, topic); err != nil {
		return nil, err
	}
	switch request {
	case askSubscribe:
		return resp.AppendWireInt(dst, count), h.subscribe(l, topic, count)
	case askPublish, askPublishNext:
		if len(args) != 5 || len(args[4]) != stampBytes {
			return nil, errBadRequest
		}
		subscribers, err := l.publish(topic, args[2], args[3], args[4], request == askPublishNext)
		return resp.AppendWireInt(dst, subscribers), err
	case askCount:
		if !h.takesMessages(topic.slot()) {
			return nil, errNotHere
		}
		return resp.AppendWireInt(dst, h.count(topic)), nil
	case askNames:
		return resp.AppendCommand(dst, h.names(topic.Kind, args[2])...), nil
	case askHubs:
		return resp.AppendCommand(dst, hubsIn(h.currentMap(), topic.group())...), nil
	}
	return nil, errBadRequest
}

// publish gives the hub's mutex up while it waits.
func (l *Link) publish(topic Topic, channel, payload, stamp []byte, followsAnother bool) (int64, error) {
	h, slot := l.hub, topic.slot()
	for followsRefusal := followsAnother && l.refused[slot]; !followsRefusal && !l.closed && h.takesMessages(slot); {
		subscribers, obstacle := h.publish(topic, channel, payload, stamp)
		if obstacle == nil {
			delete(l.refused, slot)
			return subscribers, nil
		}
		h.mu.Unlock()
		obstacle.wait()
		h.mu.Lock()
	}
	l.refused[slot] = true
	return 0, errNotHere
}

// Serve answers a node's relay until the connection fails or ctx ends, and closes it.
func (h *Hub) Serve(ctx context.Context, socket net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if h.Check() != nil {
		return
	}
	arrived := make(chan struct{}, 1)
	out := NewInbox(func() { arrived <- struct{}{} }, end) // it arrives only once between two takes
	go func() {
		defer end()
		writeFrames(ctx, socket, out, arrived)
	}()
	l, requests := h.Open(out), resp.NewReader(socket)
	l.isNodes = true
	defer l.Close()
	for args := make([][]byte, 0, 5); ; args = args[:0] {
		raw, err := requests.ReadRaw()
		if err != nil {
			return
		}
		request, _ := resp.ParseValue(raw) // a damaged one has no arguments, and is refused
		for _, arg := range request.Elements {
			args = append(args, arg.Bytes)
		}
		l.Handle(args)
	}
}

func writeFrames(ctx context.Context, socket net.Conn, out *Inbox, arrived <-chan struct{}) {
	const longestStall = time.Minute
	for buffered := bufio.NewWriterSize(socket, 16<<10); buffered.Flush() == nil; {
		out.NoteUnsent(0)
		select {
		case <-ctx.Done():
			return
		case <-arrived:
		}
		_ = socket.SetWriteDeadline(time.Now().Add(longestStall))
		for _, frame := range out.TakeAll() {
			_, _ = buffered.Write(frame.Head) // Flush returns the error
			_, _ = buffered.Write(frame.Body)
		}
	}
}
