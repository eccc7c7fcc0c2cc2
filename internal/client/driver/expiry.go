package driver

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file decides when a request's time or context has ended it. A request is overdue after Options.Timeout, or once a
// gateway has expired it. Two things then delay giving it up:
//
//   - It is awaited, if giving it up would lose data or finished work: its reply is arriving, or it is a pop or a lengthy
//     command that a node may be running.
//   - It is a gateway's write in flight. Its node is asked to refuse it, and the node's answer, its "word", is awaited for as
//     long as that node shows signs of life. The gateway's client then gets a reply or a refusal in place of UNKNOWN.

// searchPause is how long each request of a queue puts off the next search for ended contexts.
const searchPause = 10 * time.Microsecond

// longestRun is how long an awaited request may outlast its timeout. It is well within the usual retention of request IDs.
const longestRun = 5 * time.Minute

// cancelGrace is how long a node may be silent about a cancelled write. Stock clients outwait a gateway by a second.
const cancelGrace = 750 * time.Millisecond

// expiryGrace replaces cancelGrace for an expired request whose node was silent already.
const expiryGrace = 200 * time.Millisecond

// promptInterval is how often such a node is asked for a sign of life, since it has nothing to say while it runs a long write.
const promptInterval = 50 * time.Millisecond

// expire fails the requests whose context or time has ended. Time ends for the oldest first, so
// only contexts need a search of the whole queue. That comes less often as the queue grows, or a
// backlog would take the CPU that is needed to clear it.
func (q *partitionQueue) expire(now instant) {
	q.dropOverdue(now)
	if now >= q.searchAt {
		q.dropCancelled(now)
	}
	q.advance(now)
}

// dropOverdue gives up the requests whose time has ended, except those that are awaited.
// A stream can go on only from its oldest request, so whatever is before an awaited one stays too.
func (q *partitionQueue) dropOverdue(now instant) {
	first := q.requests.head
	if first != nil && first.mode == pipelined && first.kind == placeholder && first.place.holders[first] {
		first.submitted = now // it has had its turn, and what it waits for has a timeout of its own
	}
	// A node keeps an expired request only while that makes progress, which then counts for the rest of its stream too.
	moves := false
	isDue := func(r *request) bool { return q.isOverdue(r, now) && (r.expired || !moves) }
	if first != nil && isDue(first) && q.key.isOfStream() {
		moves = first.expired && q.cancelOverdue(first, now)
		q.spreadExpiry(now)
		for r := q.requests.tail; r != nil; r = r.prev {
			if q.isAwaited(r, now) {
				first = r.nextWithoutReply()
				break
			}
		}
		for r := q.requests.head; r != first && isDue(r); r = r.next {
			if r.mayBeRepeatedBlindly() {
				q.cancelOverdue(r, now)
			}
		}
	}
	for r := range (&requestList{head: first}).all {
		switch {
		case !isDue(r) || q.cancelOverdue(r, now):
			return
		case !q.isAwaited(r, now):
			err := q.timeoutError(r)
			if r.mode == forwarded && r.isInDoubt() { // its node still has the writes behind it, and would answer them if they commit
				q.abortFrom(r, err, true)
			}
			q.giveUp(r, err, err)
		}
	}
}

// spreadExpiry expires a whole stream once its first request has expired and is about to fail. One that is awaited would keep that waiting.
func (q *partitionQueue) spreadExpiry(now instant) {
	if first := q.requests.head; first.expired && !q.cancelOverdue(first, now) {
		for r := range q.requests.all {
			r.expired = true
		}
	}
}

func (q *partitionQueue) isOverdue(r *request, now instant) bool {
	timeout := q.client.options.Timeout
	if r.expired {
		return now >= q.sparedUntil-max(timeout-cancelGrace, 0)
	}
	return now-r.submitted > timeout && now >= q.sparedUntil
}

// isAwaited reports whether a request goes on beyond its timeout: its reply is arriving, a node may be running it,
// or it may have taken data, which only its stored reply can bring back. A node answers within seconds
// unless it is running a request, and the client leaves one that is silent or no longer the primary.
func (q *partitionQueue) isAwaited(r *request, now instant) bool {
	switch {
	case r.state == inFlight && (q.conn.arriving == r || r.attempt.gathering != nil):
		return true
	case r.mayHoldOnlyCopy() && now-r.submitted <= q.client.options.Timeout:
		// Although it has expired: UNKNOWN would lose the data for every client, and waiting only for one that hangs up.
		return true
	case !q.mayOutlastTimeout(r, now):
		return r.mayBeRepeatedBlindly() && r.state == inFlight && r.lengthy && !r.attempt.late && (r.attempt.cancelledAt == 0 || q.awaitsWord(r, now))
	}
	return r.state == inFlight && r.lengthy || r.taking.Takes && r.isInDoubt() && (r.mayResend() || r.state == resolving)
}

// mayOutlastTimeout reports whether a request may still be sent when it is overdue. In an outage,
// a gateway's client must learn of the doubt before it repeats the write, unless all that it would repeat are takes.
func (q *partitionQueue) mayOutlastTimeout(r *request, now instant) bool {
	return now-r.submitted <= q.client.options.Timeout+longestRun && (!r.mayBeRepeatedBlindly() || r.pop.isPatient())
}

