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
	// Patience is how long a read waits before it is relayed, if no pull reaches the present meanwhile. It outlasts most failovers, which would
	// otherwise greet the new primary with all reads, and leaves time to relay within a plain write's timeout.
	Patience = 750 * time.Millisecond
	// longestWait replaces it while some do. The primary is then only slow, and would be slower still with all reads.
	longestWait = 4 * Patience
	// longestRest is that after many failed pulls in a row.
	longestRest = time.Second
)

// A Follower follows a set's changes, and holds reads of type R until a pull covers them. The zero Follower knows nothing yet.
type Follower[R any] struct {
	// Chain names its first chain of pulls. It should be random, since a source can't tell two followers with the same apart, which costs time.
	Chain uint32

	ring  changes.Ring
	state changes.State
	// kind is that of the last reply that has counted, and whole is the set at the ring's head, if that is how it came.
	kind  changes.Kind
	whole *changes.Pull

	// flights has the pulls whose reads wait, oldest first. No mark comes behind a plain pull.
	flights []flight[R]
	// uncovered has the reads that wait for the next.
	uncovered []held[R]
	pulls     uint64
	leftAt    time.Duration
	// reachedAt is when a reply last reached what was the present for its pull.
	reachedAt time.Duration
	// trip is the usual time that a pull takes.
	trip time.Duration
	// bytes counts the changes that have come, and bytesInTrip those that came while the last pull was under way.
	bytes, bytesInTrip int
	// isChained says that the last reply came from a ring, which can answer the next pull before that of this one is known.
	isChained bool
	// isCurrent says that the last reply has reached the present, and that no pull has been given up since.
	isCurrent bool
	failures  int

	stream
}

// A held is a read that waits.
type held[R any] struct {
	read      R
	arrivedAt time.Duration
	// writes is that of its place when it arrived.
	place  *Place
	writes uint64
}

// A flight is a pull, with the reads that it covers.
type flight[R any] struct {
	ticket changes.Ticket
	leftAt time.Duration
	// bytes is the Follower's when it left.
	bytes  int
	reads  []held[R]
	isMark bool
	// at is set once a mark has its reply. Its reads then wait for the changes through that state.
	at *changes.State
}

// A Batch is work for a Board: a pull to take and the reads to answer then, or without a pull, reads to hand back.
type Batch[R any] struct {
	Pull  *changes.Pull
	Reads []R
}

func batchOf[R any](pull *changes.Pull, waiting []held[R]) Batch[R] {
	reads := make([]R, len(waiting))
	for i := range waiting {
		reads[i] = waiting[i].read
	}
	return Batch[R]{pull, reads}
}

// Arrive holds a connection's read. IsUnsent says that the latest pull has yet to leave this process.
func (f *Follower[R]) Arrive(read R, place *Place, isUnsent bool, now time.Duration) {
	waiting, last := held[R]{read, now, place, place.writes}, f.newest()
	isUnsent = isUnsent || broken.Rule("F1 a pull covers reads that came after it left")
	followsWrites := place.wroteBehind < f.pulls || broken.Rule("F9 a mark covers reads whose writes are behind it")
	if place.awaits = f.marks + 1; last == nil || last.ticket != f.ticket(last.ticket.Chain()) || last.at != nil || !isUnsent || !followsWrites {
		f.uncovered = append(f.uncovered, waiting)
	} else if last.reads = append(last.reads, waiting); last.isMark {
		place.awaits = f.marks
	}
}

func (f *Follower[R]) newest() *flight[R] {
	if len(f.flights) == 0 {
		return nil
	}
	return &f.flights[len(f.flights)-1]
}

// ticket returns that of the latest pull, if that is of some chain.
func (f *Follower[R]) ticket(chain uint32) changes.Ticket {
	return changes.Ticket(chain)<<32 | changes.Ticket(uint32(f.pulls))
}

// IsSound reports whether the last pull has succeeded, and has not found a key of another type.
func (f *Follower[R]) IsSound() bool { return f.failures == 0 && f.state.Level != 0 }

// State returns that of the last pull.
func (f *Follower[R]) State() changes.State { return f.state }

// RingBytes returns the memory of its ring.
func (f *Follower[R]) RingBytes() int { return f.ring.Bytes() }

// IsPulling reports whether it awaits the reply to a pull.
func (f *Follower[R]) IsPulling() bool { return f.oldestUnanswered() < len(f.flights) }

func (f *Follower[R]) oldestUnanswered() (at int) {
	for at < len(f.flights) && f.flights[at].at != nil {
		at++
	}
	return at
}

// Due returns when the next pull is to leave, unless it must wait for a read or a reply.
func (f *Follower[R]) Due(now time.Duration) (at time.Duration, isWanted bool) {
	isMark := f.wantsMark(now)
	switch {
	case !isMark && !f.isDrained(): // its changes could pass a mark, or lack a write
		return 0, false
	case f.IsPulling():
		isWanted = (!f.isCurrent || len(f.uncovered) > 0) && (f.isChained || isMark) && len(f.flights)-f.oldestUnanswered() < mostUnderWay
		return f.leftAt + f.spacing(), isWanted
	case f.failures > 0:
		return f.leftAt + min(IdleSpacing<<min(f.failures-1, 8), longestRest), true
	case !f.isCurrent:
		return f.leftAt, true
	case len(f.uncovered) > 0:
		return f.leftAt + leastSpacing, true
	}
	return f.leftAt + IdleSpacing, true
}

