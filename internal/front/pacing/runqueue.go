// Package pacing decides how often an event loop reads each of its sockets when it can't keep up with them all.
//
// The poller serves sockets in the order that they became readable, so everyone waits behind a crowd. A [Pacer] therefore
// takes the crowd's sockets out of the poller, and visits a few of them in each turn. A connection has one of three paces:
//
//	watched  it is read whenever the poller reports it, as nearly all are nearly always
//	queued   it sends to the one hot slot of a crowded loop, and is read after the watched ones
//	resting  it keeps being refused for overload, and is read a few times a second
//
// Resting pays because each exchange costs two system calls, even for a refusal, and a stock client then sends the request
// again at once. The requests of a resting connection come and go in batches.
//
// The Pacer also times how long sockets wait, and says when the loop is so late that it should refuse requests (strain.go).
// journal/overload.md has the measurements.
package pacing

import (
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/front/transport"
)

const (
	// A turn's visits to one run queue end at either of these bounds.
	visitsInTurn, callsInTurn = 32, 512
	// refusalsAsCall is about how many refusals cost as much as a call that is started.
	refusalsAsCall = 4
	// visitTick is how often a worker with resting connections looks for those that are due.
	visitTick = 2 * time.Millisecond
	// readsInVisit bounds what one connection can bring in one visit.
	readsInVisit = 8

	// restTime is the time between two visits, if the worker keeps up.
	restTime = 125 * time.Millisecond
	// refusalMemory is how soon a second refusal must follow the first to start a rest, and how long one prolongs it.
	refusalMemory = 300 * time.Millisecond
	// A shared connection serves many callers, and its client backs off by itself. It rests only if its worker is
	// crowded, and if over sampleTime it has had less than a request in each lightGap. A gateway's has more.
	sampleTime, lightGap = 50 * time.Millisecond, 500 * time.Microsecond
)

// A pace says when a connection's socket is read.
type pace uint8

const (
	watched pace = iota
	queued
	resting
)

// A Reader is a connection that can be visited.
type Reader interface {
	// Visit reads its socket up to so many times, and has it advance. It returns how many more calls are under way, and how many commands came.
	Visit(mostReads int) (started, commands int)
}

// A Place is a connection's part in its worker's Pacer.
type Place struct {
	pacer  *Pacer
	reader Reader // nil if it can't be visited
	pace   pace

	listed bool // in a run queue, which it leaves or changes only when it is due
	next   *Place
	since  time.Duration

	visiting  bool // its socket has just been read
	unlucky   bool // its latest input is to be refused, if the worker is late
	inputAt   time.Duration
	unreadFor time.Duration // at most, before that
	// Its latest refusals for overload lasted from firstRefusedAt to refusedAt, and began after so many commands.
	firstRefusedAt, refusedAt time.Duration
	commandsBefore            uint64
}

// Init readies a zero Place.
func (p *Place) Init(pacer *Pacer, reader Reader, canBeVisited bool) {
	if p.pacer = pacer; canBeVisited {
		p.reader = reader
	}
}

// IsWatched reports whether the poller should watch the socket.
func (p *Place) IsWatched() bool { return p.pace == watched }

// Watch has it do so for good.
func (p *Place) Watch() { p.pace, p.reader = watched, nil }

// AwaitsVisit reports whether the connection rests, and is not being visited.
func (p *Place) AwaitsVisit() bool { return p.pace == resting && !p.visiting }

// EndVisit is called once the connection has advanced.
func (p *Place) EndVisit() { p.visiting = false }

// NoteInput is told of each read that brings some.
func (p *Place) NoteInput() {
	p.inputAt, p.unlucky, p.unreadFor = *p.pacer.now, p.pacer.strain.draw(), p.pacer.sockets.Wait
	if p.pace != watched {
		p.unreadFor = p.inputAt - p.since
	}
}

// SocketWait estimates how long the latest input had waited to be read.
func (p *Place) SocketWait() time.Duration { return p.unreadFor }

// UnreadSince returns how old the socket's input can be, given a time since which the poller has looked at all that it watches.
func (p *Place) UnreadSince(polledAt time.Duration) time.Duration {
	if p.pace != watched {
		return min(polledAt, p.since)
	}
	return polledAt - p.pacer.sockets.Wait
}

