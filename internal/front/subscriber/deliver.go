package subscriber

import (
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// minSharedBytes is the size from which a message's body is sent in place, and not copied for each subscriber.
const minSharedBytes = 4 << 10

// An Output is the way to a connection's socket. What the socket has no room for waits in a backlog.
type Output interface {
	// Write copies data, and may keep it until Flush.
	Write(data []byte) error
	// WriteShared sends data that never changes without a copy, and reports whether any of it went to the backlog.
	WriteShared(data []byte) (waits bool, err error)
	Flush() error
	// Backlog returns the bytes there that were copied, and the number of pieces that are shared.
	Backlog() (bytes, sharedPieces int)
	// IsOverBudget reports whether a connection that holds so many bytes has more than its share of a tight budget.
	IsOverBudget(bytes int) bool
}

// Settle stops charging the connection for the shared frames that have left its backlog. It returns the bytes that its client has yet to take.
func (s *Subscriber) Settle(out Output) (unread int) {
	copied, sharedPieces := out.Backlog()
	s.forgetSent(sharedPieces)
	return copied + s.sharedBytes
}

// Deliver sends the frames that have arrived. It returns [pubsub.ErrFellBehind] if the client has left too much unread.
// Any other error is the socket's.
func (s *Subscriber) Deliver(out Output) error {
	frames, unread := s.inbox.TakeAll(), s.Settle(out)
	if len(frames) > 0 && (unread > s.inbox.Limit() || unread > 0 && out.IsOverBudget(unread-s.sharedBytes+s.sharedCost)) {
		return pubsub.ErrFellBehind
	}
	for _, frame := range frames {
		if err := s.push(out, frame); err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil || s.hub == nil {
		return err
	}
	unread = s.Settle(out)
	s.inbox.NoteUnsent(unread)
	s.hub.feed(unread)
	return nil
}

var arrayMark = []byte{byte(resp.Array)}

func (s *Subscriber) push(out Output, frame pubsub.Frame) error {
	head := frame.Head
	if s.getsArrays() {
		if err := out.Write(arrayMark); err != nil {
			return err
		}
		head = head[1:]
	}
	if err := out.Write(head); err != nil {
		return err
	}
	if len(frame.Body) < minSharedBytes {
		return out.Write(frame.Body)
	}
	waits, err := out.WriteShared(frame.Body)
	if waits {
		s.shared = append(s.shared, frame)
		s.charge(frame, 1)
	}
	return err
}

// getsArrays reports whether the client speaks RESP2, which has no pushes.
func (s *Subscriber) getsArrays() bool { return s.hub == nil && s.session.Protocol() == resp.RESP2 }

// appendHead appends the start of a push in the client's protocol.
func (s *Subscriber) appendHead(dst, wire []byte) []byte {
	if s.getsArrays() {
		return append(append(dst, arrayMark...), wire[1:]...)
	}
	return append(dst, wire...)
}

func (s *Subscriber) charge(frame pubsub.Frame, times int) {
	s.sharedBytes += times * len(frame.Body)
	s.sharedCost += times * (len(frame.Body) / frame.Sharers)
}

// forgetSent keeps only so many of the latest shared frames.
func (s *Subscriber) forgetSent(unsent int) {
	for len(s.shared) > unsent {
		s.charge(s.shared[0], -1)
		s.shared[0], s.shared = pubsub.Frame{}, s.shared[1:]
	}
}
