package pubsub

import (
	"bufio"
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	errBadRequest command.Error = "ERR this connection takes only the requests of a relay"
	errOldRelay   command.Error = "ERR pub/sub needs a gateway or a Go client of release 0.4 or later; upgrade this one"
	errNotHere    command.Error = "TRYAGAIN this node does not serve the channel"
)

// A Link is a hub's end of its connection to a relay.
type Link struct {
	// Guard, if set, may refuse a request. It is given the command that does the same, and its first argument.
	Guard Guard

	hub *Hub
	out *Inbox
	// isNodes says that the relay is a node's, and not a gateway's or a Go client's.
	isNodes bool
	// verifications counts the requests that are being answered aside.
	verifications atomic.Int64

	// The hub's mutex guards the rest.
	topics   map[Topic]bool
	requests int64
	closed   bool
	// review is set while the subscriptions are being reviewed, and is closed after that.
	review chan struct{}
	// hasAskedClock says that the relay has made its first request. One of release 0.3 never makes it.
	hasAskedClock bool
	limit         postLimit
}

// Open returns a link whose replies and pushes go to out. Check must have succeeded.
func (h *Hub) Open(out *Inbox) *Link {
	out.widen()
	return &Link{hub: h, out: out, topics: map[Topic]bool{}}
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
	tag := resp.AppendWireInt(make([]byte, 0, 96), l.requests)
	l.requests++
	if wire, err := l.answer(tag, args); wire != nil || err != nil {
		l.reply(tag, wire, err)
	}
}

func (l *Link) reply(tag, wire []byte, err error) {
	if err != nil {
		wire = resp.Render(tag, resp.AppendError(nil, err.Error()), resp.RESP3)
	}
	l.out.put(ownFrame(wire))
}

// answer returns nothing if the reply will follow.
func (l *Link) answer(dst []byte, args [][]byte) ([]byte, error) {
	h := l.hub
	if len(args) == 1 && command.IsWord(args[0], "ping") {
		return resp.AppendWireInt(dst, 0), nil
	}
	if len(args) == 1 && string(args[0]) == askClock {
		l.hasAskedClock = true
		return resp.AppendWireInt(dst, int64(h.now())), nil
	}
	if !l.hasAskedClock {
		return nil, errOldRelay
	}
	longestName := command.MaxChannelBytes
	if l.isNodes {
		longestName = command.MaxKeyspaceChannelBytes
	}
	if len(args) < 4 || h.audiences[Kind(args[1])] == nil || len(args[2]) > longestName {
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
	if err := l.Guard.check(request, topic); err != nil {
		return nil, err
	}
	if err := refusalIn(h.currentMap()); err != nil && (request == askSubscribe || request == askPost) {
		return nil, err
	}
	switch request {
	case askSubscribe:
		return resp.AppendWireInt(dst, count), h.subscribe(l, topic, count)
	case askPost:
		s, ok := decodeStamp(args[len(args)-1])
		if len(args) != 5 || !ok || (s.role >= notice || s.doubt != 0) && !l.isNodes {
			return nil, errBadRequest
		}
		return l.post(dst, topic, args[3], s)
	case askLimit, askAgain:
		return resp.AppendWireInt(dst, 0), l.setLimit(request, topic, args[3])
	case askCount:
		if !isInSet(partitionOf(h.currentMap(), topic.slot()), h.self) {
			return nil, errNotHere
		}
		return resp.AppendWireInt(dst, h.count(topic)), nil
	case askReach:
		_, subscribers := h.reach(topic)
		return resp.AppendWireInt(dst, subscribers), nil
	case askTaken:
		source, _ := strconv.ParseUint(string(args[3]), 10, 64)
		return resp.AppendWireInt(dst, int64(h.taken.highest(lane{source, topic.slot()}))), nil
	case askBacklogs:
		if l.isNodes {
			return resp.AppendArgument(dst, h.own.describeBacklogs(args[3])), nil
		}
	case askVerify, askVerifyAll, askPrimary:
		return nil, l.verifyAside(dst, request, string(args[3]))
	case askEpoch:
		return resp.AppendWireInt(dst, 0), h.checkEpoch(string(args[3]), string(args[len(args)-1]))
	case askNames:
		names, err := h.names(topic.Kind, args[2])
		return resp.AppendCommand(dst, names...), err
	case askHubs:
		return resp.AppendCommand(dst, hubsIn(h.currentMap(), topic.group())...), nil
	}
	return nil, errBadRequest
}

// post gives the hub's mutex up while it waits.
func (l *Link) post(dst []byte, topic Topic, payload []byte, s stamp) ([]byte, error) {
	for h := l.hub; !l.closed; h.mu.Lock() {
		if h.isAbandoningSet(partitionOf(h.currentMap(), topic.slot())) {
			break
		}
		if l.limit.refuses(topic.slot(), h.now()) {
			return nil, errLate
		}
		subscribers, wait := h.publish(topic, payload, s)
		if wait == nil {
			h.taken.note(lane{s.id.Source, topic.slot()}, s.id.Number)
			m := h.currentMap()
			dst = resp.AppendWireInt(resp.AppendWireInt(resp.AppendCommandHeader(dst, 3), subscribers), int64(h.now()))
			return resp.AppendArgument(dst, setIn(m, partitionOf(m, topic.slot())).String()), nil
		}
		h.mu.Unlock()
		wait()
	}
	return nil, errNotHere
}

// obstacle returns the wait that must precede a message for this link, or nil.
func (l *Link) obstacle() (wait func()) {
	if review := l.review; review != nil {
		return func() { <-review }
	}
	if crowding := l.out.obstacle(); crowding != nil {
		return crowding.wait
	}
	return nil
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
	out := NewInbox(func() { arrived <- struct{}{} }, func(error) { end() }) // it arrives only once between two takes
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
