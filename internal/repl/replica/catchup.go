package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A backup that must apply costly entries is no faster than its primary, so under a steady load of those it never
// catches up. The Service then throttles them. This file tells it by how much.

// While a replica is catching up, costly entries get one part in LeastDivisor of the time, or down to one in MostDivisor
// if it is slow.
const LeastDivisor, MostDivisor = 4, 128

// A catchUp is one period of an unready backup's catching up: the time that it takes to reach the entry that its primary
// had applied when the period began. In each period it applies what the primary ran during the one before, so comparing
// the two shows how much slower it is.
type catchUp struct {
	goal  clustermap.Seq
	began time.Duration
	// divisor is the one that has been asked for during this period, and zero before the first.
	divisor int
	// work is the most that the primary can have spent on this period's costly entries.
	work time.Duration
}

// measureCatchUp is called at each ack. When a period has ended, it picks the divisor that would make the next half as
// long.
func (f *follower) measureCatchUp() {
	r := f.replica
	if !f.isCatchingUp() || f.applied >= r.applied {
		f.catchUp = catchUp{}
		return
	}
	if f.applied < f.catchUp.goal {
		return
	}
	took, next := r.host.now-f.catchUp.began, catchUp{goal: r.applied, began: r.host.now, divisor: max(f.catchUp.divisor, LeastDivisor)}
	if f.catchUp.divisor > 0 && took >= readyLag { // a shorter one shows mostly how seldom acks come
		next.work = took / time.Duration(f.catchUp.divisor)
		if f.catchUp.work > 0 {
			next.divisor = min(max(int(2*took/f.catchUp.work), LeastDivisor), MostDivisor)
		}
	}
	f.catchUp = next
}

// CatchUpDivisor returns the divisor that a leader's slowest unready backup needs.
func (r *Replica) CatchUpDivisor() int {
	divisor := LeastDivisor
	for _, f := range r.lead.followers {
		if f.isCatchingUp() {
			divisor = max(divisor, f.catchUp.divisor)
		}
	}
	return divisor
}

// HasUnreadyReplica reports whether a leader, or a backup that it is feeding, would become ready sooner if it were given
// less work.
func (r *Replica) HasUnreadyReplica() bool {
	return !r.readiness.ready || r.lead.hasFollowers(1, (*follower).isCatchingUp)
}

func (f *follower) isCatchingUp() bool {
	return f.unready && f.state == streaming && !f.peer.silent && f.panickedAt == 0
}
