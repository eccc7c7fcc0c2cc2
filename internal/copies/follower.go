package copies

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// leastSpacing is the least time from one pull to the next, which bounds a copy's packets at its source.
	leastSpacing = 250 * time.Microsecond
	// pullsInTrip leave in the usual time that one takes, so a read waits at most that part of it for its pull to leave.
	// mostUnderWay leaves room for one that takes longer.
	pullsInTrip, mostUnderWay = 4, 16
	// IdleSpacing is the time between pulls while no read waits. It keeps the next read's pull short.
	IdleSpacing = 20 * time.Millisecond
	// Patience is how long a read waits for a pull before it is relayed. It outlasts most failovers, which would
	// otherwise greet the new primary with all reads, and leaves time to relay within a plain write's timeout.
	Patience = 750 * time.Millisecond
	// longestRest is that after many failed pulls in a row.
	longestRest = time.Second
)

// A Follower follows a set's changes, and holds reads of type R until a pull covers them. The zero Follower knows nothing yet.
type Follower[R any] struct {
	// Chain names its first chain of pulls. It should be random, since a source can't tell two followers with the same apart, which costs time.
	Chain uint32

	ring  changes.Ring
	state changes.State
	// whole is the set at the ring's head, if that is how it came.
	whole *changes.Pull

	// reads are in order of arrival, and come after so many that have been released.
	reads    []R
	arrivals []time.Duration
	released int

	// underWay has the pulls whose replies count, oldest first. They are of one chain.
	underWay []flight
	pulls    uint32
	leftAt   time.Duration
	// trip is the usual time that a pull takes.
	trip time.Duration
	// isChained says that the last reply came from a ring, which can answer the next pull before that of this one is known.
	isChained bool
	// isCurrent says that the last reply has reached the present, and that no pull has been given up since.
	isCurrent bool
	failures  int
}

// A flight is a pull under way.
type flight struct {
	ticket changes.Ticket
	leftAt time.Duration
	// covers counts the reads that had arrived when it left, released ones included.
	covers int
}

// Arrive holds a read.
func (f *Follower[R]) Arrive(read R, now time.Duration) {
	f.reads, f.arrivals = append(f.reads, read), append(f.arrivals, now)
	if broken.Rule("F1 a pull covers reads that came after it left") {
		f.NoteUnsent()
	}
}

// NoteUnsent says that the latest pull has yet to leave this process. So it covers all the reads so far.
func (f *Follower[R]) NoteUnsent() {
	if last := len(f.underWay) - 1; last >= 0 {
		f.underWay[last].covers = f.released + len(f.reads)
	}
}

// IsSound reports whether the last pull has succeeded, and has not found a key of another type.
func (f *Follower[R]) IsSound() bool { return f.failures == 0 && f.state.Level != 0 }

// State returns that of the last pull.
func (f *Follower[R]) State() changes.State { return f.state }

// RingBytes returns the memory of its ring.
func (f *Follower[R]) RingBytes() int { return f.ring.Bytes() }

// UnderWay counts the pulls whose replies it awaits.
func (f *Follower[R]) UnderWay() int { return len(f.underWay) }

// Due returns when the next pull is to leave, unless it must wait for a read or a reply.
func (f *Follower[R]) Due() (at time.Duration, isWanted bool) {
	spaced := f.leftAt + min(max(f.trip/pullsInTrip, leastSpacing), IdleSpacing)
	switch last := len(f.underWay) - 1; {
	case last >= 0:
		isWanted = !f.isCurrent || f.underWay[last].covers < f.released+len(f.reads)
		return spaced, isWanted && f.isChained && len(f.underWay) < mostUnderWay
	case f.failures > 0:
		return f.leftAt + min(IdleSpacing<<min(f.failures-1, 8), longestRest), true
	case !f.isCurrent:
		return f.leftAt, true
	case len(f.reads) > 0:
		return f.leftAt + leastSpacing, true
	}
	return f.leftAt + IdleSpacing, true
}

