package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// sidePingInterval is how often a side link that is in use asks for a sign of life.
	sidePingInterval = 500 * time.Millisecond
	// sideIdleTime is how long one that is not in use stays open.
	sideIdleTime = 5 * time.Second
)

var errLinkIdle = errors.New("the connection was idle")

// A sideLink is a connection to a node for what may take any time: parked calls and pushed messages.
// On the main connection that would look like silence. Here only an unanswered ping does. Nothing is retried.
type sideLink struct {
	client  *Client
	address string
	// push, if set, takes the frames that answer no command, on the reader's goroutine. Such a link is never idle.
	push func(Reply)

	// life ends with the link, and its cause says why.
	life context.Context
	end  context.CancelCauseFunc

	heard     atomic.Bool // since the last ping was due
	hasOutput chan struct{}

	mu      sync.Mutex
	out     []byte
	nextTag int
	owed    map[int]Callback // nil once the link has ended
	usedAt  instant
}

// A lostError says that a side link has ended before a command had its reply.
type lostError struct {
	error
	mayHaveArrived bool
}

func (e lostError) Unwrap() error { return e.error }

func (c *Client) openSideLink(life context.Context, address string, push func(Reply)) *sideLink {
	l := &sideLink{client: c, address: address, push: push, hasOutput: make(chan struct{}, 1), owed: map[int]Callback{}, usedAt: now()}
	l.life, l.end = context.WithCancelCause(life)
	go l.run()
	return l
}

// sideLinkTo returns the link that a node's parked calls share.
func (c *Client) sideLinkTo(address string) *sideLink {
	c.mu.Lock()
	defer c.unlock()
	if l := c.sideLinks[address]; l == nil || l.life.Err() != nil {
		c.sideLinks[address] = c.openSideLink(c.life, address, nil)
	}
	return c.sideLinks[address]
}

// send starts a command, and returns its tag. Done is called once, and must not block.
func (l *sideLink) send(wire []byte, done Callback) (tag int) {
	l.mu.Lock()
	if l.owed == nil {
		l.mu.Unlock()
		done(nil, lostError{error: context.Cause(l.life)})
		return noTag
	}
	tag = l.nextTag
	l.nextTag++
	l.out, l.owed[tag] = append(l.out, wire...), done
	l.mu.Unlock()
	select {
	case l.hasOutput <- struct{}{}:
	default:
	}
	return tag
}

// do runs a command. If ctx ends first, it has the node end the command, and still waits for the outcome.
func (l *sideLink) do(ctx context.Context, wire []byte) (reply Reply, err error) {
	answered := make(chan struct{})
	tag := l.send(wire, func(answer Reply, failure error) {
		reply, err = answer.Clone(), failure
		close(answered)
	})
	select {
	case <-answered:
	case <-ctx.Done():
		l.send(resp.AppendCommand(nil, "TALLOW", "CANCEL", strconv.Itoa(tag)), ignoreReply)
		<-answered
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.usedAt = now()
	return reply, err
}

func (l *sideLink) run() {
	options := l.client.options
	options.wholeReplies = true
	dialing, stopDialing := context.WithTimeout(l.life, options.patience())
	socket, node, err := connect(dialing, &options, l.address)
	stopDialing()
	if err == nil {
		context.AfterFunc(l.life, func() { _ = socket.Close() })
		err = l.client.identity.check(node.cluster)
	}
	connected := err == nil
	if connected {
		go l.write(socket)
		go l.watch()
		err = l.read(socket)
	}
	l.end(err)

	l.mu.Lock()
	owed := l.owed
	l.owed, l.out = nil, nil
	l.mu.Unlock()
	for _, done := range owed {
		done(nil, lostError{fmt.Errorf("node %s: %w", l.address, context.Cause(l.life)), connected})
	}
}

func (l *sideLink) write(socket net.Conn) {
	for {
		select {
		case <-l.life.Done():
			return
		case <-l.hasOutput:
		}
		l.mu.Lock()
		batch := l.out
		l.out = nil
		l.mu.Unlock()
		if _, err := socket.Write(batch); err != nil {
			l.end(err)
		}
	}
}

// watch counts silence in pings and not in time, so that a pause of this process is not taken for one of the node.
func (l *sideLink) watch() {
	pings := time.NewTicker(sidePingInterval)
	defer pings.Stop()
	for silence := time.Duration(0); ; silence += sidePingInterval {
		select {
		case <-l.life.Done():
			return
		case <-pings.C:
		}
		l.mu.Lock()
		inUse, usedAt := len(l.owed) > 0 || l.push != nil, l.usedAt
		l.mu.Unlock()
		if l.heard.Swap(false) || !inUse {
			silence = 0
		}
		switch {
		case silence >= l.client.options.patience():
			l.end(errSilent)
		case inUse:
			l.send(resp.AppendCommand(nil, "PING"), ignoreReply)
		case now()-usedAt >= sideIdleTime:
			l.end(errLinkIdle)
		}
	}
}

// A noticingReader notes that bytes have come, even in the middle of a long reply.
type noticingReader struct {
	net.Conn
	heard *atomic.Bool
}

func (r noticingReader) Read(into []byte) (int, error) {
	size, err := r.Conn.Read(into)
	r.heard.Store(true)
	return size, err
}

func (l *sideLink) read(socket net.Conn) error {
	frames := resp.NewReader(noticingReader{socket, &l.heard})
	for {
		frame, err := frames.ReadRaw()
		if err != nil {
			return err
		}
		header := Reply(frame).item()
		if header.Kind != resp.Int && l.push != nil {
			l.push(frame)
			continue
		}
		if frame, err = frames.ReadRaw(); err != nil {
			return err
		}
		l.mu.Lock()
		done := l.owed[int(header.Int)]
		delete(l.owed, int(header.Int))
		l.mu.Unlock()
		switch reply := Reply(frame); {
		case done == nil:
			return errStrayReply
		case reply.isError():
			done(nil, reply.Err())
		default:
			done(reply, nil)
		}
	}
}
