// Package wait lets a node's busiest goroutines sleep in the kernel, and not in Go's scheduler.
//
// To start a parked goroutine the scheduler wakes two or three threads, one after the
// other. A goroutine that is blocked in a system call needs only its own woken. But it
// keeps one of the scheduler's processors meanwhile, and the runtime's monitor thread
// awake. So a waiter blocks only while events come close together, and parks otherwise.
package wait

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// MaxSubloops is the most that a Loop may have.
	MaxSubloops = 64
	// FilesForThread is how many descriptors a socket thread takes, together with one event loop.
	FilesForThread = 7
)

// brief is the longest that a waiter blocks before it parks.
const brief = 3 * time.Millisecond

var (
	blocked atomic.Int32
	// maxBlocked leaves processors for all the other goroutines.
	maxBlocked atomic.Int32
)

func init() { MakeRoom(0) }

// MakeRoom gives the scheduler enough processors for so many waiters to block at once. A waiter that must park
// beside others that block can go unnoticed for milliseconds, since no thread is then left in the runtime's poller.
func MakeRoom(waiters int) {
	if needed := (3*waiters + 1) / 2; needed > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(needed)
	}
	maxBlocked.Store(int32(runtime.GOMAXPROCS(0) * 2 / 3))
}

// strategy chooses how one goroutine waits.
type strategy struct {
	// briefWaits counts the latest waits that were brief, up to busyAfter.
	briefWaits int
}

// busyAfter is more events than an idle node's heartbeats ever bring in a row.
const busyAfter = 16

// wait calls block, which must give up after brief, or park, or one and then the other.
func (s *strategy) wait(block func() (woken bool), park func()) {
	began := time.Now()
	if s.briefWaits < busyAfter || !tryBlock(block) {
		park()
	}
	if waited := time.Since(began); waited < brief {
		s.briefWaits = min(s.briefWaits+1, busyAfter)
	} else if waited > 3*brief {
		s.briefWaits = 0
	}
}

func tryBlock(block func() bool) (woken bool) {
	defer blocked.Add(-1)
	return blocked.Add(1) <= maxBlocked.Load() && block()
}