// NoteRefusal is told of each refusal for overload, and how many commands the connection has had. It may start a rest.
func (p *Place) NoteRefusal(commands uint64, isShared bool) {
	w, now := p.pacer, *p.pacer.now
	if p.refusedAt == 0 || now-p.refusedAt >= refusalMemory+w.waiting().Wait {
		p.firstRefusedAt, p.commandsBefore = now, commands
	}
	p.refusedAt = now
	lasted := now - p.firstRefusedAt
	rests := lasted > 0 || p.pace == queued || w.strain.isLate()
	if isShared {
		isLight := lasted >= sampleTime && time.Duration(commands-p.commandsBefore)*lightGap < lasted
		rests = isLight && (w.isCrowded() || w.CrowdRests())
	}
	if rests {
		p.slowTo(resting)
	}
}

// slowTo has the connection visited from now on, if it can be.
func (p *Place) slowTo(slower pace) {
	if p.reader != nil {
		p.pace = max(p.pace, slower)
		p.pacer.enlist(p)
	}
}

// visit returns the work that it has brought, in calls.
func (p *Place) visit() (calls int) {
	started, commands := p.reader.Visit(readsInVisit)
	now := *p.pacer.now
	hasRested := now-p.refusedAt >= refusalMemory && !p.pacer.strain.isLate()
	if p.visiting = true; p.pace == queued && p.inputAt != now || p.pace == resting && hasRested {
		p.pace = watched
	}
	return max(started, commands/refusalsAsCall)
}

// A runQueue holds connections in the order of their visits.
type runQueue struct {
	first, last *Place
	count       int
}

func (r *runQueue) push(p *Place) {
	p.listed, p.since = true, *p.pacer.now
	if r.first == nil {
		r.first = p
	} else {
		r.last.next = p
	}
	r.last = p
	r.count++
}

func (r *runQueue) pop() *Place {
	p := r.first
	r.first, p.next, p.listed = p.next, nil, false
	r.count--
	if r.first == nil {
		r.last = nil
	}
	return p
}

// wait returns how long the first connection has gone without a visit.
func (r *runQueue) wait(now time.Duration) time.Duration {
	if r.first == nil {
		return 0
	}
	return now - r.first.since
}

// A Pacer has those of a worker's connections that the poller does not watch.
type Pacer struct {
	now     *time.Duration
	wake    func()
	sockets transport.Queue // as of late, if the transport knows
	strain  strain

	queued, resting runQueue
	// pacedAt is when the next resting connection should be visited, if the visits are to be spread
	// evenly. In clumps they would overfill the queues of partitions, and then leave them empty.
	pacedAt time.Duration
	timer   *time.Timer
	wakesAt time.Duration
}

// Init readies a zero Pacer, given its worker's clock and a function that causes a turn.
// SplitBy, if above one, is how many times smaller its crowds are than if its server had two workers.
func (w *Pacer) Init(now *time.Duration, splitBy int, wake func()) {
	w.now, w.wake, w.strain.splitBy, w.strain.gauge.Wait = now, wake, splitBy, overload.UsualWait
}

// NoteQueue is told how far behind its sockets the worker is.
func (w *Pacer) NoteQueue(sockets transport.Queue) { w.sockets = sockets }

func (w *Pacer) enlist(p *Place) {
	switch {
	case p.listed:
	case p.pace == queued:
		w.queued.push(p)
	case p.pace == resting:
		w.resting.push(p)
	}
}

func (w *Pacer) restIsOver() bool {
	wait := w.resting.wait(*w.now)
	return wait >= restTime || wait >= restTime/2 && *w.now >= w.pacedAt
}

// Turn judges the worker's strain, and makes some of the visits that are due.
func (w *Pacer) Turn() {
	now := *w.now
	w.strain.judge(now, w.waiting(), &w.resting)
	for visits, calls := 0, 0; visits < visitsInTurn && calls < callsInTurn && w.queued.wait(now) > 0; visits++ {
		calls += w.visitFirst(&w.queued)
	}
	for visits, calls := 0, 0; visits < visitsInTurn && calls < callsInTurn && w.restIsOver(); visits++ {
		w.pacedAt = min(max(w.pacedAt, now-2*visitTick), now) + restTime/time.Duration(w.resting.count)
		calls += w.visitFirst(&w.resting)
	}
}

func (w *Pacer) visitFirst(r *runQueue) (calls int) {
	p := r.pop()
	if p.pace != watched {
		calls = p.visit()
	}
	w.enlist(p)
	return calls
}

// AwaitVisits reports whether a visit is due, and otherwise makes sure of a turn in time for the next.
func (w *Pacer) AwaitVisits() (due bool) {
	if w.queued.count > 0 || w.restIsOver() {
		return true
	}
	if w.resting.count == 0 || *w.now < w.wakesAt {
		return false
	}
	w.wakesAt = *w.now + visitTick
	if w.timer == nil {
		w.timer = time.AfterFunc(visitTick, w.wake)
	} else {
		w.timer.Reset(visitTick)
	}
	return false
}
