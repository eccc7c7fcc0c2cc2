package driver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Matches that take turns at a key make way in the throttle, so their line would form at the node. There each of them slows
// every turn, and its step times out although the line moves. So a gateway has only a few patient Prepares wait in one slot, and
// keeps the rest here. They wait for nothing that they would not wait for there, so no cycle is added.

// mostAtSlot lets the next in line be at the node when a key comes free.
const mostAtSlot = 8

// slotLines has a line for each slot in which such a Prepare waits. Its mutex comes after Transaction.mu.
type slotLines struct {
	mu     sync.Mutex
	bySlot map[clustermap.Slot]*slotLine
	// movedAt is the latest of any line.
	movedAt atomic.Int64
}

type slotLine struct {
	atSlot int
	// kept is in order of age, as at the node, where a young one would be passed by all others.
	kept []keptStep
	// movedAt is when its node last answered one.
	movedAt instant
}

// A slotPlace has a transaction's latest such Prepare, until that has an outcome. movedAt is as of the last one's. The mutex of slotLines guards it.
type slotPlace struct {
	line    *slotLine
	message *coordinator.Message
	movedAt instant
}

type keptStep struct {
	transaction *Transaction
	message     *coordinator.Message
}

// enter reports whether a Prepare may be sent now. If not, it is at its turn.
func (l *slotLines) enter(t *Transaction, m *coordinator.Message) (maySend bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.bySlot[m.Slot]
	if line == nil {
		if line = new(slotLine); l.bySlot == nil {
			l.bySlot = map[clustermap.Slot]*slotLine{}
		}
		l.bySlot[m.Slot] = line
	}
	if t.inLine.line, t.inLine.message = line, m; line.atSlot < mostAtSlot {
		line.atSlot++
		return true
	}
	place, _ := slices.BinarySearchFunc(line.kept, t.permit.takenAt+1, func(other keptStep, began instant) int { return cmp.Compare(other.transaction.permit.takenAt, began) })
	line.kept = slices.Insert(line.kept, place, keptStep{t, m})
	return false
}

// leave follows the outcome of a Prepare that was sent, and returns the one that takes its place, if any.
func (l *slotLines) leave(t *Transaction, m *coordinator.Message, isAnswered bool) (next keptStep) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.bySlot[m.Slot]
	if isAnswered {
		line.movedAt = now()
		l.movedAt.Store(int64(line.movedAt))
	}
	if t.inLine.message == m {
		t.inLine = slotPlace{movedAt: cmp.Or(line.movedAt, t.inLine.movedAt)}
	}
	if len(line.kept) > 0 {
		next, line.kept[0], line.kept = line.kept[0], keptStep{}, line.kept[1:]
		return next
	}
	if line.atSlot--; line.atSlot == 0 {
		delete(l.bySlot, m.Slot)
	}
	return keptStep{}
}

// pass is leave, and sends the next Prepare whose attempt still wants it. No transaction's mutex may be held.
func (l *slotLines) pass(t *Transaction, m *coordinator.Message, isAnswered bool) {
	for next := l.leave(t, m, isAnswered); next.message != nil; next = l.leave(next.transaction, next.message, false) {
		isWanted := false
		next.transaction.handleNow(func() {
			if isWanted = next.message.IsAwaited(); isWanted {
				(*host)(next.transaction).send(next.message)
			} else {
				next.message.Receive(coordinator.Delivery{Err: context.Canceled})
			}
		})
		if isWanted {
			return
		}
	}
}

// lineMovedAt returns when a slot's line last moved while the transaction was in it, or zero.
func (t *Transaction) lineMovedAt() instant {
	if !t.opens {
		return 0
	}
	l := &t.caller.client.identity.slotLines
	l.mu.Lock()
	defer l.mu.Unlock()
	if line := t.inLine.line; line != nil {
		return cmp.Or(line.movedAt, t.inLine.movedAt)
	}
	return t.inLine.movedAt
}

func (t *Transaction) takesTurns(m *coordinator.Message) bool {
	return t.opens && t.caller.turn.Patient && m.Waits && m.Kind == twophase.Prepare
}
