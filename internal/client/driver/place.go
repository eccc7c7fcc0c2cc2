package driver

import (
	"context"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A stream's block across slots puts a placeholder in the queue of each of its slots. That is never sent, and holds up
// all behind it. The block starts once nothing is before any of them, and they leave their queues when it has ended.

// A streamPlace is guarded by Client.mu.
type streamPlace struct {
	// holders has the placeholders that have not ended, and whether each has had its turn.
	holders map[*request]bool
	waiting int
}

func (t *Transaction) needsPlace() bool { return t.caller.stream != noStream && !t.caller.takesTurns }

func (t *Transaction) takePlace(ctx context.Context, call *command.Call) {
	var holders []*request
	seen := map[clustermap.Slot]bool{}
	place := streamPlace{holders: map[*request]bool{}}
	for key := range call.Keys() {
		slot := clustermap.SlotOf(key)
		if seen[slot] {
			continue
		}
		r := newRequest()
		r.slot, r.stream, r.commands, r.write, r.holdsPlaceOf = slot, t.caller.stream, 1, call.Writes, t
		r.done = Callback(func(_ Reply, err error) { t.endHolder(r, err) })
		seen[slot], place.holders[r], holders = true, false, append(holders, r)
	}
	place.waiting = len(holders)
	c := t.caller.client
	c.mu.Lock()
	t.place = place
	c.unlock()
	c.submitAll(ctx, holders...)
}

// reachPlaceholder is called when one is next to be sent. Those of slots that share a partition follow each other.
func (q *partitionQueue) reachPlaceholder(r *request) {
	if r.prev != nil || r.doom != nil || q.awaitsUnread(r) {
		return
	}
	for t := r.holdsPlaceOf; r != nil && r.holdsPlaceOf == t && !t.place.holders[r]; r = r.next {
		t.place.holders[r] = true
		if t.place.waiting--; t.place.waiting == 0 {
			go t.start()
		}
	}
}

// endHolder stops the block if the client has given up on the placeholder, as for a request before it.
func (t *Transaction) endHolder(r *request, err error) {
	c := t.caller.client
	c.mu.Lock()
	delete(t.place.holders, r)
	hasStarted := t.place.waiting == 0
	c.unlock()
	if err != nil && !hasStarted {
		t.stop(err, 0)
	}
}

// leavePlace lets the stream go on, or else gives up on what is behind the block.
func (t *Transaction) leavePlace(failed bool) {
	if !t.needsPlace() {
		return
	}
	c := t.caller.client
	c.mu.Lock()
	defer c.unlock()
	for r := range t.place.holders {
		q := r.queue
		switch {
		case q == nil:
			continue
		case failed:
			q.giveUp(r, errOutOfTurn, errOutOfTurn)
		default:
			q.remove(r)
			c.finish(r, nil, nil)
		}
		q.advance(now())
	}
}
