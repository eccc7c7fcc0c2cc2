package client

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A streamID names a Stream.
type streamID uint64

// noStream requests are concurrent. They share a lane for each partition, but none waits or is refused for the sake of order.
const noStream streamID = 0

// A laneKey holds a streamID above a partition's 16 bits.
type laneKey uint64

func keyOfLane(stream streamID, partition int) laneKey {
	return laneKey(stream)<<16 | laneKey(partition)
}

func (k laneKey) backsOff() bool { return streamID(k>>16) == backoffStream }

func (k laneKey) isOfStream() bool {
	return streamID(k>>16) != noStream && streamID(k>>16) < bulkStream
}

// unrouted is the partition of every request until the client has routes.
const unrouted = 1<<16 - 1

// maxInFlight bounds what a lane has sent. The rest of a backlog waits in the lane, where a request that
// times out costs the node nothing and is not in doubt.
const maxInFlight = 1 << 15

// A lane holds one stream's unfinished requests to one partition, in the order submitted.
//
// It keeps that order by three rules. All its requests in flight are on one connection, where the
// node keeps their order. Each names the start of its run, so that the node refuses it if it has
// refused an earlier one, even when the client never hears of that. And once one is refused the lane
// stalls: it sends nothing until the rest have been answered too, and then starts again from its oldest.
type lane struct {
	client    *Client
	key       laneKey
	partition int
	requests  requestList
	unsent    *request // this one and all after it await their turn

	hasCallbacks bool    // some request was started with Send
	cancellable  bool    // some request's context can end
	searchAt     instant // when to look for those that have
	sparedUntil  instant // no request is overdue before this

	conn     *conn // meaningful while the lane awaitsNode
	routedIn int   // the router's edition in which conn was last known to be right
	inFlight int
	bytes    int     // the sizes of those
	window   int     // bounds inFlight
	bulky    int     // of those in flight, the bulk ones
	runStart int     // the tag of the last request sent with none in flight
	reads    int     // of those in flight, the ones that hold writes
	pinned   int     // and the pinned ones
	heard    instant // when the requests in flight last made progress
	probeAt  instant // when to ask a backup, if they make no more

	justServed   bool // a request has had its reply since the lane last advanced
	awaitsRoom   bool // it has nothing in flight, and is among those that wait for conn's window
	admitted     bool // its next request has been given room there
	stalled      bool
	hasDoomed    bool // some requests have a doom, and are not in flight
	resting      bool // stalled, drained, and waiting for a timer
	rejected     bool // the requests in flight may follow one that was refused for good
	shed         bool // a node has refused some of this round for overload
	setbacks     int  // stalls since the last success
	firstSetback instant
	lastError    error
}

var lanePool = sync.Pool{New: func() any { return new(lane) }}

// enqueue puts a request at the end of its lane.
func (c *Client) enqueue(r *request, now instant) {
	partition, stream := unrouted, noStream
	switch routes := c.router.routes; {
	case routes == nil:
		c.router.fetchFirst()
	case r.commands == 0:
		c.finish(r, nil, nil)
		return
	default:
		partition, stream = routes.partition(r.slot), r.stream
		if r.turn.FollowsRefusalIn(clustermap.PartitionID(partition)) {
			c.finish(r, nil, errOutOfTurn)
			return
		}
		if c.mayStepAside(r, partition) {
			stream = bulkStream
		}
		c.noteUse(partition, now)
	}
	l := c.laneFor(stream, partition, now)
	l.add(r, now)
	l.advance(now)
}

// laneFor returns a lane, which it makes if need be. The caller must add a request.
func (c *Client) laneFor(stream streamID, partition int, now instant) *lane {
	key := keyOfLane(stream, partition)
	l := c.lanes[key]
	if l == nil {
		l = lanePool.Get().(*lane)
		*l = lane{client: c, key: key, partition: partition, window: maxInFlight}
		c.lanes[key] = l
		if len(c.lanes) == 1 {
			c.scheduleReview(c.options.longestReviewInterval(), now)
		}
	}
	return l
}

func (l *lane) add(r *request, now instant) {
	r.lane, l.hasCallbacks = l, l.hasCallbacks || r.done != nil
	if !l.cancellable && r.ctx.Done() != nil {
		l.cancellable = true
		l.client.hastenReview(now)
	}
	l.requests.push(r)
	if r.prev != nil && r.prev.doom != nil && r.prev.stream == r.stream {
		l.doomFrom(r, errOutOfTurn, false)
	}
	if l.unsent == nil {
		l.unsent = r
	}
}

// advance does whatever the lane's state now allows. It ends every change to
// a lane, and the lane must not be used afterwards: it may have been retired.
func (l *lane) advance(now instant) {
	justServed := l.justServed
	l.justServed = false
	if l.hasDoomed {
		l.dropDoomed()
	}
	switch {
	case l.requests.head == nil:
		l.retire()
	case l.partition == unrouted:
	case !l.stalled:
		l.sendUnsent(justServed, now)
	case l.inFlight > 0 || l.resting:
	default:
		l.rest(now)
	}
}

