package cores

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/cpu"
)

const (
	// machinePeriod is twenty of the steps in which the kernel reports idle time.
	machinePeriod = 200 * time.Millisecond
	// workToMeasure is how busy a node must be to look at its machine.
	workToMeasure = 0.05
)

// A Scheduler makes the Plan for one main goroutine, to which it belongs.
type Scheduler struct {
	policy policy
	// main and sockets are the work since windowAt, and unmeasured all of it since measuredAt.
	main, unmeasured time.Duration
	sockets          atomic.Int64
	// counted is the work up to the last pass, and squares the sum of each pass's square.
	counted              time.Duration
	squares              float64
	windowAt, measuredAt time.Time

	share   atomic.Pointer[share]
	measure chan struct{}
}

// NewScheduler returns a Scheduler that lasts as long as the process.
func NewScheduler() *Scheduler {
	s := &Scheduler{measure: make(chan struct{}, 1)}
	s.share.Store(new(share))
	go s.measureMachine()
	return s
}

// WorkedOnSockets counts time spent on clients' sockets. Any goroutine may call it.
func (s *Scheduler) WorkedOnSockets(duration time.Duration) { s.sockets.Add(int64(duration)) }

// ExpectClients says that the node is taking over a hot key.
func (s *Scheduler) ExpectClients() { s.policy.expectClients(time.Now()) }

// MayNap reports whether the main goroutine has no core to spin on, and little work but its sockets. A nap delays its peers' messages too.
func (s *Scheduler) MayNap() bool { return !s.policy.Spins && s.policy.meanMain < workToSpin }

// Plan ends a pass of the main goroutine, and takes its other work in that. There must be several a second.
func (s *Scheduler) Plan(now time.Time, worked time.Duration) Plan {
	s.main += worked
	pass := s.main + time.Duration(s.sockets.Load()) - s.counted
	s.counted, s.squares = s.counted+pass, s.squares+float64(pass)*float64(pass)
	if elapsed := now.Sub(s.windowAt); elapsed >= window {
		sockets := time.Duration(s.sockets.Swap(0))
		w := work{float64(s.main) / float64(elapsed), float64(sockets) / float64(elapsed), time.Duration(s.squares / float64(max(s.counted, 1)))}
		s.policy.decide(now, w, *s.share.Load())
		s.unmeasured += s.main + sockets
		s.main, s.counted, s.squares, s.windowAt = 0, 0, 0, now
		s.measureIfBusy(now)
	}
	return s.policy.Plan
}

func (s *Scheduler) measureIfBusy(now time.Time) {
	elapsed := now.Sub(s.measuredAt)
	if elapsed < machinePeriod {
		return
	}
	if float64(s.unmeasured)/float64(elapsed) >= workToMeasure && len(s.measure) == 0 {
		s.measure <- struct{}{}
	}
	s.unmeasured, s.measuredAt = 0, now
}

// measureMachine keeps a mean over about a second, since one period can be far off.
func (s *Scheduler) measureMachine() {
	const weight = 0.25
	meter, limit := cpu.NewMeter(), cpu.Cores()
	var mean cpu.Use
	for range s.measure {
		use := meter.Measure()
		if mean.All == 0 {
			mean = use
		}
		mean.Own += weight * (use.Own - mean.Own)
		mean.Idle += weight * (use.Idle - mean.Idle)
		s.share.Store(new(shareOf(mean, limit)))
	}
}
