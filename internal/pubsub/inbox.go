package pubsub

import "sync"

// MostUnreadBytes is how far a subscriber may fall behind.
const MostUnreadBytes = 32 << 20

// A Frame is output in RESP3 that never changes.
type Frame struct {
	Wire []byte
	// Sharers is the number of inboxes that have it.
	Sharers int
}

// An Inbox holds the frames that a subscriber has yet to take. It is safe for concurrent use.
type Inbox struct {
	arrived, overflowed func()

	mu     sync.Mutex
	frames []Frame
	bytes  int
	closed bool
}

// NewInbox returns an inbox that calls arrived when it stops being empty. If it grows too full, it
// calls overflowed and drops everything from then on. Neither may block, or use a Hub or a Relay.
func NewInbox(arrived, overflowed func()) *Inbox {
	return &Inbox{arrived: arrived, overflowed: overflowed}
}

func (in *Inbox) put(frame Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case in.closed:
	case in.bytes > MostUnreadBytes && len(in.frames) > 1:
		in.frames, in.closed = nil, true
		in.overflowed()
	default:
		in.frames, in.bytes = append(in.frames, frame), in.bytes+len(frame.Wire)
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
		in.frames, in.bytes = in.frames[1:], in.bytes-len(first.Wire)
	}
	return first, found
}

// TakeAll empties the inbox.
func (in *Inbox) TakeAll() (all []Frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	all, in.frames, in.bytes = in.frames, nil, 0
	return all
}
