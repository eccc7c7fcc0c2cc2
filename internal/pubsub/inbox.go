package pubsub

import (
	"errors"
	"sync"
	"time"
)

const (
	// mostUnreadBytes is how far a subscriber may fall behind.
	mostUnreadBytes = 32 << 20
	// All of a relay's subscribers would miss messages if its link were closed. So publishers wait while
	// a link has crowdedBytes to send, but for mostCrowdedTime at most, since the relay may have hung.
	crowdedBytes    = 8 << 20
	mostCrowdedTime = patience / 2
)

// ErrFellBehind ends an inbox that is too full.
var ErrFellBehind = errors.New("it fell too far behind in reading its messages")

// A Frame is output in RESP3 that never changes: a Head, which may be empty, and a Body, which other frames may share.
type Frame struct {
	Head, Body []byte
	// Sharers is the number of inboxes that have its Body.
	Sharers int
}

func ownFrame(wire []byte) Frame { return Frame{Body: wire, Sharers: 1} }

func (f Frame) bytes() int { return len(f.Head) + len(f.Body) }

// An Inbox holds the frames that a subscriber has yet to take. It is safe for concurrent use.
type Inbox struct {
	arrived func()
	ended   func(cause error)

	mu     sync.Mutex
	frames []Frame
	bytes  int
	limit  int
	closed bool
	// unsent is what has been taken, and has not left yet.
	unsent int
	// crowding is set while the inbox is crowded.
	crowding *crowding
}

type crowding struct {
	overdueAt time.Time
	ended     chan struct{}
}

// NewInbox returns an inbox that calls arrived when it stops being empty. If it can't be given all of its messages,
// it calls ended, once, and takes no more. Neither may block, or use a Hub or a Relay.
func NewInbox(arrived func(), ended func(cause error)) *Inbox {
	return &Inbox{arrived: arrived, ended: ended, limit: mostUnreadBytes}
}

func (in *Inbox) end(cause error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.closed = true
		in.ended(cause)
	}
}

func (in *Inbox) put(frame Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case in.closed:
	case in.bytes > in.limit && len(in.frames) > 1:
		in.frames, in.closed = nil, true
		in.ended(ErrFellBehind)
	default:
		in.frames, in.bytes = append(in.frames, frame), in.bytes+frame.bytes()
		if len(in.frames) == 1 {
			in.arrived()
		}
	}
}

// Next takes the first frame.
func (in *Inbox) Next() (first Frame, found bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if found = len(in.frames) > 0; found {
		first, in.frames[0] = in.frames[0], Frame{}
		in.frames, in.bytes = in.frames[1:], in.bytes-first.bytes()
	}
	return first, found
}

// TakeAll empties the inbox.
func (in *Inbox) TakeAll() (all []Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	all, in.frames, in.bytes, in.unsent = in.frames, nil, 0, in.unsent+in.bytes
	return all
}

// Limit returns how many bytes the inbox's reader may leave unread.
func (in *Inbox) Limit() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.limit
}

// widen leaves room for the largest message on top of crowdedBytes.
func (in *Inbox) widen() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.limit = 2 * mostUnreadBytes
}

// NoteUnsent says how much of what TakeAll has returned is still to be sent. A link's publishers go by that.
func (in *Inbox) NoteUnsent(bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.unsent = bytes; in.crowding != nil && !in.isCrowded() {
		close(in.crowding.ended)
		in.crowding = nil
	}
}

func (in *Inbox) isCrowded() bool { return in.bytes+in.unsent > crowdedBytes }

// obstacle returns what a publisher must wait for, or nil.
func (in *Inbox) obstacle() *crowding {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.crowding == nil && in.isCrowded() {
		in.crowding = &crowding{time.Now().Add(mostCrowdedTime), make(chan struct{})}
	}
	if in.crowding == nil || !time.Now().Before(in.crowding.overdueAt) {
		return nil
	}
	return in.crowding
}

func (c *crowding) wait() {
	select {
	case <-c.ended:
	case <-time.After(time.Until(c.overdueAt)):
	}
}
