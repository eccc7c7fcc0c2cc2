package wait

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cores"
)

// maxSubloops is more than any Loop has, so that joining never waits.
const maxSubloops = 64

// A Subloop is an event loop that runs inline, on a Loop's goroutine, until package cores
// splits it off onto its own. Inline, a request is spared two wake-ups and a change of
// core. Split off, a hot node can use more cores than one.
type Subloop struct {
	poller *Poller
	input  func([]unix.EpollEvent)
	output func() (more bool)

	splitOff chan struct{}
	recalled atomic.Bool

	// These belong to whoever runs the subloop.
	stopped bool
	sender  *sender // set while its outlets may defer their writes
	// These belong to the Loop.
	inline, pending bool
}

// NewSubloop returns a subloop that passes poller's events to input, and calls output after
// those and after each Wake. The two never run at once. Output reports whether it has work left over.
func NewSubloop(poller *Poller, input func([]unix.EpollEvent), output func() (more bool)) *Subloop {
	return &Subloop{poller: poller, input: input, output: output, splitOff: make(chan struct{}, 1)}
}

// Stop ends Run. Only output may call it.
func (s *Subloop) Stop() { s.stopped = true }

// Run returns after Stop. Without a parent the subloop always runs on its own.
func (s *Subloop) Run(parent *Loop) {
	if parent == nil {
		s.runAlone(new(cores.Thread), new(Gate))
		return
	}
	thread := parent.scheduler.NewThread()
	for !s.stopped {
		s.poller.parent.Store(parent.poller)
		parent.joining <- s
		parent.Wake()
		<-s.splitOff
		s.poller.parent.Store(nil)
		s.runAlone(thread, &parent.Input)
	}
}

func (s *Subloop) runAlone(thread *cores.Thread, input *Gate) {
	for busy := true; !s.stopped && !s.recalled.Load(); {
		input.Wait()
		events := s.poller.next(busy, thread.Enter())
		began := time.Now()
		s.input(events)
		s.poller.forgetWake()
		busy = s.output()
		thread.Worked(time.Since(began))
	}
}

// IsInline reports whether the subloop runs on a Loop's goroutine now. Only input and output may call it.
func (s *Subloop) IsInline() bool { return s.poller.parent.Load() != nil }