// spacing returns the time between pulls while some are under way. A reply that is full stops short of the present, and its reads
// must wait for another. So pulls leave often enough to be half full, and as often as they may once one has stopped short.
func (f *Follower[R]) spacing() time.Duration {
	if f.kind == changes.Partial {
		return leastSpacing
	}
	pulls := min(max(2*f.bytesInTrip/changes.PullBytes, pullsInTrip), mostUnderWay)
	return min(max(f.trip/time.Duration(pulls), leastSpacing), IdleSpacing)
}

// Pull says that a pull is about to leave, and returns its cursor. A mark must go in the stream of the writes.
func (f *Follower[R]) Pull(now time.Duration) (_ changes.Cursor, isMark bool) {
	if isMark = f.wantsMark(now); isMark {
		if f.hasPlainPulls() && !broken.Rule("F9 a plain pull counts beside a mark") {
			f.endChain()
		}
		f.marks, f.marksUnderWay = f.marks+1, f.marksUnderWay+1
	}
	f.pulls++
	f.flights = append(f.flights, flight[R]{ticket: f.ticket(f.Chain), leftAt: now, bytes: f.bytes, reads: f.uncovered, isMark: isMark})
	f.uncovered, f.leftAt = nil, now
	return changes.Cursor{Version: f.ring.Head(), Ticket: f.ticket(f.Chain)}, isMark
}

func (f *Follower[R]) hasPlainPulls() bool { return len(f.flights) > 0 && !f.newest().isMark }

func (f *Follower[R]) find(ticket changes.Ticket) int {
	return slices.IndexFunc(f.flights, func(pull flight[R]) bool { return pull.ticket == ticket })
}

// cut removes the flights from one on, and leaves their reads to the next pull.
func (f *Follower[R]) cut(from int) {
	var reads []held[R]
	for _, pull := range f.flights[from:] {
		reads = append(reads, pull.reads...)
	}
	f.flights, f.uncovered = slices.Delete(f.flights, from, len(f.flights)), append(reads, f.uncovered...)
}

// endChain gives up the plain pulls under way.
func (f *Follower[R]) endChain() {
	if plain := slices.IndexFunc(f.flights, func(pull flight[R]) bool { return !pull.isMark }); plain >= 0 {
		f.cut(plain)
	}
	f.Chain++
	f.isChained = false
}

// Receive takes a pull's reply, which it keeps, and appends the Board's work.
func (f *Follower[R]) Receive(ticket changes.Ticket, pull *changes.Pull, now time.Duration, work []Batch[R]) []Batch[R] {
	at := f.find(ticket)
	if at < 0 && f.hasPlainPulls() && broken.Rule("F3 the reply to a pull that was given up counts") {
		at, ticket = len(f.flights)-1, f.newest().ticket
	}
	if at < 0 {
		return work
	}
	flown, head := &f.flights[at], f.ring.Head()
	f.bytes += len(pull.List)
	f.bytesInTrip = f.bytes - flown.bytes
	goesOn := pull.Kind != changes.Marked && (pull.From == head || pull.Kind <= changes.Partial && pull.SkipTo(head))
	if f.trip += (now - flown.leftAt - f.trip) / 8; flown.isMark {
		flown.at = new(pull.State)
		flown.at.Version, f.marksUnderWay = pull.Latest, f.marksUnderWay-1
		goesOn = goesOn && f.oldestUnanswered() > at
	}
	if !goesOn {
		f.endChain()
		f.isCurrent = false
		return f.stopAtMarks(&changes.Pull{From: head, State: changes.State{Version: head}}, work)
	}
	if f.follow(pull); pull.Kind != changes.Partial {
		f.reachedAt = now
	}
	switch {
	case pull.Kind > changes.Partial:
		work = f.startAnew(at, pull, work)
	case flown.isMark:
		if work = f.stopAtMarks(pull, work); len(pull.List) > 0 {
			work = append(work, Batch[R]{Pull: pull})
		}
	default:
		work = f.stopAtMarks(pull, work)
		work = f.cover(f.find(ticket), pull, work)
	}
	f.isCurrent = pull.Kind != changes.Partial && (len(f.flights) == 0 || f.flights[0].at == nil)
	return work
}

// follow takes a reply that goes on from the last. One that is damaged is made Lost.
func (f *Follower[R]) follow(pull *changes.Pull) {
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
	f.state, f.kind, f.ring.Limit = pull.State, pull.Kind, RingBytes(pull.State)
	f.failures, f.isChained = 0, true
}

