package serve

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Requests that have not started wait in one queue for each connection, called a flow, which keeps its order. Flows take
// turns by the time that their requests use, as in fair queueing, so a deep pipeline delays only its own client.

// prepareAhead is how many of a connection's requests load their data at once.
const prepareAhead = 64

// A flow is one connection's held requests to one partition. It is never empty.
type flow struct {
	key      uint64 // see flowKey
	requests fifo.Queue[pending]
	// prepared counts the first requests, whose loads have been started.
	prepared int
	// movedAt is when it began, or last had a request started.
	movedAt time.Duration
	// place orders those that wait for locks, during a review.
	place     int64
	lastStart lastStart
	// awaitsClient says that it was last held up by its own client, which has yet to read earlier replies.
	awaitsClient bool
}

// An obstacle is why a request cannot start.
type obstacle uint8

const (
	none obstacle = iota
	// noTurn holds up the whole partition: it has no primary, runs a long call, or has used its time.
	noTurn
	// noWindow holds up every write.
	noWindow
	// The rest hold up one connection. With noReplyMemory its own replies pile up, and with noMemory everyone's.
	notLoaded
	noMemory
	noReplyMemory
	// noDiskSpace lasts while the space that a write needs has been granted to others, or is being freed.
	noDiskSpace
	// awaitsEarlier lasts until an earlier request of the same connection has ended, which this one must not pass even by
	// being refused.
	awaitsEarlier
	// lockedKey lasts while a block across slots has one of its keys, or an older one waits for it.
	lockedKey
	// noReadIndex lasts until a backup has a state that it may show.
	noReadIndex
	// longWait is for what may take seconds: the load of a big sorted set, the removal of expired fields, the throttle, a lookup
	// of subscribers, or another script's rerun. The partition serves other requests meanwhile.
	longWait
)

// holdsOnlyRun reports whether a connection's other runs may pass a request that waits for this.
func (why obstacle) holdsOnlyRun() bool { return why == lockedKey || why == longWait }

// longWaitIfRoom returns longWait, unless too many flows have been set aside already. Each of those is tried at every
// tick, and so many are an overload.
func (q *heldRequests) longWaitIfRoom() obstacle {
	const mostAside = 1024
	if q.aside.Len() < mostAside {
		return longWait
	}
	return notLoaded
}

// heldRequests has each flow in one of five lists, by what its first request waits for.
type heldRequests struct {
	flows                                  map[uint64]*flow
	ready, writers, blocked, locked, aside fifo.Queue[*flow]
	count                                  int
	// movedAt is when a held request was last started.
	movedAt time.Duration
	// reviewedAt is when a long line of pops was last looked at.
	reviewedAt time.Duration
	// awaitingClients counts the requests in flows that await their own clients.
	awaitingClients int
}

func (q *heldRequests) Len() int { return q.count }

// load counts the held requests that wait for the node. Those of slow readers don't, and no refusal of other clients
// would shorten their wait.
func (q *heldRequests) load() int { return q.count - q.awaitingClients }

// noteObstacle is told what holds up a flow's first request. Memory that is short for everyone is not its client's doing.
func (q *heldRequests) noteObstacle(f *flow, why obstacle) {
	if f.awaitsClient {
		q.awaitingClients -= f.requests.Len()
	}
	allowance := f.requests.Front().Allowance
	f.awaitsClient = why == noReplyMemory && (allowance.Congested.Load() || !allowance.Budget.Strained())
	if f.awaitsClient {
		q.awaitingClients += f.requests.Len()
	}
}

func (q *heldRequests) lists() [5]*fifo.Queue[*flow] {
	return [...]*fifo.Queue[*flow]{&q.writers, &q.ready, &q.blocked, &q.locked, &q.aside}
}

func (q *heldRequests) listFor(why obstacle) *fifo.Queue[*flow] {
	switch why {
	case noWindow:
		return &q.writers
	case notLoaded, noMemory, noReplyMemory, noDiskSpace, awaitsEarlier, noReadIndex:
		return &q.blocked
	case lockedKey:
		return &q.locked
	case longWait:
		return &q.aside
	default:
		return &q.ready
	}
}

func (q *heldRequests) all(yield func(*flow) bool) {
	for _, list := range q.lists() {
		for _, f := range list.Items() {
			if !yield(f) {
				return
			}
		}
	}
}

// queued is like all, without the flows that wait for a lock or their own client, or have been set aside. Their waits
// are no sign of overload.
func (q *heldRequests) queued(yield func(*flow) bool) {
	left := len(q.flows) - q.locked.Len() - q.aside.Len()
	for f := range q.all {
		if left--; left < 0 || !f.awaitsClient && !yield(f) {
			return
		}
	}
}

