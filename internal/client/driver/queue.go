package driver

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A streamID names a Stream.
type streamID uint64

// noStream requests are concurrent. They share a queue for each partition, but none waits or is refused for the sake of order.
const noStream streamID = 0

// A queueKey holds a streamID above a partition's 16 bits.
type queueKey uint64

func keyOfQueue(stream streamID, partition int) queueKey {
	return queueKey(stream)<<16 | queueKey(partition)
}

func (k queueKey) backsOff() bool { return streamID(k>>16) == backoffStream }

func (k queueKey) isOfStream() bool {
	return streamID(k>>16) != noStream && streamID(k>>16) < backupStream
}

// unrouted is the partition of every request until the client has routes.
const unrouted = 1<<16 - 1

// maxInFlight bounds what a queue has sent. The rest of a backlog waits in the queue, where a request that
// times out costs the node nothing and is not in doubt.
const maxInFlight = 1 << 15

// A partitionQueue holds one stream's unfinished requests to one partition, in the order submitted.
//
// It keeps that order by three rules. All its requests in flight are on one connection, where the
// node keeps their order. Each names the start of its run, so that the node refuses it if it has
// refused an earlier one, even when the client never hears of that. And once one is refused the queue
// stalls: it sends nothing until the rest have been answered too, and then starts again from its oldest.
type partitionQueue struct {
	client    *Client
	key       queueKey
	partition int
	requests  requestList
	unsent    *request // this one and all after it await their turn

	hasCallbacks bool    // some request was started with Send
	cancellable  bool    // some request's context can end
	searchAt     instant // when to look for those that have
	sparedUntil  instant // no request is overdue before this

	conn     *conn // meaningful while the queue awaitsNode
	routedIn int   // the router's edition in which conn was last known to be right
	atBackup bool  // conn is to a backup, and only reads are in flight
	inFlight int
	bytes    int     // the sizes of those
	window   int     // bounds inFlight
	bulky    int     // of those in flight, the bulk ones
	runStart int     // the tag of the last request sent with none in flight
	reads    int     // of those in flight, the ones that hold writes
	scripts  int     // those of them that are scripts
	pinned   int     // and the pinned ones
	heard    instant // when the requests in flight last made progress
	probeAt  instant // when to ask a backup, if they make no more

	justServed   bool // a request has had its reply since the queue last advanced
	awaitsRoom   bool // it has nothing in flight, and is among those that wait for conn's window
	admitted     bool // its next request has been given room there
	stalled      bool
	hasDoomed    bool // some requests have a doom, and are not in flight
	resting      bool // stalled, drained, and waiting for a timer or a scout
	rejected     bool // the requests in flight may follow one that was refused for good
	shed         bool // a node has refused some of this round for overload
	unavailable  bool // some of this round found no primary that serves
	served       bool // some of this round had their replies
	isScout      bool // it sends one request, until that has been served
	setbacks     int  // stalls since the last success
	firstSetback instant
	lastError    error
}

var queuePool = sync.Pool{New: func() any { return new(partitionQueue) }}

// enqueue puts a request at the end of its queue.
func (c *Client) enqueue(r *request, now instant) {
	partition, stream := unrouted, noStream
	switch routes := c.router.routes; {
	case routes == nil:
		defer c.router.fetchFirst() // it may find a sibling's routes at once, and routes only what waits by then
	case r.commands == 0:
		c.finish(r, nil, nil)
		return
	default:
		partition, stream = routes.partition(r.slot), r.stream
		if r.turn.FollowsRefusalIn(clustermap.PartitionID(partition)) {
			c.finishUnanswered(r, errOutOfTurn)
			return
		}
		if r.oversized != nil {
			r.noteOversized(clustermap.PartitionID(partition))
			c.finish(r, nil, nil)
			return
		}
		r.lookForFailedWrite(partition)
		switch {
		case c.mayStepAside(r, partition):
			stream = bulkStream
		case r.isStep:
			stream = stepStream
		case stream == noStream && c.reads.draw(r, partition):
			stream = backupStream
		}
		c.noteUse(partition, now)
	}
	q := c.queueFor(stream, partition, now)
	q.add(r, now)
	if !q.resting || !q.scoutForNewRequest(now) {
		q.advance(now)
	}
}

