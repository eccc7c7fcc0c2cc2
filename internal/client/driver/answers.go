package driver

import (
	"cmp"
	"errors"

	"lanternfall.example/tallow/internal/base/broken"
	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file decides what follows each attempt: the request ends, or its queue drains and sends it again.

// answer handles the reply to a request in flight.
func (q *partitionQueue) answer(r *request, reply Reply, err error, now instant) {
	q.land(r)
	q.noteProgress(now)
	verdict := stored
	code, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	if isReply {
		verdict = code.verdict()
	}
	if verdict == stored && r.attempt.queueError != nil {
		verdict = rejected // the block never reached its partition
	}
	if verdict == unread {
		verdict = q.judgeUnread(r)
	}
	if r.kind == preflight && verdict == rejected {
		verdict = stored // the pop gets an answer of its own
	}
	if q.atBackup && verdict != stored { // the primary may do better
		q.failAttempt(r, err, now)
		q.advance(now)
		return
	}
	if q.conn.edge && (verdict == inDoubt || code.Is(ErrUnavailable) && verdict == busy) {
		q.client.edges.avoid(q.conn.address, now)
	}
	switch verdict {
	case stored:
		if q.mustRunAgain(r) {
			q.failAttempt(r, q.lastError, now)
			break
		}
		if q.noteRead(r, now); r.taking.IsScript {
			q.scriptWindow.noteReply(r.attempt.sentAt, now)
		}
		q.succeedInOrder(r, reply, err)
	case misdated:
		q.answerMisdated(r, code, now)
	case rejected, unread:
		q.reject(r, err)
	case shed:
		q.answerShed(r, code, now)
	case moved:
		q.client.stats.Redirects++
		q.round.unavailable = true
		q.client.router.learn(q.partition, code.movedTo(), q.conn.address)
		q.failAttempt(r, err, now)
	case inDoubt:
		if !broken.Rule("D2 UNKNOWN counts as a refusal") {
			r.noteUnanswered()
		}
		q.round.unavailable = true
		q.failAttempt(r, err, now)
	case busy:
		if command.Error(code) == command.ErrIDWatchEnded {
			q.giveUp(r, err, errOutOfTurn)
			break
		}
		if command.Error(code) == turns.ErrLate {
			q.conn.noteLate(r, now)
		}
		if code.Is(ErrUnavailable) {
			q.round.unavailable = true
			q.client.noteOutage(now)
		}
		q.failAttempt(r, err, now)
	}
	q.advance(now)
}

// judgeUnread decides whether a request that its node had no buffers for is worth another attempt.
func (q *partitionQueue) judgeUnread(r *request) verdict {
	mayHaveTakenData := r.isInDoubt() && r.taking.Takes // its reply may be stored, and there was room for it before
	othersHoldRoom := q.conn.bulk && q.conn.window.bytes > q.bytes
	if mayHaveTakenData || othersHoldRoom {
		return busy
	}
	return rejected
}

// mustRunAgain reports whether a read has passed requests of its stream that will be sent again.
func (q *partitionQueue) mustRunAgain(r *request) bool {
	return !broken.Rule("D3 a read keeps a reply that has passed a refused request") && r.stream != noStream && !r.isWrite() && (q.state != flowing && r.prev != nil || r.abortCause != nil)
}

// reject fails a request that the node has refused for good, as with OOM. The node then refuses what its stream sent
// behind it. That is no reason to rest, but more may be rejected, so the queue starts again with one request at a time.
// But nothing may pass a request whose data is withheld, or a write in doubt, since its caller may send it again.
// So may the client of an edge after any refusal, as it does under a new ID if the old one has expired.
func (q *partitionQueue) reject(r *request, cause error) {
	q.noteServed()
	stopsRun := r.stream != noStream && !errors.Is(cause, ErrIDReused) // that stops nothing, and an adapter's look-ups draw it by the thousand
	if stopsRun {
		q.round.rejected, q.window = q.inFlight > 0, 1
	}
	q.noteError(r, cause)
	if r.isInDoubt() || r.isWithheldBy(cause) || r.decides || stopsRun && r.turn.InRuns {
		q.giveUp(r, cause, errOutOfTurn)
		return
	}
	next := r.next
	q.fail(r, cause)
	q.releaseEarlyFrom(next)
}

func (q *partitionQueue) succeed(r *request, reply Reply, err error) {
	if long, inPieces := err.(*LongReply); inPieces { //nolint:errorlint // A long reply is never wrapped.
		long.handOver(r)
	}
	if r.guarded && reply.IsNull() {
		reply, err = nil, errWatchFailed
	}
	q.window, q.round.rejected = min(q.window+1, maxInFlight), q.round.rejected && q.inFlight > 0
	q.justServed = true
	q.noteServed()
	if r.kind == preflight { // it is no sign that the pop will be taken
		q.answerIfAbsent(r, reply)
		if r.next != nil && q.inFlight == 0 {
			q.room = roomGranted
		}
		q.remove(r)
		q.client.finish(r, nil, nil)
		return
	}
	q.client.retries.earn()
	if r.isWrite() && r.prev != nil && q.state != flowing && q.key.isOfStream() {
		q.sparedUntil = q.heard + q.client.options.Timeout // those before it have run, and one more round fetches their replies
	}
	if q.state == flowing && q.failures > 0 {
		q.failures, q.lastError = 0, nil
		if !q.conn.edge {
			q.client.router.learn(q.partition, q.conn.address, q.conn.address)
		}
	}
	q.noteError(r, err)
	if r.stream != noStream && r.isWithheldBy(err) || r.decides && !endsBlock(reply) && (err != nil || !q.keepPlaceOf(r)) {
		q.abortFrom(r, errOutOfTurn, false)
	}
	q.remove(r)
	q.client.finish(r, reply, err)
}

// failAttempt has the queue drain, and keeps the request for the next round if that is safe.
func (q *partitionQueue) failAttempt(r *request, cause error, now instant) {
	if q.atBackup {
		q.client.reads.giveUp(now)
	}
	if q.state == flowing {
		q.state = draining
		if q.failures++; q.failures == 1 {
			q.firstFailure = now
		}
	}
	q.lastError = cause
	if !r.mayResend() {
		q.giveUp(r, cmp.Or(r.abortCause, cause), errOutOfTurn)
	}
}

// withdraw stops waiting for the requests in flight, and keeps them for the next round.
func (q *partitionQueue) withdraw(cause error, now instant) {
	if !q.atBackup {
		q.round.unavailable = true
		q.client.noteOutage(now)
	}
	for r := range q.requests.all {
		if r.state == inFlight {
			q.abandon(r)
			q.failAttempt(r, cause, now)
		}
	}
	q.advance(now)
}

// abandon stops waiting for an attempt. Unless it can never leave, a write is in doubt from now on.
func (q *partitionQueue) abandon(r *request) {
	mayArrive := q.conn.forget(r)
	q.conn.noteGivenUp()
	if mayArrive && r.isWrite() && !broken.Rule("D2 a write whose reply is lost counts as refused") {
		r.noteUnanswered()
		q.conn.cancel(r)
	}
	q.land(r)
}
