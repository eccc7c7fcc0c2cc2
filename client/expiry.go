package client

import (
	"fmt"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file decides when a request's time or context has ended it.

// searchPause is how long each request of a lane puts off the next search for ended contexts.
const searchPause = 10 * time.Microsecond

// longestRun is how long an awaited request may outlast its timeout. It is well within the usual retention of request IDs.
const longestRun = 5 * time.Minute

// recallGrace is how long a node may be silent about a recalled write. Stock clients outwait a gateway by a second.
const recallGrace = 750 * time.Millisecond

// expiryGrace replaces recallGrace for an expired request whose node was silent already.
const expiryGrace = 200 * time.Millisecond

// promptInterval is how often such a node is asked for a sign of life, since it has nothing to say while it runs a long write.
const promptInterval = 50 * time.Millisecond

// expire fails the requests whose context or time has ended. Time ends for the oldest first, so
// only contexts need a search of the whole lane. That comes less often as the lane grows, or a
// backlog would take the CPU that is needed to clear it.
func (l *lane) expire(now instant) {
	l.dropOverdue(now)
	if now >= l.searchAt {
		l.dropCancelled(now)
	}
	l.advance(now)
}

// dropOverdue gives up the requests whose time has ended, except those that are awaited.
// A stream can go on only from its oldest request, so whatever is before an awaited one stays too.
func (l *lane) dropOverdue(now instant) {
	first := l.requests.head
	if first != nil && l.isOverdue(first, now) && l.key.isOfStream() {
		l.spreadExpiry(now)
		for r := l.requests.tail; r != nil; r = r.prev {
			if l.isAwaited(r, now) {
				first = r.next
				break
			}
		}
		for r := l.requests.head; r != first && l.isOverdue(r, now); r = r.next {
			if r.mayBeRepeatedBlindly() {
				l.recall(r, now)
			}
		}
	}
	for r := range (&requestList{head: first}).all {
		switch {
		case !l.isOverdue(r, now) || l.recall(r, now):
			return
		case !l.isAwaited(r, now):
			err := l.timeoutError(r)
			l.giveUp(r, err, err)
		}
	}
}

// spreadExpiry expires a whole stream once its first request has expired and is about to fail. One that is awaited would keep that waiting.
func (l *lane) spreadExpiry(now instant) {
	if first := l.requests.head; first.expired && !l.recall(first, now) {
		for r := range l.requests.all {
			r.expired = true
		}
	}
}

func (l *lane) isOverdue(r *request, now instant) bool {
	timeout := l.client.options.Timeout
	if r.expired {
		return now >= l.sparedUntil-max(timeout-recallGrace, 0)
	}
	return now-r.submitted > timeout && now >= l.sparedUntil
}

// isAwaited reports whether a request goes on beyond its timeout: its reply is arriving, a node may be running it,
// or it may have taken data, which only its stored reply can bring back. A node answers within seconds
// unless it is running a request, and the client leaves one that is silent or no longer the primary.
func (l *lane) isAwaited(r *request, now instant) bool {
	switch {
	case r.inFlight && (l.conn.arriving == r || r.gathering != nil):
		return true
	case !l.mayOutlastTimeout(r, now):
		return r.mayBeRepeatedBlindly() && r.inFlight && r.lengthy && !r.sentLate && (r.recalledAt == 0 || l.awaitsWord(r, now))
	}
	return r.inFlight && r.lengthy || r.taking.Takes && r.doubtful && (r.mayResend() || r.stopSettling != nil)
}

// mayOutlastTimeout reports whether a request may still be sent when it is overdue. In an outage,
// a gateway's client must learn of the doubt before it repeats the write.
func (l *lane) mayOutlastTimeout(r *request, now instant) bool {
	return now-r.submitted <= l.client.options.Timeout+longestRun && !r.mayBeRepeatedBlindly()
}

// recall asks a node to refuse a gateway's overdue write, whose client has no ID by which to settle a doubt. It reports
// whether to wait for the node's word: that comes at once if the write is held or can't commit, and otherwise with its reply.
func (l *lane) recall(r *request, now instant) bool {
	if !r.inFlight || !r.expired && (!r.takesTurns || !r.write) {
		return false
	}
	if r.recalledAt == 0 {
		r.recalledAt = now
		l.conn.recall(r)
	}
	if c := l.conn; (r.lengthy || r.expired) && now-max(r.recalledAt, c.nodeHeard(), c.promptedAt) >= promptInterval {
		c.promptedAt = now
		c.ping()
	}
	return l.awaitsWord(r, now)
}

// awaitsWord reports whether the node of a recalled write is still heard from. While this process was short of CPU, it could not be.
func (l *lane) awaitsWord(r *request, now instant) bool {
	grace := recallGrace
	if r.expired {
		grace = expiryGrace
	}
	isHeard := now-max(l.conn.nodeHeard(), l.client.starvedUntil) < recallGrace
	return now-r.recalledAt < grace || isHeard && now-r.recalledAt < longestRun
}

func (c *conn) recall(r *request) {
	if !r.expired {
		c.cancel(r)
		return
	}
	c.ask(resp.AppendCommand(nil, "TALLOW", "EXPIRE", strconv.Itoa(r.firstTag+r.commands-1)), ignoreReply)
}

// ExpireTurns is for Tallow's gateway, whose client can wait no longer. It ends the time of the stream's requests to a slot's
// partition, up to the one whose turn has that number. Each gets its node's word, if the node gives that at once or is running it.
func (c Caller) ExpireTurns(slot clustermap.Slot, number uint64) {
	c.client.mu.Lock()
	defer c.client.unlock()
	key := keyOfLane(noStream, unrouted)
	if routes := c.client.router.routes; routes != nil {
		key = keyOfLane(c.stream, routes.partition(slot))
	}
	l := c.client.lanes[key]
	if l == nil {
		return
	}
	for r := range l.requests.all {
		if r.stream != c.stream {
			continue
		}
		if r.turn.Number > number {
			break
		}
		if r.expired = true; l.partition == unrouted {
			l.giveUp(r, l.timeoutError(r), errOutOfTurn)
		}
	}
	if l.partition == unrouted {
		l.advance(now())
	}
}

// dropCancelled gives up the requests whose context has ended.
func (l *lane) dropCancelled(now instant) {
	if !l.cancellable {
		return
	}
	l.searchAt = now
	for r := range l.requests.all {
		l.searchAt += searchPause
		if err := r.ctx.Err(); err != nil {
			l.giveUp(r, err, errOutOfTurn)
		}
	}
}

func (l *lane) timeoutError(r *request) error {
	err := ErrUnavailable + Error(" no node served the request within "+l.client.options.Timeout.String())
	if r.expired {
		err = ErrUnavailable + " no node served the request before its client might resend it"
	}
	last := l.lastError
	if l.partition == unrouted {
		last = l.client.router.lastError
	}
	if last == nil {
		return err
	}
	return Error(fmt.Sprintf("%v (last error: %v)", err, last))
}
