package cores

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/cpu"
	"lanternfall.example/tallow/internal/sys/cpuwait"
)

// unusedPins is taken by the first Scheduler after AllowPins.
var unusedPins atomic.Pointer[pins]

// AllowPins lets the next Scheduler say where all of the process's threads run. It is for a process that is one node.
// After a call of end, that goroutine stays on a thread with all the process's cores, which a new program inherits from it.
func AllowPins() (end func()) {
	p := newPins()
	unusedPins.Store(p)
	return p.end
}

// A machine is the goroutine that measures the machine for a Scheduler, and pins its threads.
type machine struct {
	*Scheduler
	pins  *pins // may be nil
	meter *cpu.Meter
	limit int
	// mean covers about a second, since one period can be far off.
	mean       cpu.Use
	planner    planner
	measuredAt time.Time
	// followed are the goroutines that spin, and steady says that they have since measuredAt.
	followed []followed
	steady   bool
}

// followed adds up a goroutine's wait for a core as it goes from thread to thread.
type followed struct {
	thread int
	// ran and queued are that thread's totals at the last look.
	ran, queued, waited time.Duration
}

func (f *followed) moveTo(thread int) {
	_, queued := cpuwait.ThreadTimes(f.thread)
	f.waited += max(queued-f.queued, 0)
	f.thread = thread
	f.ran, f.queued = cpuwait.ThreadTimes(thread)
}

func (m *machine) run() {
	m.meter, m.limit = cpu.NewMeter(), cpu.Cores()
	for {
		var overdue <-chan time.Time
		if m.planner.own != nil {
			overdue = time.After(time.Until(m.measuredAt.Add(2 * machinePeriod)))
		}
		select {
		case <-overdue: // the main goroutine ends the periods, and may be getting no time at all on its core
			m.planner.giveUp()
		case <-m.changed:
			m.follow()
		case <-m.measure:
			m.follow()
			m.endPeriod()
		}
		if m.pins != nil {
			var threads []int
			for _, f := range m.followed {
				threads = append(threads, f.thread)
			}
			m.pins.apply(m.planner.layout, threads)
		}
	}
}

// follow gives all cores back at once if other threads spin now, since the node may need them for its clients.
func (m *machine) follow() {
	if count := int(m.spinning.Load()); count != len(m.followed) {
		m.followed, m.steady, m.planner.layout = make([]followed, count), false, layout{}
	}
	for i := range m.followed {
		m.followed[i].moveTo(int(m.threads[i].Load()))
	}
}

func (m *machine) endPeriod() {
	const weight = 0.25
	if m.pins != nil {
		m.pins.aim(m.meter)
	}
	use, now := m.meter.Measure(), time.Now()
	if m.mean.All != use.All {
		m.mean = use
	}
	m.mean.Own += weight * (use.Own - m.mean.Own)
	m.mean.Idle += weight * (use.Idle - m.mean.Idle)
	m.planner.noteIdle(use.IdleByCore)
	m.share.Store(new(shareOf(m.mean, max(m.planner.fullCores()-len(m.followed), 0), m.limit)))

	var spinners []spinner
	mayPin := m.steady && m.limit >= use.All // under a quota the cores are another's too
	for i := range m.followed {
		f := &m.followed[i]
		spinners = append(spinners, spinner{float64(f.waited) / float64(now.Sub(m.measuredAt)), coreOf(f.thread)})
		f.waited, mayPin = 0, mayPin && f.ran > 0 // or the loss of a core would not show
	}
	if !mayPin {
		m.planner.layout, spinners = layout{}, nil
	}
	m.planner.plan(spinners)
	m.measuredAt, m.steady = now, true
}
