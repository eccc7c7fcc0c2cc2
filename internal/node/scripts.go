package node

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
)

// A node reaches the shelves of scripts over the peer ports, since it may have no authority by which to trust a client port.
// Each frame that it sends starts with its kind, and is answered by one that holds a neutral reply.
const (
	purposeScripts peer.Purpose = "scripts"

	scriptsCommand = 'c' // and the payload of a command
	scriptsNews    = 'n' // and what library.Library.Hear takes
)

const (
	// announceTimeout gives up on a node that has hung.
	announceTimeout = 500 * time.Millisecond
	// hearingTimeout bounds the check of a loaded script against its shelf.
	hearingTimeout  = 3 * time.Second
	shelfRetryDelay = 20 * time.Millisecond
	maxIdleAskers   = 8

	errNotPrimary = "TRYAGAIN this node is not a working primary of that key"
)

// A librarian is a node's end of the cluster's library of scripts.
type librarian struct {
	library.Library
	node *Node
	// missedFlush has, as keys, the members for which repeatFlush has set a timer.
	missedFlush sync.Map

	mu       sync.Mutex
	idle     map[clustermap.Member]*peer.Conn
	mostIdle int
}

func newLibrarian(n *Node) *librarian {
	l := newCourier(n, maxIdleAskers)
	l.Library = library.Library{Cache: n.engine.Scripts(), Do: l.do, Announce: l.announce, Refer: l.refer, Dating: l.dating}
	return l
}

// newCourier returns a librarian that only takes commands to their primaries, over links of its own.
func newCourier(n *Node, mostIdle int) *librarian {
	l := &librarian{node: n, idle: map[clustermap.Member]*peer.Conn{}, mostIdle: mostIdle}
	context.AfterFunc(n.life, func() { l.swapIdle(clustermap.Member{}, nil) })
	return l
}

// do tries until ctx ends, which is safe since every use of a shelf may be repeated.
func (l *librarian) do(ctx context.Context, args ...[]byte) (resp.Value, error) {
	parsed, err := command.Parse(args)
	if err != nil {
		return resp.Value{}, err
	}
	if refusal := l.node.shownMap().Standby.Role.Refusal(); clustermap.IsForAnotherCluster(refusal) {
		return resp.Value{}, command.Error(refusal)
	}
	frame := parsed.AppendPayload([]byte{scriptsCommand})
	for {
		if m := l.node.Map(); m != nil && m.Created() {
			if parsed.Spec.Level > m.Level { // only the libraries' commands are that new, and an old node would not say so
				return resp.Value{}, command.Lookup([]byte("function")).TooNewFor(m.Level)
			}
			reply, err := l.askPrimary(ctx, clustermap.SlotOf(parsed.Key).Partition(len(m.Partitions)), frame)
			switch message := resp.ErrorMessage(reply); {
			case err != nil || message == errNotPrimary:
			case message != "":
				return resp.Value{}, command.Error(message)
			default:
				return resp.Decode(reply, resp.RESP2)
			}
		}
		select {
		case <-ctx.Done():
			return resp.Value{}, ctx.Err()
		case <-time.After(shelfRetryDelay):
		}
	}
}

// askPrimary waits for a slow primary until the map has another.
func (l *librarian) askPrimary(ctx context.Context, id clustermap.PartitionID, frame []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	primary := l.node.Map().Partitions[id].Leader
	go func() {
		defer cancel()
		for ctx.Err() == nil && l.node.Map().Partitions[id].Leader == primary {
			time.Sleep(shelfRetryDelay)
		}
	}()
	return l.ask(ctx, primary, frame)
}

