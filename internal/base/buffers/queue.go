package buffers

import "bytes"

// mergeBytes is the size up to which a Queue adds to its last segment.
const mergeBytes = 64 << 10

// A Segment is a run of bytes. A [Queue] copies it unless it is shared or given.
type Segment struct {
	Data   []byte
	Shared bool // it never changes, and is charged to nobody
	Given  bool // nothing else refers to it
}

// A Queue holds bytes that wait for their turn, as for room in a socket. The zero value is empty.
type Queue struct {
	segments []Segment
	taken    int // of the first segment
	// held counts the bytes of the segments that are not shared, and left those of all that have yet to be consumed.
	held, left int
	shared     int
}

// IsEmpty reports whether all has been consumed.
func (q *Queue) IsEmpty() bool { return len(q.segments) == 0 }

// Len counts the bytes that have yet to be consumed.
func (q *Queue) Len() int { return q.left }

// Held returns the memory that the queue takes.
func (q *Queue) Held() int { return q.held }

// SharedSegments counts those that it has yet to consume.
func (q *Queue) SharedSegments() int { return q.shared }

// Push adds a segment at the end.
func (q *Queue) Push(s Segment) {
	q.left += len(s.Data)
	if s.Shared {
		q.shared++
	} else {
		q.held += len(s.Data)
	}
	switch n := len(q.segments); {
	case s.Shared || s.Given:
		q.segments = append(q.segments, s)
	case n > 0 && !q.segments[n-1].Shared && len(q.segments[n-1].Data) < mergeBytes:
		q.segments[n-1].Data = append(q.segments[n-1].Data, s.Data...)
	default:
		q.segments = append(q.segments, Segment{Data: bytes.Clone(s.Data)})
	}
}

// Front returns what is left of the first segment.
func (q *Queue) Front() []byte { return q.segments[0].Data[q.taken:] }

// Consume drops some bytes of that, and reports whether they were its last.
func (q *Queue) Consume(count int) bool {
	first := q.segments[0]
	if q.taken, q.left = q.taken+count, q.left-count; q.taken < len(first.Data) {
		return false
	}
	if first.Shared {
		q.shared--
	} else {
		q.held -= len(first.Data)
	}
	q.segments[0] = Segment{}
	if q.segments, q.taken = q.segments[1:], 0; q.IsEmpty() {
		q.segments = nil
	}
	return true
}
