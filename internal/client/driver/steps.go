package driver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// stepStream names the queues of the steps of blocks across slots. Other requests may be waiting for the locks that those are to free.
const stepStream = bulkStream - 1

// A host is a Transaction as its coordinator sees it. Its methods run under Transaction.mu.
type host Transaction

func (h *host) Now() time.Time { return h.caller.client.Now() }

func (h *host) NewID(slot clustermap.Slot) []byte {
	c := h.caller.client
	dating := c.clock.estimate(now()).Dating
	dating.Era = h.Era(slot)
	return c.ids.Append(make([]byte, 0, 48), dating)
}

func (h *host) Era(slot clustermap.Slot) int64 {
	if len(h.eras) == 0 {
		return 0
	}
	return h.eras[int(slot.Partition(h.caller.client.PartitionCount()))]
}

func (h *host) After(delay time.Duration, event func()) {
	time.AfterFunc(delay, func() { (*Transaction)(h).handleNow(event) })
}

func (h *host) Answer(result coordinator.Result) { h.result, h.hasEnded = &result, true }

// WhenServing makes sure by a read, if there is cause for doubt, or if the block needs a preflight as a pop would (preflight.go).
func (h *host) WhenServing(key []byte, ready func(error)) {
	c, slot := h.caller.client, clustermap.SlotOf(key)
	c.mu.Lock()
	h.eras = maps.Clone(c.clock.eras)
	seemsToServe := c.seemsToServe(slot)
	c.mu.Unlock()
	if mayLoseData := h.takes && h.isPlain; seemsToServe && !mayLoseData {
		ready(nil)
		return
	}
	check := newRawRequest(slot, "EXISTS", string(key))
	check.done = Callback(func(_ Reply, err error) { (*Transaction)(h).handle(func() { ready(err) }) })
	h.outbox = append(h.outbox, check)
}

// seemsToServe reports whether a slot has a primary, whose steps are neither failing nor unanswered.
func (c *Client) seemsToServe(slot clustermap.Slot) bool {
	if c.router.routes == nil {
		return false
	}
	partition := c.router.routes.partition(slot)
	q := c.queues[keyOfQueue(stepStream, partition)]
	isTroubled := q != nil && (q.failures > 0 || q.awaitsNode() && now()-q.heard > c.options.QuietAfter)
	return c.router.primary(partition) != "" && !isTroubled
}

func (h *host) Send(m *coordinator.Message) {
	if t := (*Transaction)(h); !t.takesTurns(m) || h.caller.client.identity.slotLines.enter(t, m) {
		h.send(m)
	}
}

func (h *host) send(m *coordinator.Message) {
	r := newStep(m.Slot, m.Key, m.Payload)
	r.sender, r.turn.Patient = h.caller.sender, h.caller.turn.Patient
	if mayHoldData := m.Kind == twophase.Decide || m.Kind == twophase.GiveUp; mayHoldData && h.isAwaited {
		r.taking.Takes, r.lengthy = true, true
	}
	if m.Kind == twophase.Peek { // it may wait for a lock, so it keeps out of the queue of the steps that free those
		r.kind, r.access, r.idKind, r.bulk = ordinary, readsNoKey, noID, false
	}
	if m.IsInStream {
		r.kind, r.origin, r.decides, r.bulk, r.place = ordinary, h.caller.origin, true, false, &h.place
	}
	sent := &sentStep{(*Transaction)(h), m, r}
	if m.Kind == twophase.Decide && !sent.limitDecision() {
		h.After(0, func() { m.Receive(coordinator.Delivery{Err: context.Canceled}) })
		return
	}
	if m.Kind == twophase.Finish {
		h.caller.client.finishing.Add(1)
	}
	r.done = sent
	h.outbox = append(h.outbox, r)
}

// limitDecision gives a Decide the earliest time by which one of its plain blocks must start. It reports whether all are still wanted.
func (s *sentStep) limitDecision() (isWanted bool) {
	for _, machine := range s.message.Transactions() {
		block, isOurs := machine.Host().(*host)
		if !isOurs || block.caller.lateAt == 0 {
			continue
		}
		if block.decision.Store(s); block.isUnwanted.Load() {
			return false
		}
		s.request.lateAt = min(cmp.Or(s.request.lateAt, block.caller.lateAt), block.caller.lateAt)
	}
	return true
}

