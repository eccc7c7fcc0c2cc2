package wal

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// modelDisk takes about a millisecond for a write, and starts one in each spacing at most.
type modelDisk struct{ spacing, now, nextStart time.Duration }

// meanWait runs ten seconds in which a commit is wanted every 100 µs, and returns the mean wait and the writes.
func (d *modelDisk) meanWait(allows func(inFlight int) bool, p *pace) (wait time.Duration, writes int) {
	const step, steps = 100 * time.Microsecond, 100_000
	type write struct {
		began, ends time.Duration
		overlapped  int
	}
	var flying []write
	random, durable := rand.New(rand.NewPCG(1, 1)), d.now
	for range steps {
		d.now += step
		flying = slices.DeleteFunc(flying, func(w write) bool {
			if w.ends <= d.now {
				p.observe(w.overlapped, d.now-w.began)
				durable = max(durable, w.began)
			}
			return w.ends <= d.now
		})
		if len(flying) == 0 || allows(len(flying)) {
			start := max(d.now, d.nextStart)
			took := time.Duration(float64(time.Millisecond) * math.Exp(0.3*random.NormFloat64()))
			flying, d.nextStart, writes = append(flying, write{d.now, start + took, len(flying)}), start+d.spacing, writes+1
		}
		wait += d.now - durable
	}
	return wait / steps, writes
}

// One pace goes through all the limits, as when a disk uses up its credit and then gets more.
func TestPaceIsNearTheBestFixedDepth(t *testing.T) {
	var p pace
	var disk modelDisk
	for _, limit := range []time.Duration{100_000, 3000, 1000, 500, 100, 100_000, 100} {
		disk.spacing = time.Second / limit
		var fixed []time.Duration
		for depth := range len(p.took) {
			wait, _ := (&modelDisk{spacing: disk.spacing}).meanWait(func(inFlight int) bool { return inFlight <= depth }, new(pace))
			fixed = append(fixed, wait)
		}
		wait, writes := disk.meanWait(p.allows, &p)
		t.Logf("%d writes a second at most: %v with %d a second; by fixed depth %v", limit, wait, writes/10, fixed)
		if wait > slices.Min(fixed)*5/4 {
			t.Error("that is over a quarter more than the best")
		}
	}
}

func TestQuickDiskGetsFewerWritesAtOnce(t *testing.T) {
	for took, want := range map[time.Duration]int{100 * time.Microsecond: 2, 400 * time.Microsecond: 2, time.Millisecond: 4} {
		var p pace
		depth := 0
		for ; p.allows(depth); depth++ {
			p.observe(depth, took)
		}
		if depth != want {
			t.Errorf("writes of %v: %d may be in flight, want %d", took, depth, want)
		}
	}
}