// cancelOverdue asks a node to refuse a gateway's overdue write, whose client has no ID by which to resolve a doubt. It reports
// whether to wait for the node's word: that comes at once if the write is held or can't commit, and otherwise with its reply.
func (q *partitionQueue) cancelOverdue(r *request, now instant) bool {
	if r.state != inFlight || !r.expired && (r.mode != forwarded || !r.isWrite()) {
		return false
	}
	if r.attempt.cancelledAt == 0 {
		r.attempt.cancelledAt = now
		q.conn.cancelOrExpire(r)
	}
	if c := q.conn; (r.lengthy || r.expired) && now-max(r.attempt.cancelledAt, c.nodeHeard(), c.promptedAt) >= promptInterval {
		c.promptedAt = now
		c.ping()
	}
	return q.awaitsWord(r, now)
}

// awaitsWord reports whether the node of a cancelled write is still heard from. While this process was short of CPU, it could not be.
func (q *partitionQueue) awaitsWord(r *request, now instant) bool {
	askedAt, grace := r.attempt.cancelledAt, cancelGrace
	if r.expired { // a pipeline's second round need not find out again that the node is silent
		askedAt, grace = cmp.Or(q.conn.expiringSince, askedAt), expiryGrace
	}
	isHeard := now-max(q.conn.nodeHeard(), q.client.starvedUntil) < cancelGrace
	return now-askedAt < grace || isHeard && now-r.attempt.cancelledAt < longestRun
}

func (c *conn) cancelOrExpire(r *request) {
	if !r.expired {
		c.cancel(r)
		return
	}
	c.expiringSince = cmp.Or(c.expiringSince, r.attempt.cancelledAt)
	c.ask(resp.AppendCommand(nil, "TALLOW", "EXPIRE", strconv.Itoa(r.lastTag())), func(Reply, error) { c.expiringSince = 0 })
}

// ExpireTurns is for a gateway, whose client can wait no longer. It ends the time of the stream's requests to a slot's
// partition, up to the one whose turn has that number. Each gets its node's word, if the node gives that at once or is running it.
func (c Caller) ExpireTurns(slot clustermap.Slot, number uint64) {
	c.client.mu.Lock()
	defer c.client.unlock()
	q := c.client.queueOf(c.stream, slot)
	if q == nil {
		return
	}
	for r := range q.requests.all {
		if r.stream != c.stream {
			continue
		}
		if r.turn.Number > number {
			break
		}
		if r.expired = true; q.partition == unrouted {
			q.giveUp(r, q.timeoutError(r), errOutOfTurn)
		}
	}
	if q.partition == unrouted {
		q.advance(now())
	}
}

// dropCancelled gives up the requests whose context has ended.
func (q *partitionQueue) dropCancelled(now instant) {
	if !q.cancellable {
		return
	}
	q.searchAt = now
	for r := range q.requests.all {
		q.searchAt += searchPause
		if r.ctx.Err() != nil {
			q.dropCancelledRequest(r, now)
		}
	}
}

func (q *partitionQueue) dropCancelledRequest(r *request, now instant) {
	if r.mayBeRepeatedBlindly() && !r.pop.isSure() && q.cancelOverdue(r, now) { // if its node refuses it, a resend may run
		q.abortFrom(r, errOutOfTurn, false)
	} else {
		q.endCancelled(r, now)
	}
}

// CancelTurn is for a gateway, whose client has left. The stream's request with that turn ends as if its context had.
func (c Caller) CancelTurn(slot clustermap.Slot, number uint64) {
	c.client.cancelLatest(c.stream, slot, func(r *request) bool { return r.stream == c.stream && r.turn.Number == number })
}

// cancelLatest does so for the latest request that matches, in a stream's queue for a slot.
func (c *Client) cancelLatest(stream streamID, slot clustermap.Slot, matches func(*request) bool) {
	c.mu.Lock()
	defer c.unlock()
	q := c.queueOf(stream, slot)
	if q == nil {
		return
	}
	for r := q.requests.tail; r != nil; r = r.prev {
		if matches(r) {
			ctx, cancel := context.WithCancel(r.ctx)
			cancel()
			r.ctx, q.cancellable = ctx, true
			q.dropCancelledRequest(r, now())
			q.advance(now())
			return
		}
	}
}

// queueOf returns the queue that has a stream's requests for a slot, or nil.
func (c *Client) queueOf(stream streamID, slot clustermap.Slot) *partitionQueue {
	if routes := c.router.routes; routes != nil {
		return c.queues[keyOfQueue(stream, routes.partition(slot))]
	}
	return c.queues[keyOfQueue(noStream, unrouted)]
}

func (q *partitionQueue) timeoutError(r *request) error {
	err := ErrUnavailable + Error(" no node served the request within "+q.client.options.Timeout.String())
	if r.expired {
		err = errExpired
	}
	last := q.lastError
	if q.partition == unrouted {
		last = q.client.router.lastError
	}
	if last == nil {
		return err
	}
	return Error(fmt.Sprintf("%v (last error: %v)", err, last))
}
