package driver

import (
	"context"
	"iter"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A streamPlace keeps a stream's order around work that no queue sends: a block across slots, or a command that goes in rounds.
// It puts a placeholder in the queue of each of the work's slots. That is never sent, and holds up all behind it.
// The work starts once nothing is before any of them.
type streamPlace struct {
	start func()
	// stop is called instead if the client gives up on a placeholder, as it does behind a request that has failed.
	stop func(error)

	// Client.mu guards the rest. holders has the placeholders that have not ended, and whether each has had its turn.
	holders map[*request]bool
	waiting int
	// followsOwnSlot says that an earlier request to one of the work's slots had not ended. It is final once the work starts.
	followsOwnSlot bool
	// hasEnded says that the work has, and hasFailed how.
	hasEnded, hasFailed bool
}

func (t *Transaction) needsPlace() bool {
	return t.caller.stream != noStream && t.caller.mode != forwarded
}

func (t *Transaction) takePlace(ctx context.Context, call *command.Call) {
	t.place.start, t.place.stop = t.start, func(err error) { t.stop(err, 0) }
	var staging command.Staging
	for i := range call.Commands {
		staging.Add(&call.Commands[i])
	}
	t.place.take(ctx, &t.caller, call.Keys(), call.Writes, staging)
}

func (t *Transaction) leavePlace(failed bool) {
	if t.needsPlace() || t.caller.onReady != nil {
		t.place.leave(t.caller.client, failed)
	}
}

func (p *streamPlace) take(ctx context.Context, caller *Caller, keys iter.Seq[[]byte], writes bool, staging command.Staging) {
	var holders []*request
	c, seen, hadTurn := caller.client, map[clustermap.Slot]bool{}, map[*request]bool{}
	for key := range keys {
		slot := clustermap.SlotOf(key)
		if seen[slot] {
			continue
		}
		r := newRequest()
		r.kind, r.place, r.origin, r.slot, r.commands = placeholder, p, caller.origin, slot, 1
		if writes {
			r.access = logged
		}
		r.staging, r.done = staging, Callback(func(_ Reply, err error) { p.endHolder(c, r, err) })
		seen[slot], hadTurn[r], holders = true, false, append(holders, r)
	}
	c.mu.Lock()
	p.holders, p.waiting = hadTurn, len(holders)
	c.unlock()
	c.submitAll(ctx, holders...)
}

// keepPlaceOf is for a Decide in a stream, whose block is to be tried again. Its node refuses the requests behind it.
// Those are sent again once the block has ended. It reports false if they must be given up instead.
func (q *partitionQueue) keepPlaceOf(decide *request) bool {
	p, c := decide.place, q.client
	if p.hasFailed || decide.abortCause != nil {
		return false
	}
	if q.state == flowing {
		q.state, q.round.rejected = draining, true
	}
	if !p.hasEnded {
		r := newRequest()
		r.kind, r.place, r.origin, r.slot, r.commands, r.access = placeholder, p, decide.origin, decide.slot, 1, logged
		r.ctx, r.done, r.queue = decide.ctx, Callback(func(_ Reply, err error) { p.endHolder(c, r, err) }), q
		p.holders = map[*request]bool{r: true}
		q.requests.insertBefore(r, decide)
	}
	return true
}

// lookBack is told of a placeholder that has joined the queue of its partition.
func (p *streamPlace) lookBack(holder *request) {
	for earlier := holder.prev; earlier != nil && !p.followsOwnSlot; earlier = earlier.prev {
		p.followsOwnSlot = earlier.slot == holder.slot
	}
}

// reachPlaceholder is called when one is next to be sent. Those of slots that share a partition follow each other.
func (q *partitionQueue) reachPlaceholder(r *request) {
	if r.prev != nil || r.abortCause != nil || q.awaitsUnread(r) {
		return
	}
	for p := r.place; r != nil && r.place == p; r = r.next {
		if p.holders[r] { // it had its turn before the next had joined the queue
			continue
		}
		p.holders[r] = true
		if p.waiting--; p.waiting == 0 {
			go p.start()
		}
	}
}

func (p *streamPlace) endHolder(c *Client, r *request, err error) {
	c.mu.Lock()
	delete(p.holders, r)
	hasStarted := p.waiting == 0
	c.unlock()
	if err != nil && !hasStarted {
		p.stop(err)
	}
}

// leave lets the stream go on, or else gives up on what is behind the work.
func (p *streamPlace) leave(c *Client, failed bool) {
	c.mu.Lock()
	defer c.unlock()
	p.hasEnded, p.hasFailed = true, failed
	for r := range p.holders {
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
