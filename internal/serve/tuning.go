package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/repl/replica"
)

// Tuning adds the timeouts and bounds of serving to those of the protocol. They decide when a Host acts, never what is right.
type Tuning struct {
	replica.Tuning
	// Hold is how long a request may wait for a primary, a commit or a confirmation, unless its
	// submitter expires it. It ends before the 5 s after which stock clients hang up.
	Hold time.Duration
	// ShedWait is how long a request may wait while its partition is overloaded.
	ShedWait time.Duration
	// FlushTime is how long one Flush runs calls before it yields the core. Reads get half as much between two.
	FlushTime time.Duration
	// Slice is how long a call runs before it pauses. All calls that have run for longer share one Slice in each Flush.
	Slice time.Duration
	// Stack is how many provisional pops may hold a key while few wait for it.
	Stack int
}

// DefaultTuning returns the values that nodes run with.
func DefaultTuning() Tuning {
	return Tuning{
		Tuning:    replica.DefaultTuning(),
		Stack:     4,
		Hold:      4 * time.Second,
		ShedWait:  overload.UsualWait,
		FlushTime: 2 * time.Millisecond,
		Slice:     250 * time.Microsecond,
	}
}
