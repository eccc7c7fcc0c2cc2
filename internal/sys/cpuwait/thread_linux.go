package cpuwait

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ThreadID returns the kernel's number for the caller's thread.
func ThreadID() int { return unix.Gettid() }

// ThreadTimes returns a thread's time on a core, and waiting for one. Both are zero if the thread has ended, or the kernel keeps no such figures.
func ThreadTimes(id int) (ran, queued time.Duration) {
	thread, err := procfs.NewProc(id)
	if err != nil {
		return 0, 0
	}
	times, _ := thread.Schedstat()
	return time.Duration(times.RunningNanoseconds), time.Duration(times.WaitingNanoseconds)
}
