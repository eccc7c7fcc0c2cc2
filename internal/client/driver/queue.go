package driver

import (
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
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
	return streamID(k>>16) != noStream && streamID(k>>16) < edgeStream
}

// unrouted is the partition of every request until the client has routes.
const unrouted = 1<<16 - 1

// maxInFlight bounds what a queue has sent. The rest of a backlog waits in the queue, where a request that
// times out costs the node nothing and is not in doubt.
const maxInFlight = 1 << 15

// A partitionQueue holds one stream's unfinished requests to one partition, in the order submitted.
// The package's comment says how it keeps that order.
type partitionQueue struct {
	client    *Client
	key       queueKey
	partition int
	requests  requestList
	unsent    *request // this one and all after it await their turn
	state     queueState

	hasCallbacks bool    // some request was started with Send
	hasAborted   bool    // some request that is not in flight may have an abortCause
	cancellable  bool    // some request's context can end
	searchAt     instant // when to look for those that have
	sparedUntil  instant // no request is overdue before this

	conn         *conn // meaningful while the queue awaitsNode
	room         room
	routedIn     int  // the router's edition in which conn was last known to be right
	edgesIn      int  // likewise that of the client's edges
	atBackup     bool // conn is to a backup, and only reads are in flight
	window       int  // bounds inFlight
	scriptWindow scriptWindow
	run

	justServed bool // a request has had its reply since the queue last advanced
	isCanary   bool // it sends one request, until that has been served
	round      round
	// failures counts the rounds that have failed since the last success.
	failures     int
	firstFailure instant
	lastError    error
}

// A queueState says whether a queue may send.
type queueState uint8

const (
	// flowing: it sends its requests as there is room.
	flowing queueState = iota
	// draining: an attempt has failed, and it waits for the answers to the others that are in flight.
	draining
	// resting: nothing is in flight, and it waits for a timer or for the end of an outage before it starts again from its oldest.
	resting
)

// A run is a queue's requests in flight. One begins with a request that is sent while none is.
type run struct {
	runStart int // the tag of that request
	inFlight int
	bytes    int     // their sizes
	bulky    int     // of those in flight, the bulk ones
	reads    int     // the ones that hold writes
	scripts  int     // those of them that are scripts
	pinned   int     // and the pinned reads
	pops     int     // and those that mayBeFenced
	heard    instant // when they last made progress
	probeAt  instant // when to ask a backup, if they make no more
}

// A round is what a queue's attempts have met since it last started from its oldest request.
type round struct {
	served      bool // some have had their replies
	rejected    bool // those in flight may follow one that was refused for good
	shed        bool // some were refused for overload
	unpaid      bool // and the budget for retries had nothing left
	unavailable bool // some found no primary that serves
}

var queuePool = sync.Pool{New: func() any { return new(partitionQueue) }}

