package stream

import (
	"math"
	"strconv"
)

// An ID names an entry: a time in milliseconds, and a number within that.
type ID struct{ Time, Seq uint64 }

// MaxID is the highest ID. The lowest is the zero ID, which no entry has.
var MaxID = ID{math.MaxUint64, math.MaxUint64}

// Before reports whether the ID is lower than another.
func (id ID) Before(other ID) bool {
	return id.Time < other.Time || id.Time == other.Time && id.Seq < other.Seq
}

// Later returns the higher of two IDs.
func Later(a, b ID) ID {
	if a.Before(b) {
		return b
	}
	return a
}

// Next returns the following ID. That of MaxID is zero.
func (id ID) Next() ID {
	if id.Seq == math.MaxUint64 {
		return ID{id.Time + 1, 0}
	}
	return ID{id.Time, id.Seq + 1}
}

// Previous is the inverse of Next.
func (id ID) Previous() ID {
	if id.Seq == 0 {
		return ID{id.Time - 1, math.MaxUint64}
	}
	return ID{id.Time, id.Seq - 1}
}

// Append appends the ID as commands spell it.
func (id ID) Append(dst []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(dst, id.Time, 10), '-'), id.Seq, 10)
}

// name sorts as the ID does.
func (id ID) name() []byte { return appendNumbers(make([]byte, 0, 16), id.Time, id.Seq) }

// idAt reads the ID that starts at the i-th number.
func idAt(stored []byte, i int) ID { return ID{numberAt(stored, i), numberAt(stored, i+1)} }

// A Range is the IDs from Low through High.
type Range struct {
	Low, High ID
	Backward  bool
}

// All is every ID, in ascending order.
var All = Range{High: MaxID}

// Reversed returns the same IDs in the other order.
func (r Range) Reversed() Range { return Range{r.Low, r.High, !r.Backward} }

func (r Range) walk(visit func(name, value []byte) bool) *walk {
	if r.Backward {
		r.Low, r.High = r.High, r.Low
	}
	return &walk{from: r.Low.name(), through: r.High.name(), backward: r.Backward, visit: visit}
}

// firstID returns the first that a tree of IDs has in a range, or else zero.
func (t *tree) firstID(r Range) (first ID) {
	t.walk(r.walk(func(name, _ []byte) bool {
		first = idAt(name, 0)
		return false
	}))
	return first
}