// cancelDecision is for a gateway's plain block, whose client has left or is left in doubt. Its Decide is not sent again, and so can't start late.
func (t *Transaction) cancelDecision() {
	t.isUnwanted.Store(true)
	sent := t.decision.Load()
	if sent == nil {
		return
	}
	for _, stream := range [...]streamID{stepStream, bulkStream, backoffStream, t.caller.stream} {
		t.caller.client.cancelLatest(stream, sent.message.Slot, func(r *request) bool { return r.done == Receiver(sent) })
	}
}

// endsBlock reports whether the reply to a Decide lets the requests behind it go on. Otherwise they would pass the block's next attempt.
func endsBlock(reply Reply) bool {
	text, _ := reply.Bytes()
	answer, err := twophase.ParseAnswer(text)
	return err == nil && answer.IsFinal()
}

// newStep returns a write that may be sent any number of times, like one under a request ID.
func newStep(slot clustermap.Slot, key, payload []byte) *request {
	r := newRequest()
	r.wire, r.slot, r.commands = resp.AppendCommand(r.wire, []byte(twophase.Command), key, payload), slot, 1
	r.kind, r.access, r.idKind, r.bulk = blockStep, logged, idempotent, len(r.wire) >= bulkBytes
	return r
}

// A sentStep takes the outcome of a message's request.
type sentStep struct {
	transaction *Transaction
	message     *coordinator.Message
	request     *request
}

func (s *sentStep) Receive(reply Reply, err error) {
	c, m := s.transaction.caller.client, s.message
	if m.Kind == twophase.Finish {
		c.finishing.Add(-1)
	}
	if mayHaveQueued := m.Waits && m.Kind != twophase.Decide || m.Kind == twophase.Peek; err == nil && !mayHaveQueued && !m.IsInStream && !s.request.isInDoubt() {
		c.throttle.noteStep(&s.transaction.permit, s.request.submitted, now())
	}
	if s.transaction.takesTurns(m) {
		c.identity.slotLines.pass(s.transaction, m, err == nil)
	}
	delivery := coordinator.Delivery{Err: err, Repeated: s.request.isInDoubt()}
	switch unknown, isUnknown := errors.AsType[*UnknownError](err); {
	case err == nil:
		delivery.Answer, delivery.Err = reply.Bytes()
		delivery.Answer = bytes.Clone(delivery.Answer)
	case isUnknown:
		delivery.Err = unknown.Cause
	}
	s.transaction.handle(func() { s.message.Receive(delivery) })
}

// forgetPause is how long finished attempts gather, to share one entry at their pivot.
const forgetPause = 100 * time.Millisecond

func (h *host) Forget(key, attempt []byte) {
	c, slot := h.caller.client, clustermap.SlotOf(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forgettable[slot] = append(c.forgettable[slot], attempt); len(c.forgettable[slot]) == 1 {
		key = bytes.Clone(key)
		c.after(forgetPause, func() { c.forget(slot, key) })
	}
}

func (c *Client) forget(slot clustermap.Slot, key []byte) {
	for attempts := range slices.Chunk(c.forgettable[slot], twophase.MaxForgotten) {
		step := twophase.Step{Kind: twophase.Forget, Slot: slot, Attempts: attempts}
		r := newStep(slot, key, step.AppendPayload(nil, nil))
		r.ctx, r.done = context.Background(), Callback(ignoreReply)
		c.enqueue(r, r.submitted)
	}
	delete(c.forgettable, slot)
}

// awaitFinishes gives the blocks that have been answered a moment to unlock their keys, which would otherwise be left to the sweeps.
func (c *Client) awaitFinishes() {
	const patience, pause = 100 * time.Millisecond, time.Millisecond
	for began := now(); c.finishing.Load() > 0 && now()-began < patience; {
		time.Sleep(pause)
	}
}
