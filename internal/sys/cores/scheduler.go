package cores

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/cpuwait"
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

	share atomic.Pointer[share]
	// spinning counts the goroutines that spin, and threads has the thread that each was last on. The main one is the first.
	spinning atomic.Int32
	threads  [1 + mostSpinning]atomic.Int32
	// measure ends a period of the machine's, and changed tells it of those two.
	measure, changed chan struct{}
}

// NewScheduler returns a Scheduler that lasts as long as the process.
func NewScheduler() *Scheduler {
	s := &Scheduler{measure: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	s.share.Store(new(share))
	go (&machine{Scheduler: s, pins: unusedPins.Swap(nil)}).run()
	return s
}

// WorkedOnSockets counts time spent on clients' sockets. Any goroutine may call it.
func (s *Scheduler) WorkedOnSockets(duration time.Duration) { s.sockets.Add(int64(duration)) }

// ExpectClients says that the node is taking over a hot key.
func (s *Scheduler) ExpectClients() { s.policy.expectClients(time.Now()) }

// NoteThread lets a pin follow its goroutine, which calls it in each pass. Number is 0 for the main one, and counts the socket threads from 1.
// A goroutine that was locked to its thread would wake two others whenever it yields.
func (s *Scheduler) NoteThread(number int) {
	if number < int(s.spinning.Load()) {
		if id := int32(cpuwait.ThreadID()); id != s.threads[number].Load() {
			s.threads[number].Store(id)
			signal(s.changed)
		}
	}
}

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
		if count := s.policy.spinning(); count != s.spinning.Load() {
			s.spinning.Store(count)
			signal(s.changed)
		}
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
	if float64(s.unmeasured)/float64(elapsed) >= workToMeasure || s.spinning.Load() > 0 {
		signal(s.measure)
	}
	s.unmeasured, s.measuredAt = 0, now
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
