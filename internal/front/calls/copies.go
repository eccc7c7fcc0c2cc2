package calls

import "sync/atomic"

// This file is for the calls that go to a copy of a hot key. journal/busy-edges.md has the measurements.
//
// Those of all connections wait in one queue. Were each connection to fill its pipeline, as after a stall, that queue would outlast
// their timeouts, and all would be refused and sent again, for good. So the rest of a backlog waits in the sockets.

const (
	// roomAtCopies is the work of a fifth of a second for an edge of two cores, and what the world event brings it in a stall of 2.5 s.
	roomAtCopies = 32 << 10
	// leastAtCopies is what each connection may have there in any case.
	leastAtCopies = 16
)

// A copyLoad counts the calls that are under way at a server's copies, and the lines that have any.
type copyLoad struct{ calls, lines atomic.Int64 }

// countAtCopy is told when a call is started, and when it returns.
func (op *Call) countAtCopy(change int64) {
	if op.Way() == 0 {
		return
	}
	ln, all := op.line, &op.worker.host.atCopies
	if ln.atCopies == 0 || ln.atCopies+change == 0 {
		all.lines.Add(change)
	}
	ln.atCopies += change
	all.calls.Add(change)
}

// hasShareOfCopies reports whether the line may have no more calls there. Once half of the room is taken, it gets an equal share.
func (ln *Line) hasShareOfCopies() bool {
	if ln.atCopies < leastAtCopies {
		return false
	}
	all := &ln.worker.host.atCopies
	calls := all.calls.Load()
	return calls >= roomAtCopies || calls >= roomAtCopies/2 && ln.atCopies*all.lines.Load() >= roomAtCopies
}