// unqueued yields the other flows, but for those in a line of pops.
func (q *heldRequests) unqueued(yield func(*flow) bool) {
	for _, f := range slices.Concat(q.locked.Items(), q.aside.Items()) {
		if f.requests.Front().PopName == nil && !yield(f) {
			return
		}
	}
}

// hold puts a request behind its connection's others. The obstacle matters only if there are none.
func (a *admission) hold(p pending, why obstacle) {
	r := a.replica
	h, q, key := r.host, &a.held, flowKey(p.Request, why)
	r.traceHeld(p.Request, why)
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[uint64]*flow{}
		}
		f = h.newFlow()
		f.key, f.movedAt, f.lastStart, f.awaitsClient = key, p.arrived, lastStart{}, false
		q.flows[key] = f
		q.listFor(why).Push(f)
	} else if f.prepared == f.requests.Len() && f.prepared < prepareAhead {
		a.retry() // so that this one's data is loaded beside that of the others
	}
	if p.heldAt = (clustermap.Position{}); r.lead != nil {
		p.heldAt = clustermap.Position{Epoch: r.Epoch(), Seq: r.End().Seq}
	}
	f.requests.Push(p)
	a.countHeld(f, 1)
	if f.requests.Len() == 1 {
		q.noteObstacle(f, why)
	}
	r.Watch()
}

// countHeld is told by how many requests a flow has grown.
func (a *admission) countHeld(f *flow, change int) {
	a.held.count += change
	a.replica.host.held += change
	if f.awaitsClient {
		a.held.awaitingClients += change
	}
}

// popHeld removes a flow's first request. The caller must then drop the flow or put it back in a list.
func (a *admission) popHeld(f *flow) pending {
	a.countHeld(f, -1)
	f.prepared = max(f.prepared-1, 0)
	return f.requests.Pop()
}

// maxSpareFlows is about the number of connections that a crowded partition has, and maxSpareRoom the requests
// that they have room for. A few dozen edges fill as much, and growing their queues in each peak would cost the core 2%.
const maxSpareFlows, maxSpareRoom = 4096, 1 << 16

func (h *Host) newFlow() *flow {
	if h.spareFlows.Len() == 0 {
		return new(flow)
	}
	f := h.spareFlows.Pop()
	h.spareRoom -= f.requests.Cap()
	return f
}

func (a *admission) dropFlow(f *flow) {
	delete(a.held.flows, f.key)
	if len(a.held.flows) == 0 {
		a.held.flows = nil
	}
	if h := a.replica.host; h.spareFlows.Len() < maxSpareFlows && h.spareRoom+f.requests.Cap() <= maxSpareRoom {
		h.spareFlows.Push(f)
		h.spareRoom += f.requests.Cap()
	}
}

// takeHeld removes all held requests, and returns them in order of arrival.
func (a *admission) takeHeld() (held []pending) {
	for f := range a.held.all {
		held = append(held, f.requests.Items()...)
	}
	a.replica.host.held -= len(held)
	a.held = heldRequests{}
	slices.SortFunc(held, byTicket)
	return held
}

func byTicket(a, b pending) int { return cmp.Compare(a.ticket, b.ticket) }

// dispatchHeld gives the flows turns, until none can go on.
func (a *admission) dispatchHeld() {
	r := a.replica
	q := &a.held
	retryBlocked := a.retryHeld
	a.retryHeld = false
	defer r.shedder.updateFull()
	if r.shedder.moreStale {
		r.shedder.shedSome()
	}
	if !r.BetterElsewhere() && !r.Serving() {
		return
	}
	for retryBlocked && q.aside.Len() > 0 {
		q.ready.Push(q.aside.Pop())
	}
	for retryBlocked && q.blocked.Len() > 0 {
		q.ready.Push(q.blocked.Pop())
	}
	if retryBlocked && a.gate != nil && !a.putsOffReview() || q.locked.Len() > 0 && !r.Serving() {
		a.reviewLocked()
	}
	for previewed := 0; ; previewed-- {
		list := &q.ready
		if q.writers.Len() > 0 && (!r.Serving() || r.window.isOpen()) {
			list = &q.writers
		}
		if previewed == 0 && r.running == nil && r.share.hasTime() {
			previewed = a.previewHeld(list)
		}
		if list.Len() == 0 || !a.giveTurn(list) {
			return
		}
	}
}