// awaitsNode reports whether the lane depends on replies from conn's node: to its own requests, or to those that hold the window.
func (l *lane) awaitsNode() bool { return l.inFlight > 0 || l.awaitsRoom }

func (l *lane) sendUnsent(justServed bool, now instant) {
	for r := l.unsent; r != nil && (l.inFlight == 0 || l.hasRoomFor(r)); r = l.unsent {
		if r.stopSettling != nil {
			l.unsent = r.next
			continue
		}
		if r.takesTurns && r.turn.FollowsFailedWriteIn(clustermap.PartitionID(l.partition), r.staging.Awaits()) {
			l.doomFrom(r, errOutOfTurn, false)
			l.advance(now)
			return
		}
		if l.shouldPin(r) {
			r.pin(l.client.ids, l.client.clock.estimate(now))
		}
		if r.stream != noStream && r.write && l.reads > 0 || l.awaitsUnread(r) {
			return // a write must not pass a read that may yet fail, or be sent again
		}
		if !justServed && r.needsCheck() {
			l.insertCheck()
			continue
		}
		if l.inFlight == 0 && !l.beginRun(r, now) {
			return
		}
		l.correctDate(r, now)
		if r.doubtful && r.stream != noStream {
			l.conn.announceResend()
		}
		if l.inFlight == 0 {
			l.runStart = l.conn.owed.next()
		} else if r.stream != noStream {
			l.conn.follow(l.runStart, now)
		}
		if r.sentBefore {
			l.client.stats.Resends++
		}
		l.unsent, r.inFlight, r.sentBefore, r.queueError = r.next, true, true, nil
		r.recalledAt, r.sentLate = 0, r.expired || now-r.submitted > l.client.options.Timeout
		l.count(r, 1)
		l.admitted = false
		if r.changesData() && l.pinned > 0 {
			r.passPinned()
		}
		l.conn.send(r, now)
		if r.urgent {
			l.conn.urge(r)
		}
	}
}

func (l *lane) noteProgress(now instant) {
	l.heard, l.probeAt = now, now+l.client.options.QuietAfter
}

// rest waits before the next round. The wait is an eighth of the time that the
// trouble has lasted, so it adds little to a short outage and no load to a long one.
func (l *lane) rest(now instant) {
	const shortest, longest = 2 * time.Millisecond, 100 * time.Millisecond
	if l.rejected || (l.setbacks == 1 || errors.Is(l.lastError, errReplaced)) && l.client.router.primary(l.partition) != l.conn.address {
		l.restart(now)
		return
	}
	wait := min(max((now-l.firstSetback)/8, shortest), longest)
	if l.shed {
		wait = l.backoff()
	}
	l.resting = true
	l.client.after(jitter(wait), l.wake)
}

func (l *lane) wake() { l.restart(now()) }

func (l *lane) restart(now instant) {
	if l.requests.head == nil {
		return // it was retired while it rested
	}
	l.stalled, l.resting, l.unsent = false, false, l.requests.head
	l.rejected, l.shed = false, false
	l.dropOverdue(now)
	l.dropCancelled(now)
	l.advance(now)
}

func (l *lane) retire() {
	c := l.client
	delete(c.lanes, l.key)
	if len(c.lanes) == 0 {
		c.reviewer.Stop()
	}
	if !l.resting { // or else its timer still refers to it
		*l = lane{}
		lanePool.Put(l)
	}
}

// answer handles the reply to a request in flight.
func (l *lane) answer(r *request, reply Reply, err error, now instant) {
	l.land(r)
	l.noteProgress(now)
	verdict := stored
	code, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	if isReply {
		verdict = code.verdict()
	}
	if verdict == stored && r.queueError != nil {
		verdict = rejected // the block never reached its partition
	}
	if r.doubtful && r.taking.Takes && code == Error(command.ErrNoMemoryForRequest) {
		verdict = busy // its reply may be stored, and there was room for it before
	}
	if l.conn.bulk && l.conn.window.bytes > l.bytes && code == Error(command.ErrNoMemoryForRequest) {
		verdict = busy // other callers' requests may hold the room
	}
	if r.isCheck && verdict == rejected {
		verdict = stored // the pop gets an answer of its own
	}
	switch verdict {
	case stored:
		if l.mustRunAgain(r) {
			l.setBack(r, l.lastError, now)
			break
		}
		l.succeed(r, reply, err)
	case misdated:
		l.answerMisdated(r, code, now)
	case rejected:
		l.reject(r, err)
	case shed:
		l.answerShed(r, code, now)
	case moved:
		l.client.stats.Redirects++
		l.client.router.learn(l.partition, code.movedTo(), l.conn.address)
		l.setBack(r, err, now)
	case inDoubt:
		r.doubtful = r.write
		l.setBack(r, err, now)
	case busy:
		if code.Is(ErrUnavailable) {
			l.client.noteOutage(now)
		}
		l.setBack(r, err, now)
	}
	l.advance(now)
}

