package coordinator

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Some shares can run only with the decision, such as one that sorts by keys which it does not name. If such a pivot is contended,
// its Decide must not wait there while it holds higher slots: a block that takes them in order may hold the pivot, and wait for those.
//
// So the attempt reserves the pivot in its turn, with a lock that has the share's keys and none of its commands. It later sends
// the Decide, which waits for that lock, and right behind it the Finish that drops the lock. The keys then pass to the Decide,
// since a waiter that takes no lock goes first. Should the Finish overtake it, the Decide waits out of order, within its patience.
// A reservation only keeps a place, so no reply depends on it.

// reservesPivot reports whether the transaction's attempts do so.
func (t *Transaction) reservesPivot() bool {
	return t.sparesPivot && !t.leavesPivotFree() && t.isPivotContended()
}

// leavesPivotFree reports whether the pivot's keys can't even be reserved. A Decide that may lag would run under the reservation.
func (t *Transaction) leavesPivotFree() bool {
	return t.sparesPivot && (t.hasHotPivot || t.cannotReserve) || t.mayLag()
}

func (t *Transaction) isPivotContended() bool {
	_, isContended := t.contended[clustermap.SlotOf(t.pivotKey)]
	return isContended
}

func (s *share) needsReservation() bool {
	return s.isDeferred && s.rounds == 0 && s.attempt.reservesPivot()
}

func (s *share) isReserved() bool { return s.isDeferred && s.mayHoldLock }

// reservation returns the Prepare, or nil if it has too many keys. If the share must vote after all, that is a later round.
func (s *share) reservation(wait bool) *Message {
	keys := append(slices.Collect(s.namedKeys), s.key)
	return s.askingFor(twophase.Step{Kind: twophase.Prepare, Pivot: s.slot, Wait: wait}, func(block *command.Block) error {
		return block.Add(*holding(keys...))
	})
}

// handOverPivot follows the sending of the Decide.
func (a *attempt) handOverPivot() {
	pivot := a.pivot()
	pivot.mayHoldLock = false
	a.host.Send(pivot.message(twophase.Step{Kind: twophase.Finish}, nil))
}
