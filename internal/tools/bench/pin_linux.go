package bench

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// pin keeps the calling goroutine on its share of the process's cores until unpin. In a peak, the kernel
// otherwise leaves two busy lanes on one core for tens of milliseconds. A failure costs only that.
func pin(share, shares int) (unpin func()) {
	runtime.LockOSThread()
	var allowed, own unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	for core, seen := 0, 0; seen < allowed.Count(); core++ {
		if !allowed.IsSet(core) {
			continue
		}
		if seen%shares == share {
			own.Set(core)
		}
		seen++
	}
	_ = unix.SchedSetaffinity(0, &own)
	return func() {
		_ = unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
}
