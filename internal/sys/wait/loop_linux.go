package wait

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cores"
)

// A Loop is the goroutine that does a node's work: it reads the descriptors that it
// watches, takes a turn, and serves its subloops, over and over.
type Loop struct {
	// Input keeps the subloops from reading while it is closed. Only a turn may open it.
	Input Gate
	// Mode says how the subloops should run. It asks package cores, unless it is replaced before Run.
	Mode func() cores.Mode

	poller    *Poller
	watched   sync.Map // of func(), by descriptor
	scheduler *cores.Scheduler
	sender    *sender
	joining   chan *Subloop
	subloops  []*Subloop
}

// NewLoop returns a Loop that does nothing until Run is called. It lasts as long as the process.
func NewLoop() (*Loop, error) {
	poller, err := NewPoller()
	scheduler := cores.NewScheduler()
	return &Loop{
		Mode: scheduler.Mode, poller: poller, scheduler: scheduler, sender: newSender(),
		joining: make(chan *Subloop, maxSubloops),
	}, err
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

// Spun returns the CPU time that the loop and its subloops have spent spinning. Any goroutine may call it.
func (l *Loop) Spun() time.Duration { return l.scheduler.Spun() }

// Accompany lets one other goroutine share the loop's cores. See [cores.Scheduler.Accompany].
func (l *Loop) Accompany() { l.scheduler.Accompany() }

// Run never returns. Turn reports whether it has work left over.
func (l *Loop) Run(turn func() (more bool)) {
	thread := l.scheduler.Main
	for busy := false; ; {
		events := l.poller.next(busy, thread.Enter())
		began := time.Now()
		for _, event := range events {
			if readable, ok := l.watched.Load(event.Fd); ok {
				readable.(func())()
			}
		}
		l.poller.forgetWake()
		l.regainCore()
		busy = turn()
		l.regainCore()
		busy = l.serveSubloops() || busy
		thread.Worked(time.Since(began))
		l.scheduler.Poll(began)
	}
}

// regainCore is for between the parts of a long pass. The runtime would otherwise preempt the
// loop, and after that or a wait for a lock it may be on a thread that has no core of its own.
func (l *Loop) regainCore() {
	l.poller.yielder.Yield(time.Now())
	l.scheduler.Main.Enter()
}

// serveSubloops has the inline ones send their output, and moves any that should run elsewhere.
func (l *Loop) serveSubloops() (busy bool) {
	for len(l.joining) > 0 {
		l.join(<-l.joining)
	}
	l.sender.sendAll()
	mode := l.Mode()
	split := mode == cores.Split
	for _, s := range l.subloops {
		if !s.inline {
			if !split && !s.recalled.Swap(true) {
				s.poller.Wake()
			}
			continue
		}
		if s.poller.forgetWake() || s.pending {
			s.pending = l.runOutput(s, mode)
		}
		busy = busy || s.pending
		if s.stopped || split {
			l.Unwatch(int32(s.poller.set))
			l.splitOff(s)
		}
	}
	return l.sender.endPass() || busy
}

func (l *Loop) runOutput(s *Subloop, mode cores.Mode) (more bool) {
	if mode == cores.Assisted {
		s.sender = l.sender
	}
	more = s.output()
	s.sender = nil
	return more
}

func (l *Loop) join(s *Subloop) {
	if !slices.Contains(l.subloops, s) {
		l.subloops = append(l.subloops, s)
	}
	s.inline, s.pending = true, true
	err := l.Watch(int32(s.poller.set), func() {
		if l.Input.IsOpen() {
			s.input(s.poller.poll())
			s.pending = true
		}
	})
	if err != nil {
		l.splitOff(s)
	}
}

func (l *Loop) splitOff(s *Subloop) {
	s.inline = false
	s.recalled.Store(false)
	s.splitOff <- struct{}{}
}

// IsSplit reports whether the subloops have threads of their own.
func (l *Loop) IsSplit() bool { return l.Mode() == cores.Split }