// enqueue puts a request at the end of its queue.
func (c *Client) enqueue(r *request, now instant) {
	if r.lateAt != 0 {
		c.startPulse(now)
	}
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
		if r.kind == oversizedWrite || r.kind == oversizedRead {
			r.noteOversized(clustermap.PartitionID(partition))
			c.finish(r, nil, nil)
			return
		}
		r.lookForFailedWrite(partition)
		switch {
		case c.mayStepAside(r, partition):
			stream = bulkStream
		case r.kind == blockStep:
			stream = stepStream
		case stream == noStream && c.edges.edgeFor(r) != "":
			stream = edgeStream
		case stream == noStream && c.reads.draw(r, partition):
			stream = backupStream
		}
		c.noteUse(partition, now)
	}
	q := c.queueFor(stream, partition, now)
	q.add(r, now)
	if q.state != resting || !q.canaryForNewRequest(now) {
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
	if q.key.isOfStream() && r.mode != forwarded && !q.client.options.RedisCluster {
		r.enterStage()
	}
	if q.key.isOfStream() && r.kind == placeholder {
		r.place.lookBack(r)
	}
	if r.isBehindAborted() {
		q.abortFrom(r, errOutOfTurn, false)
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
	if q.hasAborted {
		q.dropAborted()
	}
	switch {
	case q.requests.head == nil:
		q.retire()
	case q.partition == unrouted:
	case q.state == flowing:
		q.sendUnsent(justServed, now)
	case q.inFlight > 0 || q.state == resting:
	case q.endAtStandby():
		q.advance(now)
	default:
		q.rest(now)
	}
}

// awaitsNode reports whether the queue depends on replies from conn's node: to its own requests, or to those that hold the window.
func (q *partitionQueue) awaitsNode() bool { return q.inFlight > 0 || q.room == roomAwaited }

func (q *partitionQueue) sendUnsent(justServed bool, now instant) {
	for r := q.unsent; r != nil && (q.inFlight == 0 || q.hasRoomFor(r)); r = q.unsent {
		if r.state == resolving {
			q.unsent = r.next
			continue
		}
		if r.dependency == followsFailedWrite && !broken.Rule("D4 a push is sent behind a write that has failed") {
			q.abortFrom(r, errOutOfTurn, false)
			q.advance(now)
			return
		}
		if r.kind == placeholder {
			q.reachPlaceholder(r)
			return
		}
		if q.shouldPin(r) {
			r.pin(q.client.ids, q.client.clock.estimate(now))
		}
		if r.stream != noStream && r.isWrite() && q.holdsUp(r) || q.awaitsUnread(r) {
			return // a write must not pass a read that may yet fail, or be sent again
		}
		followsWaiters := q.followsWaiters(r) // a preflight then finds the primary, which may be another than the routes say
		if !justServed && (followsWaiters || r.needsPreflight() && !q.sparesPreflight(r, now)) {
			q.insertPreflight()
			continue
		}
		if followsWaiters {
			if q.inFlight == 0 {
				q.pauseForWaiters()
			}
			return
		}
		if q.inFlight == 0 && !q.beginRun(r, now) {
			return
		}
		q.send(r, now)
	}
}

// send makes an attempt at the queue's next request.
func (q *partitionQueue) send(r *request, now instant) {
	if broken.Rule("D1 a resend gets a new request ID") && r.idKind == ownID {
		r.redate(q.client.ids, r.dating)
	}
	q.correctDate(r, now)
	q.conn.limitStart(r, now)
	q.conn.announceSender(r.sender, now)
	if (r.isInDoubt() || r.resent) && r.stream != noStream && !broken.Rule("D3 a resend is not announced") {
		q.conn.announceResend()
	}
	if q.inFlight == 0 {
		q.runStart = q.conn.owed.next()
	} else if r.stream != noStream && !broken.Rule("D3 a request does not name its run") {
		q.conn.follow(q.runStart, now)
	}
	if r.history != neverSent {
		q.client.stats.Resends++
	}
	r.state, r.history = inFlight, max(r.history, harmless)
	r.attempt = attempt{sentAt: now, late: r.expired || now-r.submitted > q.client.options.Timeout}
	q.unsent, q.room = r.next, roomUnasked
	q.count(r, 1)
	if r.isCallersWrite() && q.pinned > 0 {
		r.passPinned()
	}
	q.conn.send(r, now)
	if r.urgent {
		q.conn.urge(r)
	}
}

// holdsUp reports whether a write must wait for a request in flight.
func (q *partitionQueue) holdsUp(write *request) bool {
	followsRead := q.reads > q.scripts || q.reads > 0 && !write.taking.IsScript
	return followsRead && !broken.Rule("D3 a write does not wait for a read") || q.pops > 0 && !write.mayBeFenced() ||
		q.inFlight > 0 && write.dependency == awaitsWrite && !broken.Rule("D4 a push does not wait for its data")
}

func (q *partitionQueue) noteProgress(now instant) {
	q.heard, q.probeAt = now, now+q.client.options.QuietAfter
}

const shortestRest, longestRest = 2 * time.Millisecond, 100 * time.Millisecond

// rest waits before the next round. The wait is an eighth of the time that the
// trouble has lasted, so it adds little to a short outage.
func (q *partitionQueue) rest(now instant) {
	q.isCanary = false
	if q.round.rejected || (q.failures == 1 || errors.Is(q.lastError, errReplaced)) && q.hasOtherRoute() {
		q.restart(now)
		return
	}
	q.state = resting
	if q.joinOutage(now) {
		return
	}
	wait := min(max((now-q.firstFailure)/8, shortestRest), longestRest)
	if q.round.shed {
		wait = q.backoff()
	}
	q.client.after(jitter(wait), q.wake)
}

// hasOtherRoute reports whether the next round will go to another node than the last.
func (q *partitionQueue) hasOtherRoute() bool {
	if q.conn.edge {
		return q.edgesIn != q.client.edges.edition
	}
	return q.client.router.primary(q.partition) != q.conn.address
}

func (q *partitionQueue) wake() { q.restart(now()) }

func (q *partitionQueue) restart(now instant) {
	if q.requests.head == nil {
		return // it was retired while it rested
	}
	for r := q.requests.head; r != q.unsent; r = r.next {
		q.dropEarlyReply(r)
	}
	q.state, q.round, q.unsent = flowing, round{}, q.requests.head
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
	if q.state != resting { // or else its timer or its outage still refers to it
		*q = partitionQueue{}
		queuePool.Put(q)
	}
}

func (q *partitionQueue) land(r *request) {
	r.state = queued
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
	if r.isPinned() {
		q.pinned += change
	}
	if r.mayBeFenced() {
		q.pops += change
	}
}

// fail ends one request. Unless the whole queue ends, or the node has merely refused it, use giveUp.
func (q *partitionQueue) fail(r *request, cause error) {
	if r.state == inFlight {
		q.abandon(r)
	}
	r.handOverFences()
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
	case next == nil || next.mode == direct || next.abortCause != nil:
	case r.kind == preflight:
		next.submitted = max(next.submitted, r.submitted)
	default:
		next.submitted = max(next.submitted, q.heard)
	}
	if r.state == resolving {
		r.stopResolving()
	}
	q.dropEarlyReply(r)
	q.requests.remove(r)
	r.queue = nil
}
