package cores

import (
	"slices"
	"testing"
)

// period gives a planner each core's idle time, and returns its shared cores in order.
func period(p *planner, spinners []spinner, idle ...float64) []int {
	byCore := map[int]float64{}
	for core, share := range idle {
		byCore[core] = share
	}
	p.noteIdle(byCore)
	p.plan(spinners)
	return slices.Sorted(slices.Values(p.shared))
}

func TestThreadsArePinnedOnlyWhileTheOthersHaveRoom(t *testing.T) {
	one, three := []spinner{{core: 0}}, []spinner{{core: 0}, {core: 1}, {core: 2}}
	for name, test := range map[string]struct {
		spinners []spinner
		idle     []float64
		shared   []int
	}{
		"a primary beside two backups":     {three, []float64{0, 0, 0, 0, 0, 0.6, 0.7, 0.6}, []int{5, 6, 7}},
		"a backup beside the others":       {one, []float64{0, 0, 0, 0, 0, 0.6, 0.7, 0.6}, []int{5, 6, 7}},
		"a thread that sometimes sleeps":   {one, []float64{0.5, 0.9, 0.9}, []int{1, 2}},
		"three threads on four cores":      {three, []float64{0, 0, 0, 1}, nil},
		"a crowded machine":                {one, []float64{0, 0.2, 0.2, 0.2, 0.2}, nil},
		"two threads that are on one core": {[]spinner{{core: 0}, {core: 0}}, []float64{0, 1, 1, 1}, nil},
		"a thread on an unknown core":      {[]spinner{{core: -1}}, []float64{0, 1, 1, 1}, nil},
		"a thread that shares its core":    {[]spinner{{core: 0, queued: 0.5}}, []float64{0, 1, 1, 1}, nil},
		"no thread that spins":             {nil, []float64{0, 1, 1, 1}, nil},
	} {
		var p planner
		period(&p, nil, test.idle...)
		if shared := period(&p, test.spinners, test.idle...); !slices.Equal(shared, test.shared) || (p.own == nil) != (shared == nil) {
			t.Errorf("%s: it has cores %v, and shares %v, not %v", name, p.own, shared, test.shared)
		}
	}
}

func TestSharedCoresFollowTheMachine(t *testing.T) {
	var p planner
	for _, step := range []struct {
		what   string
		idle   []float64
		shared []int
	}{
		{"at first", []float64{0, 1, 1, 1}, []int{1, 2, 3}},
		{"after one busy period", []float64{0, 0, 1, 1}, []int{1, 2, 3}},
		{"after two", []float64{0, 0, 1, 1}, []int{2, 3}},
		{"in a peak", []float64{0, 0, 0.3, 0.3}, []int{2, 3}},
		{"once they are nearly full", []float64{0, 0, 0.15, 0.15}, nil},
		{"with a little room", []float64{0, 0, 0.3, 0.3}, nil},
		{"once the machine is quiet", []float64{0, 1, 1, 1}, []int{1, 2, 3}},
	} {
		if shared := period(&p, []spinner{{core: 0}}, step.idle...); !slices.Equal(shared, step.shared) {
			t.Fatalf("%s, it shares %v, not %v", step.what, shared, step.shared)
		}
	}
}

func TestThreadThatHasLostItsCoreIsLeftToTheKernelForAWhile(t *testing.T) {
	var p planner
	idle := []float64{0, 1, 1, 1}
	period(&p, []spinner{{core: 0}}, idle...)
	if period(&p, []spinner{{core: 0, queued: 0.1}}, idle...); !slices.Equal(p.own, []int{0}) {
		t.Fatalf("after a short wait it has %v", p.own)
	}
	period(&p, []spinner{{core: 0, queued: 0.5}}, idle...)
	unpinned := 0
	for ; p.own == nil && unpinned <= 2*periodsAfterLoss; unpinned++ {
		period(&p, []spinner{{core: 1}}, idle...)
	}
	if unpinned < periodsAfterLoss || !slices.Equal(p.own, []int{1}) {
		t.Fatalf("after %d periods it has %v", unpinned, p.own)
	}
}