// queueFor returns a queue, which it makes if need be. The caller must add a request.
func (c *Client) queueFor(stream streamID, partition int, now instant) *partitionQueue {
	key := keyOfQueue(stream, partition)
	q := c.queues[key]
	if q == nil {
		q = queuePool.Get().(*partitionQueue)
		*q = partitionQueue{client: c, key: key, partition: partition, window: maxInFlight}
		c.queues[key] = q
		if len(c.queues) == 1 {
			c.scheduleReview(c.options.longestReviewInterval(), now)
		}
	}
	return q
}

func (q *partitionQueue) add(r *request, now instant) {
	r.queue, q.hasCallbacks = q, q.hasCallbacks || r.done != nil
	if !q.cancellable && r.ctx.Done() != nil {
		q.cancellable = true
		q.client.hastenReview(now)
	}
	q.requests.push(r)
	if q.key.isOfStream() && !r.takesTurns && !q.client.options.RedisCluster {
		r.enterStage()
	}
	if q.key.isOfStream() && r.holdsPlaceOf != nil {
		r.holdsPlaceOf.lookBack(r)
	}
	if r.prev != nil && r.prev.doom != nil && r.prev.stream == r.stream {
		q.doomFrom(r, errOutOfTurn, false)
	}
	if q.unsent == nil {
		q.unsent = r
	}
}

// advance does whatever the queue's state now allows. It ends every change to
// a queue, and the queue must not be used afterwards: it may have been retired.
func (q *partitionQueue) advance(now instant) {
	justServed := q.justServed
	q.justServed = false
	if q.hasDoomed {
		q.dropDoomed()
	}
	switch {
	case q.requests.head == nil:
		q.retire()
	case q.partition == unrouted:
	case !q.stalled:
		q.sendUnsent(justServed, now)
	case q.inFlight > 0 || q.resting:
	default:
		q.rest(now)
	}
}

// awaitsNode reports whether the queue depends on replies from conn's node: to its own requests, or to those that hold the window.
func (q *partitionQueue) awaitsNode() bool { return q.inFlight > 0 || q.awaitsRoom }

func (q *partitionQueue) sendUnsent(justServed bool, now instant) {
	for r := q.unsent; r != nil && (q.inFlight == 0 || q.hasRoomFor(r)); r = q.unsent {
		if r.stopSettling != nil {
			q.unsent = r.next
			continue
		}
		if r.followsFailedWrite {
			q.doomFrom(r, errOutOfTurn, false)
			q.advance(now)
			return
		}
		if r.holdsPlaceOf != nil {
			q.reachPlaceholder(r)
			return
		}
		if q.shouldPin(r) {
			r.pin(q.client.ids, q.client.clock.estimate(now))
		}
		if r.stream != noStream && r.write && q.holdsUp(r) || q.awaitsUnread(r) {
			return // a write must not pass a read that may yet fail, or be sent again
		}
		if !justServed && r.needsCheck() {
			q.insertCheck()
			continue
		}
		if q.inFlight == 0 && !q.beginRun(r, now) {
			return
		}
		q.correctDate(r, now)
		q.conn.announceSender(r.sender, now)
		if r.doubtful && r.stream != noStream {
			q.conn.announceResend()
		}
		if q.inFlight == 0 {
			q.runStart = q.conn.owed.next()
		} else if r.stream != noStream {
			q.conn.follow(q.runStart, now)
		}
		if r.sentBefore {
			q.client.stats.Resends++
		}
		q.unsent, r.inFlight, r.sentBefore, r.queueError = r.next, true, true, nil
		r.cancelledAt, r.sentLate = 0, r.expired || now-r.submitted > q.client.options.Timeout
		r.sentAt = now
		q.count(r, 1)
		q.admitted = false
		if r.changesData() && q.pinned > 0 {
			r.passPinned()
		}
		q.conn.send(r, now)
		if r.urgent {
			q.conn.urge(r)
		}
	}
}

// holdsUp reports whether a write must wait for a request in flight.
func (q *partitionQueue) holdsUp(write *request) bool {
	return q.reads > q.scripts || q.reads > 0 && !write.taking.IsScript || q.inFlight > 0 && write.awaitsWrite
}

