package pipeline

import "sync/atomic"

// A script that is not known to pop is sent without waiting for earlier commands. If it pops after all, it must not keep
// its lock while its reply waits for theirs: they may be waiting for the lock of a pipeline that waits for this one.
// So the primary asks whether the pop is early, and if so withdraws it and has it join the line again.

// turns tells other goroutines how far a pipeline has come.
type turns struct {
	// closed is a number up to which no command is open. It is kept up to date only as far as awaited.
	closed  atomic.Uint64
	awaited uint64
	// last is the number of the latest command to be watched, and lastAwaits that of the command for which it waits.
	last, lastAwaits uint64
}

// WatchTurn returns what reports whether a routed command's reply would have to wait for an earlier one, or nil if it can't.
// Any goroutine may call that. A run of such commands to one partition shares a turn, since their pops form a stack.
func (p *Pipeline) WatchTurn(c *Command) (isEarly func() bool) {
	t, earlier := &p.turns, p.open.newest
	if c.state.isOpen() {
		earlier = c.older
	}
	var awaits uint64
	switch {
	case earlier == nil:
	case earlier.whole == t.last && earlier.Partition == c.Partition:
		awaits = t.lastAwaits
	default:
		awaits = min(earlier.whole, c.whole-1)
	}
	if t.last, t.lastAwaits, t.awaited = c.whole, awaits, max(t.awaited, awaits); awaits == 0 {
		return nil
	}
	return func() bool { return t.closed.Load() < awaits }
}

// noteClosing precedes a command's removal from the open list.
func (t *turns) noteClosing(c *Command) {
	switch {
	case c.older != nil || c.whole > t.awaited:
	case c.newer != nil:
		t.closed.Store(c.newer.whole - 1)
	default:
		t.closed.Store(t.awaited)
	}
}
