package cores

import (
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cpu"
)

// pins keeps the process's threads to a layout.
type pins struct {
	mutex sync.Mutex
	// witness is a thread that does nothing and is never pinned. So it shows which cores the operator allows, even after a change.
	witness int
	// used says that there has been a layout. From then on a thread may turn up with the cores of an old one.
	used, ended bool
}

func newPins() *pins {
	witness := make(chan int)
	go func() {
		runtime.LockOSThread()
		witness <- unix.Gettid()
		select {}
	}()
	return &pins{witness: <-witness}
}

// aim has a meter read the cores that the operator allows now.
func (p *pins) aim(meter *cpu.Meter) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(p.witness, &allowed) != nil {
		return
	}
	meter.Allowed = nil
	for core, count := 0, allowed.Count(); len(meter.Allowed) < count; core++ {
		if allowed.IsSet(core) {
			meter.Allowed = append(meter.Allowed, uint64(core))
		}
	}
}

// apply takes the thread that each spinning goroutine is on. It looks at all threads, since a new one inherits its maker's cores.
// A layout with a core that is no longer allowed counts as none.
func (p *pins) apply(l layout, spinning []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var allowed unix.CPUSet
	if p.ended || l.own == nil && !p.used || unix.SchedGetaffinity(p.witness, &allowed) != nil {
		return
	}
	shared := setOf(l.shared...)
	if l.own == nil || slices.ContainsFunc(slices.Concat(l.own, l.shared), func(core int) bool { return !allowed.IsSet(core) }) {
		l, shared = layout{}, allowed
	} else if !p.used {
		p.used = true
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)) // or the runtime would lower it to the number of shared cores
	}
	ids, _ := threadIDs()
	for _, id := range ids {
		wanted := shared
		if i := slices.Index(spinning[:len(l.own)], id); i >= 0 {
			wanted = setOf(l.own[i])
		}
		var present unix.CPUSet
		if id != p.witness && unix.SchedGetaffinity(id, &present) == nil && present != wanted {
			_ = unix.SchedSetaffinity(id, &wanted) // a thread that stays where it is only runs a little worse
		}
	}
}

func (p *pins) end() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ended = true
	runtime.LockOSThread()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(p.witness, &allowed) == nil {
		_ = unix.SchedSetaffinity(0, &allowed)
	}
}

func setOf(cores ...int) (set unix.CPUSet) {
	for _, core := range cores {
		set.Set(core)
	}
	return set
}

// coreOf returns where a thread last ran, or -1.
func coreOf(id int) int {
	self, _ := procfs.Self()
	thread, err := self.Thread(id)
	if err != nil {
		return -1
	}
	stat, err := thread.Stat()
	if err != nil {
		return -1
	}
	return int(stat.Processor)
}