func (l *librarian) announce(ctx context.Context, news []byte) {
	timeout := announceTimeout
	if len(news) == 0 { // each node waits for its gateways
		timeout += library.GatewayPatience
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	frame := append([]byte{scriptsNews}, news...)
	var told sync.WaitGroup
	for _, node := range l.node.Map().Nodes {
		told.Go(func() {
			if !node.Down {
				if _, err := l.ask(ctx, node.Member(), frame); err == nil {
					return
				}
			}
			if len(news) == 0 { // one that misses a load asks the shelf
				l.repeatFlush(node.Member())
			}
		})
	}
	told.Wait()
}

// repeatFlush goes on telling a process of a flush that it has missed, until it answers or is replaced.
func (l *librarian) repeatFlush(member clustermap.Member) {
	if _, isDue := l.missedFlush.LoadOrStore(member, true); isDue {
		return
	}
	time.AfterFunc(announceTimeout, func() {
		l.missedFlush.Delete(member)
		ctx, cancel := context.WithTimeout(l.node.life, hearingTimeout)
		defer cancel()
		if _, err := l.ask(ctx, member, []byte{scriptsNews}); err != nil && l.node.life.Err() == nil && l.node.Map().Current(member) {
			l.repeatFlush(member)
		}
	})
}

// dating leaves it to a partition to tell of a later era.
func (l *librarian) dating([]byte) requestid.Dating { return requestid.Dating{Time: l.node.Time()} }

func (l *librarian) refer(ctx context.Context, key, news []byte) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	m := l.node.Map()
	if primary := m.Partitions[clustermap.SlotOf(key).Partition(len(m.Partitions))].Leader; primary != l.node.self {
		_, _ = l.ask(ctx, primary, append([]byte{scriptsNews}, news...)) // one that misses it may redirect the client again
	}
}

// askSelf gives up when ctx ends, as a request to another node does.
func (l *librarian) askSelf(ctx context.Context, frame []byte) ([]byte, error) {
	replies := make(chan []byte, 1)
	go func() { replies <- l.answer(frame) }()
	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *librarian) ask(ctx context.Context, member clustermap.Member, frame []byte) (reply []byte, err error) {
	if member == l.node.self {
		return l.askSelf(ctx, frame)
	}
	if !l.node.Map().Current(member) {
		return nil, errors.New("the partition has no primary")
	}
	conn := l.swapIdle(member, nil)
	if conn != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, time.Second) // an idle link may have broken without a sign
		defer cancel()
	} else if conn, err = l.node.dial(ctx, member, purposeScripts); err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = conn.WriteFrame(frame); err == nil {
		reply, err = conn.ReadFrame()
	}
	if reply = bytes.Clone(reply); err == nil && keep() {
		if spare := l.swapIdle(member, conn); spare != nil {
			_ = spare.Close()
		}
	}
	return reply, err
}

// swapIdle exchanges the idle connection to a node, if any, for another or for none.
func (l *librarian) swapIdle(member clustermap.Member, conn *peer.Conn) *peer.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.idle[member]
	if delete(l.idle, member); conn != nil {
		l.idle[member] = conn
	}
	for other, spare := range l.idle {
		if len(l.idle) > l.mostIdle || l.node.life.Err() != nil {
			_ = spare.Close()
			delete(l.idle, other)
		}
	}
	return old
}

// serve answers another node until it hangs up.
func (l *librarian) serve(conn *peer.Conn) error {
	for {
		frame, err := conn.ReadFrame()
		if err != nil || len(frame) == 0 {
			return nil // an idle connection may end in any way
		}
		if err := conn.WriteFrame(l.answer(frame)); err != nil {
			return err
		}
	}
}

func (l *librarian) answer(frame []byte) (reply []byte) {
	if frame[0] == scriptsNews {
		ctx, cancel := context.WithTimeout(l.node.life, hearingTimeout)
		defer cancel()
		l.Hear(ctx, frame[1:])
		return resp.AppendOK(nil)
	}
	own, m := &call.Request{Payload: bytes.Clone(frame[1:])}, l.node.Map()
	var decoded command.Call
	if decoded.Decode(own.Payload) == nil && len(decoded.Commands) == 1 && m != nil && m.Created() {
		own.Partition, own.Write = clustermap.SlotOf(decoded.Commands[0].Key).Partition(len(m.Partitions)), decoded.Writes
		if l.node.runOwn([]*call.Request{own}, func() {}) && own.Outcome == call.Done {
			return own.Reply.Body
		}
	}
	return resp.AppendError(nil, errNotPrimary)
}
