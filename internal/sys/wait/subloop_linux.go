package wait

import "golang.org/x/sys/unix"

// A Subloop is an event loop that runs inline, on a Loop's goroutine, until package cores moves it to a socket
// thread. Inline, a request is spared two wake-ups and a change of core. Split off, a hot node can use more cores than one.
type Subloop struct {
	poller *Poller
	input  func([]unix.EpollEvent)
	output func() (more bool)
	number int // among its Loop's
	ended  chan struct{}

	// These belong to whoever runs the subloop.
	runner           *runner // nil without a Loop
	sender           *sender // set while its outlets may defer their writes
	stopped, pending bool
}

// NewSubloop returns a subloop that passes poller's events to input, and calls output after
// those and after each Wake. The two never run at once. Output reports whether it has work left over.
func NewSubloop(poller *Poller, input func([]unix.EpollEvent), output func() (more bool)) *Subloop {
	return &Subloop{poller: poller, input: input, output: output, ended: make(chan struct{})}
}

// Stop ends Run. Only output may call it.
func (s *Subloop) Stop() { s.stopped = true }

// IsInline reports whether the subloop runs on a Loop's goroutine now. Only input and output may call it.
func (s *Subloop) IsInline() bool { return s.runner != nil && s.runner == s.runner.loop.runner }

// AllowNaps says that input can wait for a nap, for the next few passes. Only input and output may call it.
func (s *Subloop) AllowNaps() {
	const passes = 16
	if s.IsInline() {
		s.runner.loop.napsLeft = passes
	}
}

// Run returns after Stop. Without a parent, or if that cannot take it, the subloop runs on the caller's goroutine.
func (s *Subloop) Run(parent *Loop) {
	if parent != nil && parent.watch(s) == nil {
		s.number = int(parent.subloopCount.Add(1))
		parent.take(s)
		<-s.ended
		return
	}
	for busy := true; !s.stopped; {
		s.input(s.poller.next(busy, 0))
		s.poller.forgetWake()
		busy = s.output()
	}
}
