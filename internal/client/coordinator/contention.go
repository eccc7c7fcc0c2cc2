package coordinator

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A first attempt asks all its slots at once, and waits for no lock. The slots in which it meets one are contended. The next attempt
// takes those first, one at a time and in rising order, and waits its turn at each. Since it holds only lower slots meanwhile, no
// cycle can form. Since a key goes to its oldest waiter, and a transaction's contended slots only grow in number, none starves.

// contention is what a transaction has learned from its attempts.
type contention struct {
	// contended has the keys that it wanted in each of those slots.
	contended map[clustermap.Slot][][]byte
	// waitsAtPivot lets a decision wait for a short time even out of that order.
	waitsAtPivot bool
	// sparesPivot says that the pivot's share can't vote, and hasHotPivot that this is because of a board.
	sparesPivot, hasHotPivot bool
	// cannotReserve says that an attempt which reserved the pivot has been refused too (reservation.go).
	cannotReserve bool
	// hasGivenWay says that an open share has waited in vain.
	hasGivenWay bool
	// hasProbed says that the last attempt has asked about that.
	hasProbed bool
	pauses    int
}

const (
	// Between attempts that teach nothing, the longest pause doubles from firstPause, up to mostDoublings times.
	firstPause    = 2 * time.Millisecond
	mostDoublings = 6
	// A decision waits out of order for leastPatience, and for patienceInVotes times as long as its votes have taken.
	leastPatience   = 20 * time.Millisecond
	patienceInVotes = 4
	mostPatience    = 200 * time.Millisecond
)

// noteContended reports whether the share's slot is a new one among the contended.
func (a *attempt) noteContended(s *share) bool {
	if a.leavesPivotFree() && s.slot == clustermap.SlotOf(a.pivotKey) {
		return false
	}
	_, known := a.contended[s.slot]
	a.addContended(s.slot, s.keys()...)
	return !known
}

func (c *contention) addContended(slot clustermap.Slot, keys ...[]byte) {
	if c.contended == nil {
		c.contended = map[clustermap.Slot][][]byte{}
	}
	c.contended[slot] = union(keys, c.contended[slot])
}

// nextToAwait returns the lowest contended share that needs a vote, if it may wait for that.
func (a *attempt) nextToAwait() (lowest *share) {
	for slot := range a.contended {
		if s := a.bySlot[slot]; s != nil && s.needsVote() && (lowest == nil || slot < lowest.slot) {
			lowest = s
		}
	}
	if lowest == nil || !a.holdsOnlyBelow(lowest.slot) {
		return nil
	}
	return lowest
}

func (a *attempt) holdsOnlyBelow(slot clustermap.Slot) bool {
	return !slices.ContainsFunc(a.shares, func(s *share) bool { return s.mayHoldLock && s.slot >= slot })
}

// meetLockedPivot takes the next measure against a lock on the pivot's keys, and reports whether there was one left.
//
// To lock them in turn always works, but makes other blocks meet a locked pivot, and on a busy board that would never end. So it
// is for a crossing: a wait at the pivot has been in vain, or the block has met a lock elsewhere too.
func (a *attempt) meetLockedPivot() bool {
	if len(a.contended) > 0 {
		a.Crossings.add(a)
	}
	if a.Crossings.has(a) && a.lockPivotInTurn() {
		return true
	}
	hasWaited := a.waitsAtPivot
	a.waitsAtPivot = true
	return !hasWaited
}

// avoidCrossing precedes the first votes.
func (a *attempt) avoidCrossing() {
	if a.Crossings.has(a) && a.lockPivotInTurn() {
		a.pivot().isDeferred = a.sparesPivot
	}
}

func (a *attempt) lockPivotInTurn() bool { return a.noteContended(a.pivot()) }

// letsDecisionWait also bounds a wait that is out of order, which may be part of a cycle.
func (a *attempt) letsDecisionWait() bool {
	switch pivot := a.pivot(); {
	case !pivot.isDeferred:
		return false
	case a.holdsOnlyBelow(pivot.slot):
		return true
	case pivot.isReserved():
	case a.isInStream: // or it would stop all that is behind it
	case !a.waitsAtPivot, a.Crossings.has(a) && !a.leavesPivotFree():
		return false
	}
	a.host.After(a.patience(), func() {
		if a.phase == asking {
			a.Crossings.add(a)
			a.giveUp()
		}
	})
	return true
}

// meetHotBoard makes the board's slot an unlocked pivot, if it may.
func (a *attempt) meetHotBoard(s *share, refusal []byte) {
	switch {
	case a.locksInAnyOrder(s.slot), s.isLockedInAnyOrder() && (a.hasHotPivot || a.convoy != nil):
		a.noteRefusal(errorReply(errLocksHotBoard))
	case a.hasHotPivot && (a.canOpen() || !a.canOpenAt(s.key)):
		a.noteRefusal(refusal)
	default:
		a.movePivot(s)
	}
}

func (a *attempt) movePivot(s *share) {
	a.noteDetour(s.slot != clustermap.SlotOf(a.firstKey))
	if mayBeRetried := a.writes && (a.givenID != nil || !a.HidesOwnID); s != a.pivot() && mayBeRetried &&
		!broken.Rule("T15 a block with a request ID changes its pivot without a referral") {
		a.referTo(s)
		return
	}
	a.pivotKey, a.hasHotPivot = s.key, true
	a.retrySparingPivot()
}

// choosesToLockPivot reports whether contention or expiry gives the pivot a lock, and with it the limits of the other slots.
func (t *Transaction) choosesToLockPivot() bool {
	return t.isPivotContended() && !t.sparesPivot || t.locksPivotFirst()
}

func (a *attempt) retrySparingPivot() {
	a.abortAlone()
	if a.sparesPivot = true; a.leavesPivotFree() {
		delete(a.contended, clustermap.SlotOf(a.pivotKey))
	}
	a.retry(0)
}

// pauseUnless returns no pause if the next attempt will go about it differently.
func (t *Transaction) pauseUnless(hasLearned bool) time.Duration {
	if hasLearned {
		return 0
	}
	return t.nextPause()
}

// nextPause takes its chance from a request ID, so that the host decides it.
func (t *Transaction) nextPause() time.Duration {
	longest := firstPause << min(t.pauses, mostDoublings)
	t.pauses++
	return longest - time.Duration(xxh3.Hash(t.host.NewID(0))%uint64(longest/2))
}