// startAnew is for a reply without changes. No earlier mark can be reached any more, and no later plain pull is known to be newer.
func (f *Follower[R]) startAnew(at int, pull *changes.Pull, work []Batch[R]) []Batch[R] {
	for ; at > 0 && f.flights[0].isMark; at-- {
		work, f.flights = append(work, batchOf(nil, f.flights[0].reads)), slices.Delete(f.flights, 0, 1)
	}
	work = f.cover(at, pull, work)
	f.endChain()
	return work
}

// cover ends a flight, and the plain pulls before it. If the reply stops short of the present, the next pull takes their reads.
func (f *Follower[R]) cover(at int, pull *changes.Pull, work []Batch[R]) []Batch[R] {
	first := min(f.oldestUnanswered(), at)
	if pull.Kind != changes.Partial { // the marks that are left are of a history that has been lost
		for _, mark := range f.flights[:first] {
			work = append(work, batchOf(nil, mark.reads))
		}
		f.flights, at, first = slices.Delete(f.flights, 0, first), at-first, 0
	}
	reads := f.flights[first].reads
	for _, later := range f.flights[first+1 : at+1] {
		reads = append(reads, later.reads...)
	}
	if f.flights = slices.Delete(f.flights, first, at+1); pull.Kind != changes.Partial || broken.Rule("F1 a pull that stops short of the present covers reads") {
		return append(work, batchOf(pull, reads))
	}
	next := &f.uncovered
	if first < len(f.flights) {
		next = &f.flights[first].reads
	}
	*next = append(reads, *next...)
	return append(work, Batch[R]{Pull: pull})
}

// Fail says that a pull has no reply, and appends the reads that must be handed back for that.
func (f *Follower[R]) Fail(ticket changes.Ticket, now time.Duration, work []Batch[R]) []Batch[R] {
	switch at := f.find(ticket); {
	case at < 0:
		return work
	case f.flights[at].isMark:
		f.marksUnderWay, f.isCurrent = f.marksUnderWay-1, false
		f.breakStream(now)
		work = append(work, batchOf(nil, f.flights[at].reads))
		f.flights = slices.Delete(f.flights, at, at+1)
		f.endChain()
		return work
	}
	f.failures++
	f.Abandon(ticket)
	return f.ReleaseAll(work)
}

// Abandon gives up a plain pull and the rest of its chain, so that the next can go to another source at once.
func (f *Follower[R]) Abandon(ticket changes.Ticket) {
	if at := f.find(ticket); at >= 0 && !f.flights[at].isMark {
		f.endChain()
		f.isCurrent = false
	}
}

// Expire appends the reads that have run out of Patience, which must be handed back. One that a write has passed stays until it is given up.
func (f *Follower[R]) Expire(now time.Duration, work []Batch[R]) []Batch[R] {
	return f.release(work, func(h held[R]) bool {
		if h.arrivedAt < h.place.wantedFrom {
			return true
		}
		return f.isOverdue(now-h.arrivedAt, now) && (h.writes == h.place.writes || broken.Rule("F9 a read that a write has passed runs out of patience"))
	})
}

func (f *Follower[R]) isOverdue(waited, now time.Duration) bool {
	return waited >= longestWait || min(waited, now-f.reachedAt) >= Patience
}

// IsStalled reports whether a read that came now would probably run out of Patience.
func (f *Follower[R]) IsStalled(now time.Duration) bool { return f.isOverdue(f.Waited(now), now) }

// ReleaseAll appends all reads, which must be handed back.
func (f *Follower[R]) ReleaseAll(work []Batch[R]) []Batch[R] {
	return f.release(work, func(held[R]) bool { return true })
}

func (f *Follower[R]) release(work []Batch[R], goes func(held[R]) bool) []Batch[R] {
	var gone []R
	take := func(h held[R]) bool {
		if goes(h) {
			gone = append(gone, h.read)
			return true
		}
		return false
	}
	for i := range f.flights {
		f.flights[i].reads = slices.DeleteFunc(f.flights[i].reads, take)
	}
	if f.uncovered = slices.DeleteFunc(f.uncovered, take); len(gone) > 0 {
		work = append(work, Batch[R]{Reads: gone})
	}
	return work
}

// Waited returns how long the oldest pull has been under way.
func (f *Follower[R]) Waited(now time.Duration) time.Duration {
	if at := f.oldestUnanswered(); at < len(f.flights) {
		return now - f.flights[at].leftAt
	}
	return 0
}

// Answer answers another copy's pull, which Receive has just returned as a read (F6). It keeps the list in buffer.
func (f *Follower[R]) Answer(buffer changes.List, cursor changes.Cursor) changes.Pull {
	pull := f.ring.Pull(buffer, cursor, f.state)
	if pull.Kind == changes.Lost && f.whole != nil {
		pull.Kind, pull.List = changes.Whole, append(pull.List, f.whole.List...)
	} else if pull.Kind == changes.Present && f.kind == changes.Partial { // the sizes are those of a later state
		pull.Kind = changes.Partial
	}
	return pull
}

// Since returns the changes from a version on, or up to some bytes of them, for an audit.
func (f *Follower[R]) Since(version changes.Version, bytes int) (_ changes.List, found bool) {
	list, _, found := f.ring.Since(nil, version, bytes)
	return list, found
}
