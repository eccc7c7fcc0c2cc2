package hugepages

import (
	"math/rand/v2"
	"runtime"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// onOneCore keeps work on one core, and looks for one that no other thread wants. Getting a huge page can keep
// the kernel busy for milliseconds, in which it can't give way. If the kernel refuses a core, work runs anywhere.
func onOneCore(work func()) {
	const attempts = 4
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
		cores := coresOf(&allowed)
		for _, i := range rand.Perm(len(cores))[:min(len(cores), attempts)] {
			var one unix.CPUSet
			if one.Set(cores[i]); unix.SchedSetaffinity(0, &one) != nil || !coreIsWanted() {
				break
			}
		}
	}
	work()
}

func coresOf(set *unix.CPUSet) (cores []int) {
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// coreIsWanted offers the core several times, since the kernel passes over a thread that has just had more than its share.
func coreIsWanted() bool {
	const offers = 8
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &before) // fails only on a bad argument
	for range offers {
		raw.YieldCore()
	}
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	return after.Nivcsw > before.Nivcsw
}
