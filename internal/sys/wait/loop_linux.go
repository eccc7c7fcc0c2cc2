package wait

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cores"
)

// A Loop is the goroutine that does a node's work: it reads the descriptors that it
// watches, takes a turn, and serves its subloops, over and over.
type Loop struct {
	// Input keeps the subloops from reading while it is closed. Only a turn may open it.
	Input Gate
	// Fixed, if it is set before Run, is asked for the plan in place of package cores.
	Fixed func() cores.Plan

	*runner
	socketThreads []*runner
	// inUse is how many of those should have subloops.
	inUse, subloopCount atomic.Int32
	socketsSpin         atomic.Bool

	watched   sync.Map // of func(), by descriptor
	scheduler *cores.Scheduler
	sender    *sender
	napsLeft  int
}

// NewLoop returns a Loop with up to so many socket threads, which does nothing until Run is called. It lasts as long as the process.
func NewLoop(socketThreads int) (l *Loop, err error) {
	l = &Loop{scheduler: cores.NewScheduler(), sender: newSender(), socketThreads: make([]*runner, socketThreads)}
	l.runner, err = newRunner(l)
	for i := 0; i < socketThreads && err == nil; i++ {
		l.socketThreads[i], err = newRunner(l)
	}
	return l, err
}

// Watch has readable called on the loop whenever fd has input.
func (l *Loop) Watch(fd int32, readable func()) error {
	l.watched.Store(fd, readable)
	return l.poller.Control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN)
}

// Unwatch undoes Watch. It must be called on the loop, before fd is closed.
func (l *Loop) Unwatch(fd int32) {
	_ = l.poller.Control(unix.EPOLL_CTL_DEL, fd, 0) // it is there, so this cannot fail
	l.watched.Delete(fd)
}

// Wake brings on a turn. Any goroutine may call it.
func (l *Loop) Wake() { l.poller.Wake() }

// ExpectClients says that the node is taking over a hot key. It must be called on the loop.
func (l *Loop) ExpectClients() { l.scheduler.ExpectClients() }

// SocketThreads returns how many are in use. Any goroutine may call it.
func (l *Loop) SocketThreads() int { return int(l.inUse.Load()) }

// Spun returns the CPU time that the loop and its socket threads have spent spinning. Any goroutine may call it.
func (l *Loop) Spun() time.Duration {
	spun := l.poller.spun.Load()
	for _, r := range l.socketThreads {
		spun += r.poller.spun.Load()
	}
	return time.Duration(spun)
}

// longSpin outlasts the gaps between a busy node's requests.
const longSpin = 3 * time.Millisecond

// mainSpinTime outlasts a sync or a round, which is what the main thread usually waits for.
func mainSpinTime(plan cores.Plan) time.Duration {
	switch {
	case plan.SocketsSpin:
		return longSpin
	case !plan.Spins:
		return 0
	}
	return time.Millisecond
}

// socketSpinTime is zero unless the plan has them spin, or there are so many socket threads that waking them would burden the main one.
func (l *Loop) socketSpinTime() time.Duration {
	switch {
	case l.socketsSpin.Load():
		return longSpin
	case l.SocketThreads() < 4:
		return 0
	}
	return 50 * time.Microsecond
}

func (l *Loop) runnerOf(s *Subloop) *runner {
	if count := l.SocketThreads(); count > 0 {
		return l.socketThreads[s.number%count]
	}
	return l.runner
}

// Run never returns. Turn reports whether it has work left over.
func (l *Loop) Run(turn func() (more bool)) {
	for i, r := range l.socketThreads {
		go r.runSocketThread(1 + i)
	}
	var plan cores.Plan
	var began time.Time
	for busy := false; ; {
		if !busy && l.napsLeft > 0 {
			l.nap(began)
		}
		events := l.poller.next(busy, mainSpinTime(plan))
		began = time.Now()
		var onSockets time.Duration
		if l.readSubloops(events) {
			onSockets = time.Since(began)
		}
		l.readWatched(events)
		l.poller.forgetWake()
		l.poller.yielder.Yield(began.Add(onSockets))
		l.scheduler.NoteThread(0)
		busy = turn()
		turned := time.Now()
		l.poller.yielder.Yield(turned)
		busy = l.serveInline(plan.Assisted) || busy
		ended := time.Now()
		l.scheduler.WorkedOnSockets(onSockets + ended.Sub(turned))
		plan = l.replan(ended, turned.Sub(began)-onSockets)
	}
}

// napTime is the least time from the start of one pass to the next, unless there is a Wake.
const napTime = time.Millisecond

// nap lets events gather, so that one wake-up serves them all.
func (l *Loop) nap(passBegan time.Time) {
	if l.napsLeft--; l.scheduler.MayNap() {
		tryBlock(func() bool { // a nap keeps a processor, as any blocked waiter does
			l.poller.nap(napTime - time.Since(passBegan))
			return true
		})
	}
}

func (l *Loop) readWatched(events []unix.EpollEvent) {
	for _, event := range events {
		if readable, ok := l.watched.Load(event.Fd); ok {
			readable.(func())()
		}
	}
}

func (l *Loop) serveInline(assisted bool) (busy bool) {
	l.sender.sendAll()
	var through *sender
	if assisted {
		through = l.sender
	}
	busy = l.serveSubloops(through)
	return l.sender.endPass() || busy
}

// replan has the subloops move, if the number of socket threads has changed.
func (l *Loop) replan(now time.Time, worked time.Duration) (plan cores.Plan) {
	if l.Fixed != nil {
		plan = l.Fixed()
	} else {
		plan = l.scheduler.Plan(now, worked)
	}
	if plan.SocketsSpin != l.socketsSpin.Load() { // a store would take the cache line from the socket threads
		l.socketsSpin.Store(plan.SocketsSpin)
	}
	if threads := min(plan.Threads, len(l.socketThreads)); threads != l.SocketThreads() {
		l.inUse.Store(int32(threads))
		l.Wake()
		for _, r := range l.socketThreads {
			r.poller.Wake()
		}
	}
	return plan
}