// Pull says that a pull is about to leave, and returns its cursor.
func (f *Follower[R]) Pull(now time.Duration) changes.Cursor {
	f.pulls++
	ticket := changes.Ticket(f.Chain)<<32 | changes.Ticket(f.pulls)
	f.underWay, f.leftAt = append(f.underWay, flight{ticket, now, f.released + len(f.reads)}), now
	return changes.Cursor{Version: f.ring.Head(), Ticket: ticket}
}

func (f *Follower[R]) find(ticket changes.Ticket) int {
	return slices.IndexFunc(f.underWay, func(pull flight) bool { return pull.ticket == ticket })
}

// endChain gives up all pulls under way.
func (f *Follower[R]) endChain() {
	f.Chain++
	f.underWay, f.isChained = f.underWay[:0], false
}

// Receive takes a pull's reply, and appends the reads that may be answered from the state that it makes. If it is accepted,
// the Board must take the pull before those reads, as it is on return: it has lost the changes that are known, and one that is damaged has been made Lost.
func (f *Follower[R]) Receive(ticket changes.Ticket, pull *changes.Pull, now time.Duration, covered []R) (_ []R, accepted bool) {
	at := f.find(ticket)
	if at < 0 && broken.Rule("F3 the reply to a pull that was given up counts") {
		at = len(f.underWay) - 1
	}
	if at < 0 {
		return covered, false
	}
	flown, hasChanges := f.underWay[at], pull.Kind <= changes.Partial
	if pull.From != f.ring.Head() && (!hasChanges || !pull.SkipTo(f.ring.Head())) {
		f.Abandon(ticket)
		return covered, false
	}
	if hasChanges && (f.ring.Extend(pull.List) != nil || f.ring.Head() != pull.Version) {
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
	f.trip += (now - flown.leftAt - f.trip) / 8
	f.underWay, f.isChained = slices.Delete(f.underWay, 0, at+1), true
	if pull.Kind > changes.Partial {
		f.endChain()
	}
	f.failures, f.isCurrent = 0, pull.Kind != changes.Partial
	if !f.isCurrent && !broken.Rule("F1 a pull that stops short of the present covers reads") {
		return covered, true
	}
	return f.release(min(max(flown.covers-f.released, 0), len(f.reads)), covered), true
}

// Fail says that a pull has no reply, and appends all reads, which must be relayed.
func (f *Follower[R]) Fail(ticket changes.Ticket, relayed []R) (_ []R, counts bool) {
	if f.find(ticket) < 0 {
		return relayed, false
	}
	f.failures++
	f.Abandon(ticket)
	return f.ReleaseAll(relayed), true
}

// Abandon gives up a pull and the rest of its chain, so that the next can go to another source at once.
func (f *Follower[R]) Abandon(ticket changes.Ticket) {
	if f.find(ticket) >= 0 {
		f.endChain()
		f.isCurrent = false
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

// Waited returns how long the oldest pull has been under way.
func (f *Follower[R]) Waited(now time.Duration) time.Duration {
	if len(f.underWay) == 0 {
		return 0
	}
	return now - f.underWay[0].leftAt
}

// ReleaseAll appends all reads, which must be relayed.
func (f *Follower[R]) ReleaseAll(relayed []R) []R { return f.release(len(f.reads), relayed) }

func (f *Follower[R]) release(count int, dst []R) []R {
	dst = append(dst, f.reads[:count]...)
	f.reads, f.arrivals = slices.Delete(f.reads, 0, count), slices.Delete(f.arrivals, 0, count)
	f.released += broken.If("F1 the reads behind one that is relayed take its place in the pull", 0, count)
	return dst
}

// Answer answers another copy's pull, which Receive has just returned as a read (F6). It keeps the list in buffer.
func (f *Follower[R]) Answer(buffer changes.List, cursor changes.Cursor) changes.Pull {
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