// giveTurn starts about a Slice of work from the first flow of a list. It reports whether another turn may follow.
func (a *admission) giveTurn(list *fifo.Queue[*flow]) (more bool) {
	r := a.replica
	h, f, why := r.host, *list.Front(), none
	began, logged, started := r.share.used(), r.inflight.writes.Len(), false
	for f.requests.Len() > 0 && why == none && r.share.used()-began+time.Duration(r.inflight.writes.Len()-logged)*r.window.entryCost < h.tuning.Slice {
		f.prefetchBehind()
		p := *f.requests.Front()
		waited := h.waited(&p)
		p.arrived = max(p.arrived, f.movedAt) // its client has been hearing of earlier requests until then
		if p.IsOutOfTurn() {
			h.refuseOutOfTurn(p.Request, true)
		} else {
			why = a.dispatch(p)
			r.traceHeld(p.Request, why)
		}
		if why == none {
			a.popHeld(f)
			a.noteStartIn(f, p.ticket)
			f.movedAt, a.held.movedAt, started = h.now, h.now, true
			r.shedder.noteMove(waited)
		} else if why.holdsOnlyRun() && flowKey(p.Request, why) != f.key {
			a.hold(a.popHeld(f), why)
			why = none
		}
	}
	if why == noTurn && !started {
		return false // it keeps its place
	}
	list.Pop()
	if f.requests.Len() == 0 {
		a.dropFlow(f)
		return true
	}
	a.held.noteObstacle(f, why)
	switch why {
	case notLoaded:
		a.prepareAhead(f)
	case longWait:
		if f.requests.Front().Lookup.IsOpen() {
			a.prepareAhead(f)
		}
	case noReplyMemory:
		f.movedAt = h.now // its own client keeps it waiting
	default:
	}
	a.held.listFor(why).Push(f)
	return true
}

// prepareAhead starts the loads of the requests behind one that waits for the disk.
func (a *admission) prepareAhead(f *flow) {
	r := a.replica
	requests := f.requests.Items()
	if end := min(len(requests), prepareAhead); requests[0].Lookup != nil {
		a.lookUpAhead(requests[min(f.prepared, end):end])
	}
	for f.prepared = max(f.prepared, 1); f.prepared < min(len(requests), prepareAhead); f.prepared++ {
		if !r.host.Machine.LoadAhead(call.Upcoming{Partition: r.id, Payload: requests[f.prepared].Payload}) {
			return
		}
	}
}

// endHeld ends the first requests of each flow, for as long as they are due or follow one that was refused.
func (a *admission) endHeld(due func(f *flow, isQueued bool) bool, end func(*call.Request)) {
	for _, list := range a.held.lists() {
		isQueued := list != &a.held.locked && list != &a.held.aside
		for range list.Len() {
			f := list.Pop()
			a.endFirstOf(f, func(f *flow) bool { return due(f, isQueued) }, end)
			if f.requests.Len() > 0 {
				list.Push(f)
			} else {
				a.dropFlow(f)
			}
		}
	}
}

func (a *admission) endFirstOf(f *flow, due func(*flow) bool, end func(*call.Request)) {
	r := a.replica
	for f.requests.Len() > 0 {
		switch first := f.requests.Front(); {
		case due(f):
			end(a.popHeld(f).Request)
		case first.Abandoned.Load() && !r.isBeingPromised(first):
			r.host.finish(a.popHeld(f).Request, call.Unavailable)
		case first.IsOutOfTurn():
			r.host.refuseOutOfTurn(a.popHeld(f).Request, true)
		default:
			return
		}
	}
}

// holdAgain holds requests that had started, ahead of those that arrived later.
func (a *admission) holdAgain(started []pending) {
	all := slices.Concat(started, a.takeHeld())
	slices.SortFunc(all, byTicket)
	for _, p := range all {
		p.DiscardReply()
		a.takeBack(&p)
		a.hold(p, noTurn)
	}
	a.forgetStocks()
	a.retryHeld = true
}

// holdFirst holds a request ahead of all the others.
func (a *admission) holdFirst(p pending) {
	later := a.takeHeld()
	a.hold(p, noTurn)
	for _, other := range later {
		a.hold(other, noTurn)
	}
}

// wakeHeld has the next step try the blocked flows again.
func (a *admission) wakeHeld() {
	a.retryHeld = true
	a.replica.Touch()
}

// flowKey names the flow in which a request is held, which is usually its connection's. But a connection of Tallow's own
// client carries many callers' requests, perhaps for the hot board too. So a run that waits for a lock or in a longWait
// gets a flow to itself.
func flowKey(request *call.Request, why obstacle) uint64 {
	const ofRun = 1 << 62
	if !why.holdsOnlyRun() || !request.InRuns {
		return request.Conn
	}
	return ofRun | (request.Conn<<32 + request.Since)
}

// followsHeldRun reports whether an earlier request of the same run waits in a flow of its own.
func (a *admission) followsHeldRun(p *pending) bool {
	if a.held.Len() == 0 || !p.InRuns {
		return false
	}
	run := a.held.flows[flowKey(p.Request, lockedKey)]
	return run != nil && run.requests.Front().ticket < p.ticket
}
