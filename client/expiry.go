package client

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// This file decides when a request's time or context has ended it.

// searchPause is how long each request of a lane puts off the next search for ended contexts.
const searchPause = 10 * time.Microsecond

// longestRun is how long an awaited request may outlast its timeout. It is well within the usual retention of request IDs.
const longestRun = 5 * time.Minute

// recallGrace is how long a node may be silent about a recalled write. Stock clients outwait a gateway by a second.
const recallGrace = 750 * time.Millisecond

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
			err := l.timeoutError()
			l.giveUp(r, err, err)
		}
	}
}

func (l *lane) isOverdue(r *request, now instant) bool {
	return now-r.submitted > l.client.options.Timeout && now >= l.sparedUntil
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
	if !r.takesTurns || !r.inFlight || !r.write {
		return false
	}
	if r.recalledAt == 0 {
		r.recalledAt = now
		l.conn.cancel(r)
	}
	if c := l.conn; r.lengthy && now-max(r.recalledAt, c.heard, c.promptedAt) >= promptInterval {
		c.promptedAt = now
		c.ask(resp.AppendCommand(nil, "PING"), ignoreReply)
	}
	return l.awaitsWord(r, now)
}

// awaitsWord reports whether the node of a recalled write is still heard from. While this process was short of CPU, it could not be.
func (l *lane) awaitsWord(r *request, now instant) bool {
	return now-max(r.recalledAt, l.conn.heard, l.client.starvedUntil) < recallGrace && now-r.recalledAt < longestRun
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

func (l *lane) timeoutError() error {
	err := ErrUnavailable + Error(" no node served the request within "+l.client.options.Timeout.String())
	last := l.lastError
	if l.partition == unrouted {
		last = l.client.router.lastError
	}
	if last == nil {
		return err
	}
	return Error(fmt.Sprintf("%v (last error: %v)", err, last))
}
