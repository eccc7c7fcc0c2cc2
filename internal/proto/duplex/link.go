// Package duplex is the client's end of a connection for what may take any time: parked calls and pushed messages.
// Each reply follows the number of its command. Only an unanswered ping counts as silence, and nothing is retried.
package duplex

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// pingInterval is how often a link that is in use asks for a sign of life.
	pingInterval = 500 * time.Millisecond
	// idleTime is how long one that is not in use stays open.
	idleTime = time.Minute
)

var (
	errIdle   = errors.New("the connection was idle")
	errSilent = errors.New("the connection has gone silent")
	errStray  = errors.New("the node sent a reply that was not asked for")
)

// Options describe a Link.
type Options struct {
	// Address names the other end in errors.
	Address string
	Dial    func(context.Context) (net.Conn, error)
	// Patience is how long the link may take to open, or be silent.
	Patience time.Duration
	// Push, if set, takes each pushed frame, as a Callback takes a reply. While AwaitsPushes says so, the link is in use.
	Push         func(frame []byte)
	AwaitsPushes func() bool
}

// A Callback takes a command's reply in wire form, or a LostError. It must not block or keep the reply. It is never called within Send.
type Callback func(reply []byte, err error)

// Ignore is the Callback for a reply that nobody wants.
func Ignore([]byte, error) {}

// A LostError says that a link has ended before a command had its reply. Commands are told so in the order sent.
type LostError struct {
	error
	MayHaveArrived bool
}

func (e LostError) Unwrap() error { return e.error }

// GiveUp returns the error for a command that has been sent, and whose reply is no longer awaited.
func GiveUp(cause error) LostError { return LostError{cause, true} }

// A Link is safe for concurrent use.
type Link struct {
	options Options
	life    context.Context
	end     context.CancelCauseFunc

	heard     atomic.Bool // since the last ping was due
	hasOutput chan struct{}

	mu  sync.Mutex
	out []byte
	// The commands below writtenTags have been handed to the socket.
	nextTag, writtenTags int
	owed                 map[int]Callback
	// isDeserted says that the link has ended, and that no goroutine is left to say so to commands.
	isDeserted bool
}

// Open returns a link that connects in the background, and ends with life at the latest.
func Open(life context.Context, options Options) *Link {
	l := &Link{options: options, hasOutput: make(chan struct{}, 1), owed: map[int]Callback{}}
	l.life, l.end = context.WithCancelCause(life)
	go l.run()
	return l
}

// Life returns a context that ends with the link.
func (l *Link) Life() context.Context { return l.life }

// Send starts a command, and returns its number.
func (l *Link) Send(wire []byte, done Callback) (tag int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tag = l.nextTag
	l.nextTag++
	l.out, l.owed[tag] = append(l.out, wire...), done
	if l.isDeserted {
		l.isDeserted = false
		go l.failOwed()
	}
	select {
	case l.hasOutput <- struct{}{}:
	default:
	}
	return tag
}

func (l *Link) run() {
	dialing, stopDialing := context.WithTimeout(l.life, l.options.Patience)
	socket, err := l.options.Dial(dialing)
	stopDialing()
	if err == nil {
		context.AfterFunc(l.life, func() { _ = socket.Close() })
		go l.write(socket)
		go l.watch()
		err = l.read(socket)
	}
	l.end(err)
	l.failOwed()
}

func (l *Link) failOwed() {
	cause := fmt.Errorf("node %s: %w", l.options.Address, context.Cause(l.life))
	for {
		l.mu.Lock()
		owed, written := l.owed, l.writtenTags
		l.owed, l.out, l.isDeserted = map[int]Callback{}, nil, len(owed) == 0
		l.mu.Unlock()
		if len(owed) == 0 {
			return
		}
		for _, tag := range slices.Sorted(maps.Keys(owed)) {
			owed[tag](nil, LostError{cause, tag < written})
		}
	}
}

func (l *Link) write(socket net.Conn) {
	const mostKeptBytes = 256 << 10
	for batch := []byte(nil); ; batch = buffers.Reuse(batch, mostKeptBytes) {
		select {
		case <-l.life.Done():
			return
		case <-l.hasOutput:
		}
		l.mu.Lock()
		if l.life.Err() == nil {
			batch, l.out, l.writtenTags = l.out, batch, l.nextTag
		}
		l.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := socket.Write(batch); err != nil {
			l.end(err)
		}
	}
}

// watch counts silence in pings and not in time, so that a pause of this process is not taken for one of the node.
func (l *Link) watch() {
	pings := time.NewTicker(pingInterval)
	defer pings.Stop()
	var silence, idleness time.Duration
	for seenTags := 0; ; silence, idleness = silence+pingInterval, idleness+pingInterval {
		select {
		case <-l.life.Done():
			return
		case <-pings.C:
		}
		l.mu.Lock()
		isOwed, tags := len(l.owed) > 0, l.nextTag
		l.mu.Unlock()
		inUse := isOwed || l.options.Push != nil && l.options.AwaitsPushes()
		if l.heard.Swap(false) || !inUse {
			silence = 0
		}
		if inUse || tags != seenTags {
			idleness, seenTags = 0, tags
		}
		switch {
		case silence >= l.options.Patience:
			l.end(errSilent)
		case inUse:
			l.Send(resp.AppendCommand(nil, "PING"), Ignore)
		case idleness >= idleTime:
			l.end(errIdle)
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

func (l *Link) read(socket net.Conn) error {
	frames := resp.NewReader(noticingReader{socket, &l.heard})
	for {
		frame, err := frames.ReadRaw()
		if err != nil {
			return err
		}
		header, _ := resp.ParseItem(frame) // the reader has checked it
		switch {
		case header.Kind == resp.Push && l.options.Push != nil:
			l.options.Push(frame)
			continue
		case header.Kind != resp.Int:
			return errStray
		}
		if frame, err = frames.ReadRaw(); err != nil {
			return err
		}
		if string(frame) == call.Offer {
			l.Send(resp.AppendCommand(nil, "TALLOW", "ACCEPT", strconv.FormatInt(header.Int, 10)), Ignore)
			continue
		}
		l.mu.Lock()
		done := l.owed[int(header.Int)]
		delete(l.owed, int(header.Int))
		l.mu.Unlock()
		if done == nil {
			return errStray
		}
		done(frame, nil)
	}
}
