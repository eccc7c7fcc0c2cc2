package cores

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/cpu"
)

// idleThread returns a thread that lasts until the test ends.
func idleThread(t *testing.T) int {
	id := make(chan int)
	go func() {
		runtime.LockOSThread()
		id <- unix.Gettid()
		<-t.Context().Done()
	}()
	return <-id
}

func expectCores(t *testing.T, when string, thread int, want unix.CPUSet) {
	t.Helper()
	var got unix.CPUSet
	if err := unix.SchedGetaffinity(thread, &got); err != nil || got != want {
		t.Fatalf("%s, the thread's cores are %x (%v), not %x", when, got, err, want)
	}
}

func TestPinsKeepThreadsToALayoutAndToTheOperatorsCores(t *testing.T) {
	p, spinning, other := newPins(), idleThread(t), idleThread(t)
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(p.witness, &all); err != nil || all.Count() < 2 {
		t.Skip("needs two cores")
	}
	var cores []int
	for core := 0; len(cores) < 2; core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	allow := func(set unix.CPUSet) {
		if err := unix.SchedSetaffinity(p.witness, &set); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() {
		allow(all)
		p.ended = false
		p.apply(layout{}, nil)
	})
	pinned, own, shared := layout{own: cores[:1], shared: cores[1:]}, setOf(cores[0]), setOf(cores[1])

	p.apply(pinned, []int{spinning})
	expectCores(t, "pinned", spinning, own)
	expectCores(t, "beside it", other, shared)

	p.apply(pinned, []int{other})
	expectCores(t, "once the goroutine has left", spinning, shared)
	expectCores(t, "once it has come", other, own)

	p.apply(layout{}, []int{other})
	expectCores(t, "without a layout", spinning, all)
	expectCores(t, "without a layout", other, all)

	allow(shared)
	p.apply(pinned, []int{spinning})
	expectCores(t, "after the operator has taken its core", spinning, shared)
	m := &machine{Scheduler: new(Scheduler), pins: p, meter: cpu.NewMeter()}
	m.meter.Allowed = []uint64{uint64(cores[0])} // as if the node had started on that core alone
	m.endPeriod()
	if idle, isRead := m.planner.idle[cores[1]]; !isRead || len(m.planner.idle) != 1 || m.mean.All != 1 || m.mean.Idle != idle {
		t.Fatalf("once it has been moved to core %d, it counts on %+v", cores[1], m.mean)
	}

	allow(all)
	p.apply(pinned, []int{spinning})
	p.end()
	p.apply(pinned, []int{spinning})
	expectCores(t, "about to start a new program", unix.Gettid(), all)
}
