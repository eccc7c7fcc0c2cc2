package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Costly entries get one part in LeastDivisor of the time, or down to one in MostDivisor for a slow backup.
const LeastDivisor, MostDivisor = 4, 128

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
	took, next := r.host.now-f.lap.began, lap{goal: r.applied, began: r.host.now, divisor: max(f.lap.divisor, LeastDivisor)}
	if f.lap.divisor > 0 && took >= readyLag { // a shorter one shows mostly how seldom acks come
		next.work = took / time.Duration(f.lap.divisor)
		if f.lap.work > 0 {
			next.divisor = min(max(int(2*took/f.lap.work), LeastDivisor), MostDivisor)
		}
	}
	f.lap = next
}

// CatchUpDivisor is what the slowest unready backup needs.
func (r *Replica) CatchUpDivisor() int {
	divisor := LeastDivisor
	for _, f := range r.lead.followers {
		if f.needsLull() {
			divisor = max(divisor, f.lap.divisor)
		}
	}
	return divisor
}

// AwaitsReadiness reports whether a leader has a replica that a lull could make ready.
func (r *Replica) AwaitsReadiness() bool {
	return !r.readiness.ready || r.lead.hasFollowers(1, (*follower).needsLull)
}

func (f *follower) needsLull() bool {
	return f.unready && f.state == streaming && !f.peer.silent && f.panickedAt == 0
}