func (q *partitionQueue) noteProgress(now instant) {
	q.heard, q.probeAt = now, now+q.client.options.QuietAfter
}

const shortestRest, longestRest = 2 * time.Millisecond, 100 * time.Millisecond

// rest waits before the next round. The wait is an eighth of the time that the
// trouble has lasted, so it adds little to a short outage.
func (q *partitionQueue) rest(now instant) {
	q.isScout = false
	if q.rejected || (q.setbacks == 1 || errors.Is(q.lastError, errReplaced)) && q.client.router.primary(q.partition) != q.conn.address {
		q.restart(now)
		return
	}
	q.resting = true
	if q.joinOutage(now) {
		return
	}
	wait := min(max((now-q.firstSetback)/8, shortestRest), longestRest)
	if q.shed {
		wait = q.backoff()
	}
	q.client.after(jitter(wait), q.wake)
}

func (q *partitionQueue) wake() { q.restart(now()) }

func (q *partitionQueue) restart(now instant) {
	if q.requests.head == nil {
		return // it was retired while it rested
	}
	for r := q.requests.head; r != q.unsent; r = r.next {
		q.dropEarlyReply(r)
	}
	q.stalled, q.resting, q.unsent = false, false, q.requests.head
	q.rejected, q.shed, q.unavailable, q.served = false, false, false, false
	q.dropOverdue(now)
	q.dropCancelled(now)
	q.advance(now)
}

func (q *partitionQueue) retire() {
	c := q.client
	delete(c.queues, q.key)
	if len(c.queues) == 0 {
		c.reviewer.Stop()
	}
	if !q.resting { // or else its timer or its outage still refers to it
		*q = partitionQueue{}
		queuePool.Put(q)
	}
}

// answer handles the reply to a request in flight.
func (q *partitionQueue) answer(r *request, reply Reply, err error, now instant) {
	q.land(r)
	q.noteProgress(now)
	verdict := stored
	code, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	if isReply {
		verdict = code.verdict()
	}
	if verdict == stored && r.queueError != nil {
		verdict = rejected // the block never reached its partition
	}
	if verdict == unread {
		verdict = q.judgeUnread(r)
	}
	if r.isCheck && verdict == rejected {
		verdict = stored // the pop gets an answer of its own
	}
	if q.atBackup && verdict != stored { // the primary may do better
		q.setBack(r, err, now)
		q.advance(now)
		return
	}
	switch verdict {
	case stored:
		if q.mustRunAgain(r) {
			q.setBack(r, q.lastError, now)
			break
		}
		q.noteRead(r, now)
		q.succeedInOrder(r, reply, err)
	case misdated:
		q.answerMisdated(r, code, now)
	case rejected, unread:
		q.reject(r, err)
	case shed:
		q.answerShed(r, code, now)
	case moved:
		q.client.stats.Redirects++
		q.unavailable = true
		q.client.router.learn(q.partition, code.movedTo(), q.conn.address)
		q.setBack(r, err, now)
	case inDoubt:
		r.doubtful, q.unavailable = r.write, true
		q.setBack(r, err, now)
	case busy:
		if code.Is(ErrUnavailable) {
			q.unavailable = true
			q.client.noteOutage(now)
		}
		q.setBack(r, err, now)
	}
	q.advance(now)
}

// judgeUnread decides whether a request that its node had no buffers for is worth another attempt.
func (q *partitionQueue) judgeUnread(r *request) verdict {
	mayHaveTakenData := r.doubtful && r.taking.Takes // its reply may be stored, and there was room for it before
	othersHoldRoom := q.conn.bulk && q.conn.window.bytes > q.bytes
	if mayHaveTakenData || othersHoldRoom {
		return busy
	}
	return rejected
}

// mustRunAgain reports whether a read has passed requests of its stream that will be sent again.
func (q *partitionQueue) mustRunAgain(r *request) bool {
	return r.stream != noStream && !r.write && (q.stalled && r.prev != nil || r.doom != nil)
}

