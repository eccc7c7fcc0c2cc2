package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/transport"
)

// The poller serves sockets in the order that they became readable, so everyone waits behind a crowd. A worker
// therefore takes the crowd's sockets out of the poller, and visits a few of them in each turn.

const (
	// A turn's visits to one run queue end at either of these bounds.
	visitsInTurn, callsInTurn = 32, 512
	// refusalsAsCall is about how many refusals cost as much as a call that is started.
	refusalsAsCall = 4
	// visitTick is how often a worker with resting connections looks for those that are due.
	visitTick = 2 * time.Millisecond
	// readsInVisit bounds what one connection can bring in one visit.
	readsInVisit = 8
)

// A pace says when a connection's socket is read.
type pace uint8

const (
	// watched: whenever the poller reports it.
	watched pace = iota
	// queued: as soon as possible after the watched ones, for as long as each visit finds input.
	queued
	// resting: every restTime.
	resting
)

// A place is a connection's part in its worker's run queues.
type place struct {
	pace     pace
	listed   bool // in a run queue, which it leaves or changes only when it is due
	visiting bool // its socket has just been read
	next     *Conn
	since    time.Duration
}

// slowTo has the connection visited from now on, if it can be.
func (c *Conn) slowTo(slower pace) {
	if _, canPoll := c.socket.(transport.Pollable); canPoll && !c.HasLeft() {
		c.place.pace = max(c.place.pace, slower)
		c.worker.enlist(c)
	}
}

// visit takes in what has arrived, and lets the replies leave.
func (c *Conn) visit() {
	for i, more := 0, true; more && i < readsInVisit && c.state < orphaned && !c.heldBack && !c.inputEnded; i++ {
		more = c.socket.(transport.Pollable).Read()
	}
	c.place.visiting = true
	if c.place.pace == queued && c.receivedAt != c.worker.now || c.place.pace == resting && c.hasRested() {
		c.place.pace = watched
	}
	c.touch()
}

// A runQueue holds connections in the order of their visits.
type runQueue struct {
	first, last *Conn
	count       int
}

func (r *runQueue) push(c *Conn) {
	c.place.listed, c.place.since = true, c.worker.now
	if r.first == nil {
		r.first = c
	} else {
		r.last.place.next = c
	}
	r.last = c
	r.count++
}

func (r *runQueue) pop() *Conn {
	c := r.first
	r.first, c.place.next, c.place.listed = c.place.next, nil, false
	r.count--
	if r.first == nil {
		r.last = nil
	}
	return c
}

// wait returns how long the first connection has gone without a visit.
func (r *runQueue) wait(now time.Duration) time.Duration {
	if r.first == nil {
		return 0
	}
	return now - r.first.place.since
}

// runQueues are a worker's connections that the poller does not watch.
type runQueues struct {
	queued, resting runQueue
	// pacedAt is when the next resting connection should be visited, if the visits are to be spread
	// evenly. In clumps they would overfill the queues of partitions, and then leave them empty.
	pacedAt time.Duration
	timer   *time.Timer
	wakesAt time.Duration
}

func (w *worker) enlist(c *Conn) {
	switch {
	case c.place.listed:
	case c.place.pace == queued:
		w.queued.push(c)
	case c.place.pace == resting:
		w.resting.push(c)
	}
}

func (w *worker) restIsOver() bool {
	wait := w.resting.wait(w.now)
	return wait >= restTime || wait >= restTime/2 && w.now >= w.pacedAt
}

// makeVisits makes some of the visits that are due.
func (w *worker) makeVisits() {
	for visits, calls := 0, 0; visits < visitsInTurn && calls < callsInTurn && w.queued.wait(w.now) > 0; visits++ {
		calls += w.visitFirst(&w.queued)
	}
	for visits, calls := 0, 0; visits < visitsInTurn && calls < callsInTurn && w.restIsOver(); visits++ {
		w.pacedAt = min(max(w.pacedAt, w.now-2*visitTick), w.now) + restTime/time.Duration(w.resting.count)
		calls += w.visitFirst(&w.resting)
	}
}

// visitFirst returns the work that a visit has brought, in calls.
func (w *worker) visitFirst(r *runQueue) (calls int) {
	c := r.pop()
	commands, started := c.pipe.Count(), c.pipe.UnderWay()
	if c.place.pace != watched {
		c.visit()
	}
	w.enlist(c)
	return max(c.pipe.UnderWay()-started, int(c.pipe.Count()-commands)/refusalsAsCall)
}

// awaitVisits reports whether a visit is due, and otherwise makes sure of a turn in time for the next.
func (w *worker) awaitVisits() (due bool) {
	if w.queued.count > 0 || w.restIsOver() {
		return true
	}
	if w.resting.count == 0 || w.now < w.wakesAt {
		return false
	}
	w.wakesAt = w.now + visitTick
	if w.timer == nil {
		w.timer = time.AfterFunc(visitTick, w.mailbox.wake)
	} else {
		w.timer.Reset(visitTick)
	}
	return false
}
