package coordinator

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A pivot that can't be locked runs a commit after the votes, and can't tell when a key or field that it lacks has expired.
// If that leaves a block without an instant, one more share holds the pivot's keys, all but its hot boards.
// They then stay at the block's time until the decision has used them (T14).

// letsPivotLag reports whether the pivot is to act as of the votes' time.
func (t *Transaction) letsPivotLag() bool { return t.sparesPivot && t.mistimed > 0 }

// holdPivot precedes the first votes.
func (a *attempt) holdPivot() {
	if !a.letsPivotLag() || a.holdsNothing {
		return
	}
	pivot := a.pivot()
	keys := union(a.lockedFirst[pivot.slot], a.unnamed[pivot.slot])
	for _, watch := range pivot.watches {
		keys = append(keys, watch.Key)
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return slices.ContainsFunc(a.hotBoards, func(board []byte) bool { return bytes.Equal(key, board) })
	})
	if len(keys) > 0 {
		a.hold = &share{attempt: a, slot: pivot.slot, key: pivot.key, era: pivot.era, held: keys, isStale: true}
		a.shares = append(a.shares, a.hold)
	}
}

// meetRefusedHold takes a vote against the hold, which says nothing of the block.
func (a *attempt) meetRefusedHold(vote twophase.Answer) {
	if vote.Outcome == twophase.Hot && a.noteHotBoard(a.hold, vote) != nil {
		a.retrySparingPivot()
	} else {
		a.retryWithoutHold()
	}
}

// mostUnnamedInHold bounds the undeclared keys that a hold takes on, each of which costs an attempt.
const mostUnnamedInHold = 8

// retryHolding follows a Decide that has needed a key which the hold lacks.
func (a *attempt) retryHolding(key []byte) {
	slot := a.pivot().slot
	keys := union(a.unnamed[slot], [][]byte{bytes.Clone(key)})
	if len(keys) <= len(a.unnamed[slot]) || len(keys) > mostUnnamedInHold {
		a.retryWithoutHold()
		return
	}
	if a.unnamed == nil {
		a.unnamed = map[clustermap.Slot][][]byte{}
	}
	a.unnamed[slot] = keys
	a.retrySparingPivot()
}

func (a *attempt) retryWithoutHold() {
	a.holdsNothing = true
	a.retrySparingPivot()
}

// lockerOf returns the share that is to lock keys in a slot, or nil.
func (a *attempt) lockerOf(slot clustermap.Slot) *share {
	if a.hold != nil && a.hold.slot == slot {
		return a.hold
	}
	return a.bySlot[slot]
}

// isAgainstHold leaves out the votes and errors that a later attempt may not get.
func isAgainstHold(vote twophase.Outcome, err error) bool {
	if err != nil {
		return !refusalOf(err).InvitesRetry()
	}
	return vote != twophase.Agreed && vote != twophase.Locked && vote != twophase.Ended
}