// reject fails a request that the node has refused for good, as with OOM. The node then refuses what its stream sent
// behind it. That is no reason to rest, but more may be rejected, so the queue starts again with one request at a time.
// But nothing may pass a request whose data is withheld, or a write in doubt, since its caller may send it again.
func (q *partitionQueue) reject(r *request, cause error) {
	q.noteServed()
	if r.stream != noStream && !errors.Is(cause, ErrIDReused) { // that stops nothing, and an adapter's look-ups draw it by the thousand
		q.rejected, q.window = q.inFlight > 0, 1
	}
	q.noteError(r, cause)
	if r.doubtful || r.isWithheldBy(cause) {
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
	q.window, q.rejected = min(q.window+1, maxInFlight), q.rejected && q.inFlight > 0
	q.justServed = true
	q.noteServed()
	if r.isCheck { // it is no sign that the pop will be taken
		q.answerIfAbsent(r, reply)
		q.admitted = r.next != nil && q.inFlight == 0
		q.remove(r)
		q.client.finish(r, nil, nil)
		return
	}
	q.client.retries.earn()
	if r.write && r.prev != nil && q.stalled && q.key.isOfStream() {
		q.sparedUntil = q.heard + q.client.options.Timeout // those before it have run, and one more round fetches their replies
	}
	if !q.stalled && q.setbacks > 0 {
		q.setbacks, q.lastError = 0, nil
		q.client.router.learn(q.partition, q.conn.address, q.conn.address)
	}
	q.noteError(r, err)
	if r.stream != noStream && r.isWithheldBy(err) {
		q.doomFrom(r, errOutOfTurn, false)
	}
	q.remove(r)
	q.client.finish(r, reply, err)
}

// setBack stalls the queue after a failed attempt, and keeps the request for the next round if that is safe.
func (q *partitionQueue) setBack(r *request, cause error, now instant) {
	if q.atBackup {
		q.client.reads.giveUp(now)
	}
	if !q.stalled {
		if q.setbacks++; q.setbacks == 1 {
			q.firstSetback = now
		}
	}
	q.stalled, q.lastError, r.metOutage = true, cause, r.metOutage || q.unavailable
	if !r.mayResend() {
		q.giveUp(r, cmp.Or(r.doom, cause), errOutOfTurn)
	}
}

// withdraw stops waiting for the requests in flight, and keeps them for the next round.
func (q *partitionQueue) withdraw(cause error, now instant) {
	if !q.atBackup {
		q.unavailable = true
		q.client.noteOutage(now)
	}
	for r := range q.requests.all {
		if r.inFlight {
			q.abandon(r)
			q.setBack(r, cause, now)
		}
	}
	q.advance(now)
}

// abandon stops waiting for an attempt. Unless it can never leave, a write is in doubt from now on.
func (q *partitionQueue) abandon(r *request) {
	mayArrive := q.conn.forget(r)
	q.conn.noteGivenUp()
	if mayArrive && r.write {
		r.doubtful = true
		q.conn.cancel(r)
	}
	q.land(r)
}

func (q *partitionQueue) land(r *request) {
	r.inFlight = false
	q.count(r, -1)
}

// count adds a request to those in flight, or takes it off.
func (q *partitionQueue) count(r *request, change int) {
	q.inFlight += change
	q.bytes += change * r.size()
	if r.bulk {
		q.bulky += change
	}
	if r.holdsWrites() {
		q.reads += change
	}
	if r.taking.IsScript {
		q.scripts += change
	}
	if r.pinned {
		q.pinned += change
	}
}

// fail ends one request. Unless the whole queue ends, or the node has merely refused it, use giveUp.
func (q *partitionQueue) fail(r *request, cause error) {
	if r.inFlight {
		q.abandon(r)
	}
	q.remove(r)
	q.client.finishUnanswered(r, cause)
}

func (q *partitionQueue) failAll(cause error) {
	for r := range q.requests.all {
		q.fail(r, cause)
	}
	q.retire()
}

func (q *partitionQueue) remove(r *request) {
	if q.unsent == r {
		q.unsent = r.next
	}
	switch next := r.next; {
	case next == nil || !next.takesTurns && !next.inPipeline || next.doom != nil:
	case r.isCheck:
		next.submitted = max(next.submitted, r.submitted)
	default:
		next.submitted = max(next.submitted, q.heard)
	}
	if r.stopSettling != nil {
		r.stopSettling()
	}
	q.dropEarlyReply(r)
	q.requests.remove(r)
	r.queue = nil
}
