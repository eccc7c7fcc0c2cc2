package copies

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// Spacing is the least time from one pull to the next, which bounds a copy's packets at its source.
	Spacing = 250 * time.Microsecond
	// IdleSpacing is that while no read waits. It keeps the next read's pull short.
	IdleSpacing = 20 * time.Millisecond
	// Patience is how long a read waits for a pull before it is relayed. It outlasts most failovers, which would
	// otherwise greet the new primary with all reads, and leaves time to relay within a plain write's timeout.
	Patience = 750 * time.Millisecond
	// longestRest is that after many failed pulls in a row.
	longestRest = time.Second
)

// A Follower follows a set's changes, and holds reads of type R until a pull covers them. The zero Follower knows nothing yet.
type Follower[R any] struct {
	ring  changes.Ring
	state changes.State
	// whole is the set at the ring's head, if that is how it came.
	whole *changes.Pull

	// reads are in order of arrival. The first so many are covered by the pull under way.
	reads    []R
	arrivals []time.Duration
	covered  int

	pulls, pulling Ticket // pulling is 0 if none is under way
	leftAt         time.Duration
	// isBehind says that the last reply has not reached the present.
	isBehind bool
	failures int
}

// A Ticket names one pull.
type Ticket uint64

// Arrive holds a read.
func (f *Follower[R]) Arrive(read R, now time.Duration) {
	f.reads, f.arrivals = append(f.reads, read), append(f.arrivals, now)
	if f.pulling != 0 && broken.Rule("F1 a pull covers reads that came after it left") {
		f.covered++
	}
}

// IsSound reports whether the last pull has succeeded, and has not found a key of another type.
func (f *Follower[R]) IsSound() bool { return f.failures == 0 && f.state.Level != 0 }

// State returns that of the last pull.
func (f *Follower[R]) State() changes.State { return f.state }

// RingBytes returns the memory of its ring.
func (f *Follower[R]) RingBytes() int { return f.ring.Bytes() }

// Due returns when the next pull is to leave, unless one is under way.
func (f *Follower[R]) Due() (at time.Duration, isIdle bool) {
	switch {
	case f.pulling != 0:
		return 0, false
	case f.failures > 0:
		return f.leftAt + min(IdleSpacing<<min(f.failures-1, 8), longestRest), true
	case f.isBehind || f.pulls == 0:
		return f.leftAt, true
	case len(f.reads) > 0:
		return f.leftAt + Spacing, true
	}
	return f.leftAt + IdleSpacing, true
}

// Pull says that a pull is about to leave, and returns its cursor. Any earlier one is given up.
func (f *Follower[R]) Pull(now time.Duration) (Ticket, changes.Version) {
	f.pulls++
	f.pulling, f.leftAt, f.covered = f.pulls, now, len(f.reads)
	return f.pulling, f.ring.Head()
}

// Receive takes a pull's reply, and appends the reads that may be answered from the state that it makes. If it is accepted,
// the Board must take the pull before those reads, as it is on return: one that is damaged has been made Lost.
func (f *Follower[R]) Receive(ticket Ticket, pull *changes.Pull, covered []R) (_ []R, accepted bool) {
	if ticket != f.pulling && !broken.Rule("F3 the reply to a pull that was given up counts") {
		return covered, false
	}
	if pull.Kind <= changes.Partial && (f.ring.Extend(pull.List) != nil || f.ring.Head() != pull.Version) {
		*pull = changes.Pull{Kind: changes.Lost}
	}
	switch {
	case pull.Kind == changes.Whole:
		f.ring.Restart(pull.Version)
		f.whole = &changes.Pull{Kind: changes.Whole, State: pull.State, List: append(changes.List(nil), pull.List...)}
	case pull.Kind == changes.Lost:
		f.ring.Restart(pull.Version)
		f.whole = nil
	case len(pull.List) > 0 && !broken.Rule("F6 a holder hands on a whole set that has changed since"):
		f.whole = nil
	}
	f.state, f.ring.Limit = pull.State, RingBytes(pull.State)
	f.pulling, f.failures, f.isBehind = 0, 0, pull.Kind == changes.Partial
	if f.isBehind && !broken.Rule("F1 a pull that stops short of the present covers reads") {
		return covered, true
	}
	return f.release(f.covered, covered), true
}

// Fail says that a pull has no reply, and appends all reads, which must be relayed.
func (f *Follower[R]) Fail(ticket Ticket, relayed []R) []R {
	if ticket != f.pulling {
		return relayed
	}
	f.failures++
	f.Abandon(ticket)
	return f.ReleaseAll(relayed)
}

// Abandon gives up a pull, so that the next can go to another source at once.
func (f *Follower[R]) Abandon(ticket Ticket) {
	if ticket == f.pulling {
		f.pulling, f.isBehind = 0, true
	}
}

// Expire appends the reads that have run out of Patience, which must be relayed.
func (f *Follower[R]) Expire(now time.Duration, relayed []R) []R {
	count := 0
	for count < len(f.reads) && now-f.arrivals[count] >= Patience {
		count++
	}
	return f.release(count, relayed)
}

// IsStalled reports whether a read that came now would probably run out of Patience.
func (f *Follower[R]) IsStalled(now time.Duration) bool {
	return f.pulling != 0 && now-f.leftAt >= Patience
}

// ReleaseAll appends all reads, which must be relayed.
func (f *Follower[R]) ReleaseAll(relayed []R) []R { return f.release(len(f.reads), relayed) }

func (f *Follower[R]) release(count int, dst []R) []R {
	dst = append(dst, f.reads[:count]...)
	f.reads, f.arrivals = slices.Delete(f.reads, 0, count), slices.Delete(f.arrivals, 0, count)
	f.covered = min(max(f.covered-broken.If("F1 the reads behind one that is relayed take its place in the pull", 0, count), 0), len(f.reads))
	return dst
}

// Answer answers another copy's pull, which Receive has just returned as a read (F6). It keeps the list in buffer.
func (f *Follower[R]) Answer(buffer changes.List, cursor changes.Version) changes.Pull {
	pull := f.ring.Pull(buffer, cursor, f.state)
	if pull.Kind == changes.Lost && f.whole != nil {
		pull.Kind, pull.List = changes.Whole, append(pull.List, f.whole.List...)
	}
	return pull
}

// Since returns the changes from a version on, or up to some bytes of them, for an audit.
func (f *Follower[R]) Since(version changes.Version, bytes int) (_ changes.List, found bool) {
	list, _, found := f.ring.Since(nil, version, bytes)
	return list, found
}
