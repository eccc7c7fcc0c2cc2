package twophase

import (
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A Gate is where one partition's primary has calls wait for locked keys, outside the log, and take turns.
// It only saves work and keeps things fair: a call that it lets through still meets the locks when it runs.
// The zero value is ready, and one Gate serves one epoch.
type Gate struct {
	// logged has the Prepares and Finishes that may not have been applied yet, oldest first.
	logged []loggedStep
	// finishing has the latest of those Finishes for each holder.
	finishing map[holder]clustermap.Seq
	// early has the predecessor of each share whose Finish waits.
	early map[holder]holder
	// wanted has the first waiters for each key, by its hash.
	wanted map[uint64]firstWaiters
	// expected counts, during a review, the provisional pops of each key that have been let go and are not logged yet.
	expected   map[uint64]int
	flushWaits bool
	// swept names the coordinator whose lock a sweep last freed, at sweptAt. Its waiting Prepares would each have to be swept in turn.
	swept   string
	sweptAt int64
}

// firstWaiters has the lowest Rank and the lowest Place of those who wait for a key.
type firstWaiters struct {
	rank   int64
	place  Place
	rivals rivals
}

// A Place orders the calls that wait for a key: by Order, and then by Ticket.
type Place struct {
	Order  int64
	Ticket uint64
}

func (p Place) isBefore(other Place) bool {
	return p.Order < other.Order || p.Order == other.Order && p.Ticket < other.Ticket
}

// A loggedStep's keys replace those of its holder.
type loggedStep struct {
	claim
	isPop, aborts bool
}

// A Visitor is a decoded call at a Gate.
type Visitor struct {
	Call *command.Call
	Step *Step // nil for any other call
	// PopName is its name, if it is to be logged as a provisional pop.
	PopName []byte
	// StackLimit is how many provisional pops may have one of its keys once it has joined them. Below two, it waits for free keys.
	StackLimit int
	// WasPutOff says that it has failed to join a stack. It does not try again on the pops that had their locks by then.
	WasPutOff bool
	// Place is its own. A pop joins no stack for which an earlier Place waits, so nobody waits for ever.
	Place Place
	// Met is a key at which the call has met a lock, and which it need not name. Such a pop joins no stack, since it
	// would meet that lock again, and each time stop the log ahead of the verdict that frees the key.
	Met []byte
	// Found is set by Judge when a call on all keys first comes to the gate. Pass it again for as long as the call waits.
	Found *Records
	// ArrivedAfter is where the log ended at some moment since the call arrived. If it is zero, the call runs ahead of no share.
	ArrivedAfter clustermap.Seq
	// TakesTurns keeps an open Prepare from joining others, and MustWait from starting at all. Both are for the sake of blocked clients (G10).
	TakesTurns, MustWait bool
	// Logged says that the call goes through the log.
	Logged bool
	// Level is that of the end of the log.
	Level clustermap.Level
	// Arrived and Now are in Unix milliseconds.
	Arrived, Now int64
}

// Rank orders waiters. A call that takes no lock delays nobody, so it goes first.
func (v *Visitor) Rank() int64 {
	if !v.TakesLock() {
		return math.MinInt64
	}
	return broken.If("the youngest waiter goes first", -v.Step.Age, v.Step.Age)
}

// TakesLock reports whether the call is a Prepare.
func (v *Visitor) TakesLock() bool { return v.Step != nil && v.Step.Kind == Prepare }

func (v *Visitor) group() group {
	if !v.Opens() {
		return alone
	}
	return groupOf(!v.TakesTurns && !isAloneAt(v.Level, v.Call), v.Step.Pivot)
}

// Opens reports whether the call is the Prepare of an open share.
func (v *Visitor) Opens() bool { return v.TakesLock() && v.Step.IsOpen && v.Level >= clustermap.Level6 }

func (v *Visitor) keys(yield func(lockedKey) bool) {
	for name := range v.Call.Keys() {
		if !yield(keyNamed(name)) {
			return
		}
	}
	if v.Met != nil {
		yield(keyNamed(v.Met))
	}
}

// hashes returns its keys, sorted and distinct, without their names.
func (v *Visitor) hashes() []lockedKey {
	keys := make([]lockedKey, 0, len(v.Call.Commands))
	for key := range v.keys {
		keys = append(keys, lockedKey{hash: key.hash})
	}
	slices.SortFunc(keys, compareHashes)
	return slices.CompactFunc(keys, func(a, b lockedKey) bool { return a.hash == b.hash })
}

// holder is zero for a call that has no lock of its own.
func (v *Visitor) holder() holder {
	switch {
	case v.PopName != nil:
		return holderOf(v.PopName, slotOf(v.Call))
	case v.TakesLock(), v.Step != nil && v.Step.MayLag:
		return holderOf(v.Step.Attempt, v.Step.Slot)
	case v.Step == nil && requestid.IsProvisional(v.Call.RequestID): // if that has the lock, it has a stored reply too
		return holderOf(v.Call.RequestID, slotOf(v.Call))
	}
	return 0
}

// Verdict says what becomes of a Visitor.
type Verdict uint8

const (
	// Pass lets it start.
	Pass Verdict = iota
	// PassThroughLog has a read follow the Finish of its key's lock through the log. The next Prepare
	// may be right behind that, so a busy key is never free between two turns of the core.
	PassThroughLog
	// PassAhead lets it start with [command.Call.PassesAfter] set to its ArrivedAfter.
	PassAhead
	// Hold has it ask again after the next Review.
	Hold
	// Refuse answers a Prepare with Locked.
	Refuse
)

// NoteLogged is told of each step as it is logged.
func (g *Gate) NoteLogged(seq clustermap.Seq, v *Visitor) {
	if v.PopName != nil {
		g.logged = append(g.logged, loggedStep{claim: claim{holder: v.holder(), seq: seq, keys: v.hashes()}, isPop: true})
		return
	}
	if v.Step.Kind != Prepare && v.Step.Kind != Finish {
		return
	}
	if v.Step.Swept {
		g.swept, g.sweptAt = string(requestid.ProcessOf(v.Step.Attempt)), v.Now
	}
	step := claim{holder: holderOf(v.Step.Attempt, v.Step.Slot), group: v.group(), seq: seq, isOpen: v.Opens()}
	if v.TakesLock() {
		step.keys = v.hashes()
	} else if g.finishing == nil {
		g.finishing = map[holder]clustermap.Seq{step.holder: seq}
	} else {
		g.finishing[step.holder] = seq
	}
	g.logged = append(g.logged, loggedStep{claim: step, aborts: !v.Step.Commit})
}

// NoteStop is told that the log has stopped, so that none of the steps in it will run.
func (g *Gate) NoteStop() { g.logged, g.finishing = nil, nil }

// IsOpen reports whether any call would pass, given the records as of an entry. Call it before Judge.
func (g *Gate) IsOpen(records *Records, applied clustermap.Seq) bool {
	done := 0
	for ; done < len(g.logged) && g.logged[done].seq <= applied; done++ {
		if step := &g.logged[done]; step.keys == nil && g.finishing[step.holder] == step.seq {
			delete(g.finishing, step.holder)
		}
	}
	if done > 0 {
		g.logged = slices.Delete(g.logged, 0, done)
	}
	return len(g.logged) == 0 && len(g.wanted) == 0 && !g.flushWaits && !records.HasLocks()
}

// Review forgets the waiters. Each must then be judged again, by Rank, and a Prepare that may go on be given a Reserve.
func (g *Gate) Review() {
	clear(g.wanted)
	clear(g.early)
	g.flushWaits = false
}

// Expect notes that a review has let a provisional pop go, so that no more follow it than its stack has room for.
func (g *Gate) Expect(v *Visitor) {
	if g.expected == nil {
		g.expected = map[uint64]int{}
	}
	for _, key := range v.hashes() {
		g.expected[key.hash]++
	}
}

// EndReview forgets what Expect was told, and reports whether there was anything.
func (g *Gate) EndReview() (hasExpected bool) {
	defer clear(g.expected)
	return len(g.expected) > 0
}

// Reserve keeps later Prepares from a visitor's keys, until the next Review.
func (g *Gate) Reserve(v *Visitor) { g.reserve(v, true) }

func (g *Gate) reserve(v *Visitor, againstOpen bool) {
	if g.wanted == nil {
		g.wanted = map[uint64]firstWaiters{}
	}
	g.flushWaits = g.flushWaits || isOnAllKeys(v.Call) && v.Call.Writes
	own := v.group()
	for key := range v.keys {
		first, waits := g.wanted[key.hash]
		if !waits {
			first = firstWaiters{math.MaxInt64, v.Place, noRivals}
		}
		if v.Place.isBefore(first.place) {
			first.place = v.Place
		}
		if g.expected[key.hash] == 0 { // or else it could hold back a Prepare that the review has let go before those pops
			if first.rank = min(first.rank, v.Rank()); againstOpen {
				first.rivals.add(v.Rank(), own)
			}
		}
		g.wanted[key.hash] = first
	}
}

// Judge decides whether a call may start.
func (g *Gate) Judge(records *Records, v *Visitor) Verdict {
	if v.Step == nil && v.PopName == nil && v.Met == nil && v.ArrivedAfter != 0 {
		if verdict, isDecided := g.judgeAhead(records, v); isDecided {
			if verdict == Hold {
				g.reserve(v, false)
			}
			return verdict
		}
	}
	var verdict Verdict
	switch {
	case v.Step != nil && v.Step.Kind == Finish:
		return g.judgeFinish(records, v.Step)
	case v.MustWait && records.LockOf(v.Step) == nil:
		verdict = Hold
	case v.group() != alone:
		verdict = g.judgeOpen(records, v)
	default:
		verdict = g.judgeKeys(records, v)
	}
	if isOnAllKeys(v.Call) && g.holdsKeyless(records, v) || g.flushWaits && v.isNewPop(records) {
		verdict = Hold
	}
	switch {
	case v.TakesLock() && v.Step.Round == 0 && g.flushWaits: // it must not wait, since the flush may be waiting for its other slots
		return Refuse
	case v.TakesLock() && v.Arrived < g.sweptAt && string(requestid.ProcessOf(v.Step.Attempt)) == g.swept:
		return Refuse
	case verdict != Hold:
		return verdict
	case v.Step == nil || v.Step.Wait:
		g.Reserve(v)
		return Hold
	case v.TakesLock():
		return Refuse
	}
	return Pass // only the log can abort a Decide
}

func (g *Gate) judgeKeys(records *Records, v *Visitor) (verdict Verdict) {
	self := v.holder()
	// A later round has a lock already, for which the waiters may be waiting.
	queues := v.TakesLock() && v.Step.Round == 0
	for key := range v.keys {
		locks := records.locksOn(key)
		if len(locks) == 0 && !v.Logged {
			continue
		}
		var room [2 * MostStacked]holder
		next, kind := g.nextHolders(room[:0], key, locks)
		switch holders := len(next) + g.expected[key.hash]; {
		case holders > 0 && holders < v.StackLimit && v.Met == nil && g.letsJoin(key.hash, kind, v):
		case holders > 0 && !slices.Contains(next, self), holders == 0 && queues && g.isWantedBefore(key.hash, v.Rank()):
			return Hold
		case !v.Logged:
			logged := *v
			logged.Logged = true
			return max(g.judgeKeys(records, &logged), PassThroughLog)
		}
	}
	return Pass
}

func (g *Gate) letsJoin(hash uint64, kind holderKind, v *Visitor) bool {
	first, waits := g.wanted[hash]
	return (kind == loggedPops || kind == appliedPops && !v.WasPutOff) && (!waits || !first.place.isBefore(v.Place))
}

// IsWanted reports whether some call waits for one of the visitor's keys.
func (g *Gate) IsWanted(v *Visitor) bool {
	for key := range v.keys {
		if _, waits := g.wanted[key.hash]; waits {
			return true
		}
	}
	return false
}

func (g *Gate) isWantedBefore(hash uint64, rank int64) bool {
	first, waits := g.wanted[hash]
	return waits && first.rank < rank
}

// A holderKind describes those who will have a key.
type holderKind uint8

const (
	loggedPops  holderKind = iota // only provisional pops, whose entries have yet to be applied
	appliedPops                   // only provisional pops, of which some have their locks
	aShare                        // or pops that nobody may join
)

// nextHolders appends those who will have a key at the end of the log.
func (g *Gate) nextHolders(next []holder, key lockedKey, locks []lockedKey) (_ []holder, kind holderKind) {
	for _, held := range locks {
		next = append(next, held.lock.holder)
	}
	applied, isShare := len(next), len(locks) > 0 && !locks[0].lock.IsPop
	for i := range g.logged {
		step := &g.logged[i]
		switch {
		case !step.has(key):
			if at := slices.Index(next, step.holder); at >= 0 {
				if next = slices.Delete(next, at, at+1); at < applied {
					applied--
				}
				isShare = isShare || step.aborts && at < len(next) // the pops over it will start again, and a new one would pass them
			}
		case len(next) == 0:
			next, isShare = append(next, step.holder), !step.isPop
		case step.isPop && !isShare, step.group != alone:
			next = append(next, step.holder)
		}
	}
	switch {
	case isShare && len(next) > 0:
		return next, aShare
	case applied > 0:
		return next, appliedPops
	}
	return next, loggedPops
}

func isOnAllKeys(c *command.Call) bool {
	return len(c.Commands) == 1 && c.Commands[0].Spec.Is(command.PerPartition)
}

// holdsKeyless has FLUSHALL wait for all locks. A scan is not isolated, but waits for the locks
// that it found, however old. Any of them may be that of a block which has been acknowledged.
func (g *Gate) holdsKeyless(records *Records, v *Visitor) bool {
	if v.Call.Writes {
		return len(g.logged) > 0 || records.HasLocks()
	}
	if v.Found == nil {
		v.Found = records
	}
	return slices.ContainsFunc(v.Found.Locks(), func(lock *Lock) bool {
		return lock.Writes && records.LockOf(&Step{Slot: lock.Slot, Attempt: lock.Attempt}) != nil
	})
}