// mustRunAgain reports whether a read has passed requests of its stream that will be sent again.
func (l *lane) mustRunAgain(r *request) bool {
	return r.stream != noStream && !r.write && (l.stalled && r.prev != nil || r.doom != nil)
}

// reject fails a request that the node has refused for good, as with OOM. The node then refuses what its stream sent
// behind it. That is no reason to rest, but more may be rejected, so the lane starts again with one request at a time.
// But nothing may pass a request whose data is withheld, or a write in doubt, since its caller may send it again.
func (l *lane) reject(r *request, cause error) {
	if r.stream != noStream {
		l.rejected, l.window = l.inFlight > 0, 1
	}
	if r.takesTurns && errors.Is(cause, ErrOutOfMemory) {
		r.turn.NoteFailedWriteIn(clustermap.PartitionID(l.partition), r.staging.Stage())
	}
	if r.doubtful || r.isWithheldBy(cause) {
		l.giveUp(r, cause, errOutOfTurn)
		return
	}
	l.fail(r, cause)
}

func (l *lane) succeed(r *request, reply Reply, err error) {
	if r.guarded && reply.IsNull() {
		reply, err = nil, ErrConflict+" a watched key has changed"
	}
	l.window, l.rejected = min(l.window+1, maxInFlight), l.rejected && l.inFlight > 0
	l.justServed = true
	if r.isCheck { // it is no sign that the pop will be taken
		l.admitted = r.next != nil && l.inFlight == 0
		l.remove(r)
		l.client.finish(r, nil, nil)
		return
	}
	l.client.retries.earn()
	if r.write && r.prev != nil && l.stalled && l.key.isOfStream() {
		l.sparedUntil = l.heard + l.client.options.Timeout // those before it have run, and one more round fetches their replies
	}
	if !l.stalled && l.setbacks > 0 {
		l.setbacks, l.lastError = 0, nil
		l.client.router.learn(l.partition, l.conn.address, l.conn.address)
	}
	if r.stream != noStream && r.isWithheldBy(err) {
		l.doomFrom(r, errOutOfTurn, false)
	}
	l.remove(r)
	l.client.finish(r, reply, err)
}

// setBack stalls the lane after a failed attempt, and keeps the request for the next round if that is safe.
func (l *lane) setBack(r *request, cause error, now instant) {
	if !l.stalled {
		if l.setbacks++; l.setbacks == 1 {
			l.firstSetback = now
		}
	}
	l.stalled, l.lastError = true, cause
	if !r.mayResend() {
		l.giveUp(r, cmp.Or(r.doom, cause), errOutOfTurn)
	}
}

// withdraw stops waiting for the requests in flight, and keeps them for the next round.
func (l *lane) withdraw(cause error, now instant) {
	l.client.noteOutage(now)
	for r := range l.requests.all {
		if r.inFlight {
			l.abandon(r)
			l.setBack(r, cause, now)
		}
	}
	l.advance(now)
}

// abandon stops waiting for an attempt. Unless it can never leave, a write is in doubt from now on.
func (l *lane) abandon(r *request) {
	mayArrive := l.conn.forget(r)
	if mayArrive && r.write {
		r.doubtful = true
		l.conn.cancel(r)
	}
	l.land(r)
}

func (l *lane) land(r *request) {
	r.inFlight = false
	l.count(r, -1)
}

// count adds a request to those in flight, or takes it off.
func (l *lane) count(r *request, change int) {
	l.inFlight += change
	l.bytes += change * r.size()
	if r.bulk {
		l.bulky += change
	}
	if r.holdsWrites() {
		l.reads += change
	}
	if r.pinned {
		l.pinned += change
	}
}

// fail ends one request. Unless the whole lane ends, or the node has merely refused it, use giveUp.
func (l *lane) fail(r *request, cause error) {
	if r.inFlight {
		l.abandon(r)
	}
	l.remove(r)
	l.client.finish(r, nil, r.failure(cause))
}

func (l *lane) failAll(cause error) {
	for r := range l.requests.all {
		l.fail(r, cause)
	}
	l.retire()
}

func (l *lane) remove(r *request) {
	if l.unsent == r {
		l.unsent = r.next
	}
	switch next := r.next; {
	case next == nil || !next.takesTurns || next.doom != nil:
	case r.isCheck:
		next.submitted = max(next.submitted, r.submitted)
	default:
		next.submitted = max(next.submitted, l.heard)
	}
	if r.stopSettling != nil {
		r.stopSettling()
	}
	l.requests.remove(r)
	r.lane = nil
}
