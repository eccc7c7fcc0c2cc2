// Package background keeps long computations, for which no request waits, from holding up the threads that serve requests.
//
// The kernel often leaves such a thread queued behind one that computes, even beside idle cores, and may not look again until
// its next tick, 4 ms later. So a computation offers its core several times a millisecond. A lower priority would not do:
// a process can't raise it again, and under full load the work would starve while it holds locks.
package background

import (
	"sync/atomic"
	"time"
)

// A wait longer than crowdedWait shows that the cores are short. The kernel counts each offer against the thread's
// share, so the process then makes none for as long again, up to longestRespite.
const crowdedWait, longestRespite = 500 * time.Microsecond, 50 * time.Millisecond

var (
	started = time.Now()
	process = courtesy{now: func() time.Duration { return time.Since(started) }, yield: yieldCore}
)

// GiveWay lets any thread that waits for the caller's core run first. Call it after about every 50 µs of work.
func GiveWay() { process.giveWay() }

type courtesy struct {
	now      func() time.Duration
	yield    func()
	resumeAt atomic.Int64
}

func (c *courtesy) giveWay() {
	began := c.now()
	if began < time.Duration(c.resumeAt.Load()) {
		return
	}
	c.yield()
	if ended := c.now(); ended-began > crowdedWait {
		c.resumeAt.Store(int64(ended + min(ended-began, longestRespite)))
	}
}

// Steps counts the steps of one goroutine's loop.
type Steps uint

// GiveWayEvery counts a step, and gives way after so many.
func (s *Steps) GiveWayEvery(steps Steps) {
	if *s++; *s >= steps {
		*s = 0
		GiveWay()
	}
}
