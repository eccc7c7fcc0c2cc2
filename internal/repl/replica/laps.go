package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A lap is the time that an unready backup takes to get to where its primary was. In each it applies what the
// primary ran during the one before, so the ratio of the two tells how much slower it is.
type lap struct {
	goal  clustermap.Seq
	began time.Duration
	// divisor is that of the rests during this lap, and zero before the first.
	divisor int
	// work is the most that the primary can have spent on this lap's costly entries.
	work time.Duration
}

// timeLap follows an ack. It aims to halve each lap.
func (f *follower) timeLap() {
	r := f.replica
	if !f.needsLull() || f.applied >= r.applied {
		f.lap = lap{}
		return
	}
	if f.applied < f.lap.goal {
		return
	}
	took, next := r.host.now-f.lap.began, lap{goal: r.applied, began: r.host.now, divisor: max(f.lap.divisor, costlyDivisor)}
	if f.lap.divisor > 0 && took >= readyLag { // a shorter one shows mostly how seldom acks come
		next.work = took / time.Duration(f.lap.divisor)
		if f.lap.work > 0 {
			next.divisor = min(max(int(2*took/f.lap.work), costlyDivisor), mostDivisor)
		}
	}
	f.lap = next
}

// restDivisor is what the slowest unready backup needs.
func (r *replica) restDivisor() int {
	divisor := costlyDivisor
	for _, f := range r.lead.followers {
		if f.needsLull() {
			divisor = max(divisor, f.lap.divisor)
		}
	}
	return divisor
}
