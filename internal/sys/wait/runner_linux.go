package wait

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// longestRound keeps many overloaded subloops from holding up their Loop's turns, and so its heartbeats.
const longestRound = 2 * time.Millisecond

// A runner is a goroutine's part in serving a Loop's subloops. Their epoll sets are nested in its own.
type runner struct {
	loop     *Loop
	poller   *Poller
	joining  chan *Subloop
	subloops []*Subloop
	// These are indexes of subloops.
	lastRead, lastServed int
}

func newRunner(loop *Loop) (*runner, error) {
	poller, err := NewPoller()
	return &runner{loop: loop, poller: poller, joining: make(chan *Subloop, MaxSubloops)}, err
}

// runSocketThread lasts as long as the process, and sleeps while it has no subloop.
func (r *runner) runSocketThread(number int) {
	for busy := false; ; {
		r.loop.Input.Wait()
		events := r.poller.next(busy, r.loop.socketSpinTime())
		r.loop.scheduler.NoteThread(number)
		began := time.Now()
		r.readSubloops(events)
		r.poller.forgetWake()
		busy = r.serveSubloops(nil)
		r.loop.scheduler.WorkedOnSockets(time.Since(began))
	}
}

// takeTurns visits the subloops from a cursor on, until those that have had work have taken longestRound.
func (r *runner) takeTurns(cursor *int, visit func(*Subloop) (worked bool)) (worked, unfinished bool) {
	began := time.Now()
	for left := len(r.subloops); left > 0; left-- {
		*cursor = (*cursor + 1) % len(r.subloops)
		if !visit(r.subloops[*cursor]) {
			continue
		}
		if worked = true; time.Since(began) >= longestRound {
			return true, left > 1
		}
	}
	return worked, false
}

// readSubloops reports whether any had an event.
func (r *runner) readSubloops(events []unix.EpollEvent) (read bool) {
	read, _ = r.takeTurns(&r.lastRead, func(s *Subloop) bool {
		isReady := slices.ContainsFunc(events, func(event unix.EpollEvent) bool { return event.Fd == int32(s.poller.set) })
		if !isReady || !r.loop.Input.IsOpen() {
			return false
		}
		s.input(s.poller.poll())
		s.pending = true
		return true
	})
	return read
}

// serveSubloops has them send their output, through a sender if one is given, and passes on any that should run elsewhere.
func (r *runner) serveSubloops(through *sender) (busy bool) {
	for len(r.joining) > 0 {
		s := <-r.joining
		s.poller.parent.Store(r.poller)
		s.runner, s.pending, r.subloops = r, true, append(r.subloops, s)
	}
	_, unfinished := r.takeTurns(&r.lastServed, func(s *Subloop) bool {
		if !s.poller.forgetWake() && !s.pending {
			return false
		}
		s.sender = through
		s.pending = s.output()
		s.sender, busy = nil, busy || s.pending
		return true
	})
	r.subloops = slices.DeleteFunc(r.subloops, r.passOn)
	return busy || unfinished
}

// passOn lets go of a subloop that has stopped, or that belongs to another runner now. If that one cannot take it, it stays.
func (r *runner) passOn(s *Subloop) (gone bool) {
	if s.stopped {
		r.unwatch(s)
		close(s.ended)
		return true
	}
	next := r.loop.runnerOf(s)
	if next == r || next.watch(s) != nil {
		return false
	}
	r.unwatch(s)
	next.take(s)
	return true
}

// watch precedes take. Any goroutine may call either.
func (r *runner) watch(s *Subloop) error {
	return r.poller.Control(unix.EPOLL_CTL_ADD, int32(s.poller.set), unix.EPOLLIN)
}

func (r *runner) take(s *Subloop) {
	r.joining <- s
	r.poller.Wake()
}

func (r *runner) unwatch(s *Subloop) {
	_ = r.poller.Control(unix.EPOLL_CTL_DEL, int32(s.poller.set), 0) // it is there, so this cannot fail
}
