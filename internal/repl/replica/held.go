package replica

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// Requests that have not started wait in one queue for each connection, which keeps its order. The queues
// take turns by time, so a deep pipeline delays only its own client.

// prepareAhead is how many of a connection's requests load their data at once.
const prepareAhead = 64

// A flow is one connection's held requests to one partition. It is never empty.
type flow struct {
	conn     uint64
	requests queue[pending]
	// prepared counts the first requests, whose loads have been started.
	prepared int
	// movedAt is when it began, or last had a request started.
	movedAt time.Duration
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
	// awaitsEarlier keeps a redirect from passing requests that a former primary had started, and a chained request one that it follows.
	awaitsEarlier
)

// heldRequests has each flow in one of three lists, by what its first request waits for.
type heldRequests struct {
	flows                   map[uint64]*flow
	ready, writers, blocked queue[*flow]
	count                   int
}

func (q *heldRequests) len() int { return q.count }

func (q *heldRequests) lists() [3]*queue[*flow] {
	return [...]*queue[*flow]{&q.writers, &q.ready, &q.blocked}
}

func (q *heldRequests) listFor(why obstacle) *queue[*flow] {
	switch why {
	case noWindow:
		return &q.writers
	case notLoaded, noMemory, noReplyMemory, noDiskSpace, awaitsEarlier:
		return &q.blocked
	default:
		return &q.ready
	}
}

func (q *heldRequests) all(yield func(*flow) bool) {
	for _, list := range q.lists() {
		for _, f := range list.items() {
			if !yield(f) {
				return
			}
		}
	}
}

// hold puts a request behind its connection's others. The obstacle matters only if there are none.
func (r *replica) hold(p pending, why obstacle) {
	h, q := r.host, &r.held
	f := q.flows[p.Conn]
	if f == nil {
		if q.flows == nil {
			q.flows = map[uint64]*flow{}
		}
		f = h.newFlow()
		f.conn, f.movedAt = p.Conn, p.arrived
		q.flows[p.Conn] = f
		q.listFor(why).push(f)
	} else if f.prepared == f.requests.len() && f.prepared < prepareAhead {
		r.retry() // so that this one's data is loaded beside that of the others
	}
	f.requests.push(p)
	q.count++
	h.held++
	r.watch()
}

// popHeld removes a flow's first request. The caller must then drop the flow or put it back in a list.
func (r *replica) popHeld(f *flow) pending {
	r.held.count--
	r.host.held--
	f.prepared = max(f.prepared-1, 0)
	return f.requests.pop()
}

// maxSpareFlows is about the number of connections that a crowded partition has.
const maxSpareFlows = 4096

func (h *Host) newFlow() *flow {
	if h.spareFlows.len() == 0 {
		return new(flow)
	}
	return h.spareFlows.pop()
}

func (r *replica) dropFlow(f *flow) {
	delete(r.held.flows, f.conn)
	if len(r.held.flows) == 0 {
		r.held.flows = nil
	}
	if spare := &r.host.spareFlows; spare.len() < maxSpareFlows && cap(f.requests.buf) <= idleCapacity/4 {
		spare.push(f)
	}
}

// takeHeld removes all held requests, and returns them in order of arrival.
func (r *replica) takeHeld() (held []pending) {
	for f := range r.held.all {
		held = append(held, f.requests.items()...)
	}
	r.host.held -= len(held)
	r.held = heldRequests{}
	slices.SortFunc(held, byTicket)
	return held
}

func byTicket(a, b pending) int { return cmp.Compare(a.ticket, b.ticket) }

// dispatchHeld gives the flows turns, until none can go on.
func (r *replica) dispatchHeld() {
	q := &r.held
	retryBlocked := r.retryHeld
	r.retryHeld = false
	defer r.updateFull()
	if r.moreStale {
		r.shedSome()
	}
	if !r.redirects() && !r.serving() {
		return
	}
	for retryBlocked && q.blocked.len() > 0 {
		q.ready.push(q.blocked.pop())
	}
	for previewed := 0; ; previewed-- {
		list := &q.ready
		if q.writers.len() > 0 && (!r.serving() || r.hasWindow()) {
			list = &q.writers
		}
		if previewed == 0 && r.running == nil && r.hasTime() {
			previewed = r.previewHeld(list)
		}
		if list.len() == 0 || !r.giveTurn(list) {
			return
		}
	}
}

// giveTurn starts about a Slice of work from the first flow of a list. It reports whether another turn may follow.
func (r *replica) giveTurn(list *queue[*flow]) (more bool) {
	h, f, why := r.host, *list.front(), none
	began, logged, started := r.used(), r.writes.len(), false
	for f.requests.len() > 0 && why == none && r.used()-began+time.Duration(r.writes.len()-logged)*r.entryCost < h.tuning.Slice {
		p := *f.requests.front()
		waited := h.waited(&p)
		p.arrived = max(p.arrived, f.movedAt) // its client has been hearing of earlier requests until then
		if p.IsOutOfTurn() {
			h.refuseOutOfTurn(p.Request, true)
		} else {
			why = r.dispatch(p)
		}
		if why == none {
			r.popHeld(f)
			f.movedAt, started = h.now, true
			r.noteMove(waited)
		}
	}
	if why == noTurn && !started {
		return false // it keeps its place
	}
	list.pop()
	if f.requests.len() == 0 {
		r.dropFlow(f)
		return true
	}
	switch why {
	case notLoaded:
		r.prepareAhead(f)
	case noReplyMemory:
		f.movedAt = h.now // its own client keeps it waiting
	default:
	}
	r.held.listFor(why).push(f)
	return true
}

// prepareAhead starts the loads of the requests behind one that waits for the disk.
func (r *replica) prepareAhead(f *flow) {
	requests := f.requests.items()
	for f.prepared = max(f.prepared, 1); f.prepared < min(len(requests), prepareAhead); f.prepared++ {
		if !r.host.Machine.LoadAhead(call.Upcoming{Partition: r.id, Payload: requests[f.prepared].Payload}) {
			return
		}
	}
}

// endHeld ends the first requests of each flow, for as long as they are due or follow one that was refused.
func (r *replica) endHeld(due func(*flow) bool, end func(*call.Request)) {
	for _, list := range r.held.lists() {
		for range list.len() {
			f := list.pop()
			r.endFirstOf(f, due, end)
			if f.requests.len() > 0 {
				list.push(f)
			} else {
				r.dropFlow(f)
			}
		}
	}
}

func (r *replica) endFirstOf(f *flow, due func(*flow) bool, end func(*call.Request)) {
	for f.requests.len() > 0 {
		switch first := f.requests.front(); {
		case due(f):
			end(r.popHeld(f).Request)
		case first.Abandoned.Load():
			r.host.finish(r.popHeld(f).Request, call.Unavailable)
		case first.IsOutOfTurn():
			r.host.refuseOutOfTurn(r.popHeld(f).Request, true)
		default:
			return
		}
	}
}
