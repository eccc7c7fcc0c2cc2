// Package cpuwait measures how long a process is kept from running. Time in which
// it is busy with work of its own does not count.
package cpuwait

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cpu"
)

const (
	// A Meter sleeps for about meanNap at a time. A fixed length could fall in step with a CPU quota's period.
	meanNap = 12 * time.Millisecond
	// usualLateness covers the coarseness of Go's timers.
	usualLateness = 1500 * time.Microsecond
	// A thread that waits in the kernel for a few milliseconds at a time keeps its processor's timers
	// waiting too, and uses no CPU. So a late nap counts only if that thread also had a gap of leastGap.
	leastGap = 5 * time.Millisecond
	// A trial outlasts the slice that a host gives at once to a processor that has slept. Its thread was off if it skips leastSkip.
	trialLength, leastSkip = 15 * time.Millisecond, 200 * time.Microsecond
)

// A Reading describes one period.
type Reading struct {
	Length time.Duration
	// Frozen is time in which no thread could run, as under a CPU quota or in a virtual machine that is descheduled.
	Frozen time.Duration
	// Ran and Queued are the followed thread's time on a core, and waiting for one. They are zero if the system does not tell.
	Ran, Queued time.Duration
	// Used is the whole process's time on all cores.
	Used time.Duration
	// Tried is the length of the period's trial, if it had one, and Withheld the part of that in which its thread did not run.
	Tried, Withheld time.Duration
}

// A Meter takes readings. Its zero value is ready.
type Meter struct {
	// MakesTrials has each period keep a thread busy for a moment. That shows what others take, even from a process that is busy itself.
	MakesTrials atomic.Bool

	thread atomic.Int64
	// usualCores is how many the process used in the last nap that ended on time.
	usualCores float64
	// ranAt is the time from started to the last NoteRunning, and longestGap the longest between two in this nap.
	ranAt, longestGap atomic.Int64
}

var started = time.Now()

// NoteRunning shows that the process is not frozen. One goroutine calls it, whenever that runs.
func (m *Meter) NoteRunning() {
	now := int64(time.Since(started))
	if gap := now - m.ranAt.Load(); gap > m.longestGap.Load() {
		m.longestGap.Store(gap)
	}
	m.ranAt.Store(now)
}

// takeGap returns the longest time without a NoteRunning since the last call.
func (m *Meter) takeGap() time.Duration {
	open := time.Since(started) - time.Duration(m.ranAt.Load())
	return max(open, time.Duration(m.longestGap.Swap(0)))
}

// Follow has later readings describe the caller's thread. A goroutine that is not locked to one calls it often.
func (m *Meter) Follow() { m.thread.Store(int64(ThreadID())) }

// Run calls report after each period, until ctx ends.
func (m *Meter) Run(ctx context.Context, period time.Duration, report func(Reading)) {
	for ctx.Err() == nil {
		var r Reading
		began, thread := time.Now(), int(m.thread.Load())
		ranBefore, queuedBefore := ThreadTimes(thread)
		usedBefore := processTime()
		for r.Length < period {
			if r.Frozen += m.nap(); r.Tried == 0 && m.MakesTrials.Load() {
				r.Tried, r.Withheld = makeTrial()
			}
			r.Length = time.Since(began)
		}
		ran, queued := ThreadTimes(thread)
		r.Ran, r.Queued = max(ran-ranBefore, 0), max(queued-queuedBefore, 0)
		r.Used = processTime() - usedBefore
		report(r)
	}
}

// makeTrial reads the clock over and over, and adds up the skips.
func makeTrial() (tried, withheld time.Duration) {
	for began := time.Now(); tried < trialLength; {
		now := time.Since(began)
		if now-tried >= leastSkip {
			withheld += now - tried
		}
		tried = now
	}
	return tried, withheld
}

// nap sleeps, and returns for how much of its lateness the process was frozen.
func (m *Meter) nap() (frozen time.Duration) {
	length := meanNap/2 + rand.N(meanNap)
	began, usedBefore := time.Now(), processTime()
	time.Sleep(length)
	frozen = m.frozenIn(length, time.Since(began), processTime()-usedBefore)
	if m.takeGap() < leastGap {
		return 0
	}
	return frozen
}

// frozenIn judges a nap by the CPU time that the process used during it. If its own goroutines
// made the nap late, as in a garbage collection, it went on using CPU after the nap was due to end.
func (m *Meter) frozenIn(length, took, used time.Duration) time.Duration {
	late := took - length - usualLateness
	if late <= 0 {
		m.usualCores = float64(used) / float64(took)
		return 0
	}
	usedWhileLate := used - time.Duration(m.usualCores*float64(length))
	usedByEachCore := used / time.Duration(cpu.Given())
	return max(late-max(usedWhileLate, usedByEachCore), 0)
}

func processTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // every supported system has this clock
	return time.Duration(used.Nano())
}
