package driver

import (
	"cmp"
	"sync/atomic"
	"time"
)

// This file handles refusals for overload. If every refused request came back, an overload would feed itself.

const (
	// A retry costs as much as retryPrice successes earn, and the budget saves up for savedRetries.
	retryPrice   = 10
	savedRetries = 20

	// The wait after a refusal doubles from firstBackoff, up to maxBackoffDoublings times.
	firstBackoff        = 50 * time.Millisecond
	maxBackoffDoublings = 4

	// There are few streams that carry many clients' requests, and all those wait while one rests. So it rests briefly, and starts again slowly.
	firstBackoffForMany, windowForMany = 5 * time.Millisecond, 32
)

// outageAftermath is how long after an outage no request is given up for want of budget. Its backlog overloads
// the nodes for a while, although they can carry the load and every request can still be served.
const outageAftermath = 15 * time.Second

func (c *Client) noteOutage(now instant) {
	c.patientUntil = now + outageAftermath
	c.noteTrouble(now)
}

// backoffStream names the queues in which refused requests of no stream wait, so that new ones need not.
const backoffStream streamID = 1<<48 - 1

// A retryBudget keeps retries to a small share of the requests that succeed. The zero value is full.
type retryBudget struct{ owed int }

func (b *retryBudget) earn() { b.owed = max(b.owed-1, 0) }

// spend reports whether a retry could be paid for.
func (b *retryBudget) spend() bool {
	if b.owed+retryPrice > savedRetries*retryPrice {
		return false
	}
	b.owed += retryPrice
	return true
}

// TellOfOverloads has a gateway's client set a flag whenever a node refuses it for overload. Call it before the first request.
// The gateway then decides what is refused: a request without a turn, such as a look at a blocking command's keys, is patient.
func (c *Client) TellOfOverloads(heard *atomic.Bool) { c.overloadHeard, c.turn.Patient = heard, true }

// answerShed retries a request that a node had no time for, or gives up on it.
// A doubtful one is always retried, since only its stored reply can end the doubt.
func (q *partitionQueue) answerShed(r *request, refusal Error, now instant) {
	c := q.client
	if c.stats.Overloads++; c.overloadHeard != nil {
		c.overloadHeard.Store(true)
	}
	unpaid := r.abortCause == nil && !c.options.Patient && !r.turn.Patient && !c.retries.spend()
	if r.isForMany {
		q.window = min(q.window, windowForMany)
	}
	switch {
	case r.abortCause != nil || unpaid && !r.isInDoubt() && now >= c.patientUntil:
		q.giveUp(r, refusal, refusal)
	case r.stream == noStream && !q.key.backsOff():
		q.remove(r)
		backoff := c.queueFor(backoffStream, q.partition, now)
		backoff.conn = cmp.Or(backoff.conn, q.conn)
		backoff.add(r, now)
		backoff.round.noteShed(unpaid)
		backoff.failAttempt(r, refusal, now)
		backoff.advance(now)
	default:
		q.round.noteShed(unpaid)
		q.failAttempt(r, refusal, now)
	}
}

func (r *round) noteShed(unpaid bool) { r.shed, r.unpaid = true, r.unpaid || unpaid }

// backoff returns the longest wait before the next round of a queue that was shed. Retries beyond the budget
// wait longest from the start, or they would take more packets than the requests that are served.
func (q *partitionQueue) backoff() time.Duration {
	first := firstBackoff
	if q.round.unpaid {
		return first << maxBackoffDoublings
	} else if q.requests.head.isForMany {
		first = firstBackoffForMany
	}
	return first << min(max(q.failures-1, 0), maxBackoffDoublings)
}
