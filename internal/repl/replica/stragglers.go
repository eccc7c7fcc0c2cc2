package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A quorum makes an entry safe from any fault that is noticed (R3). But a disk may go back unnoticed while the entry's
// other holders are lost too, and then only the rest of the set can bring the entry back. So a commit also
// waits for every backup that keeps pace. It does not wait long, since no single backup may stop a partition.

// stragglerWait times how long a quorum has held the entries up to goal. A goal of zero is no wait.
type stragglerWait struct {
	goal  clustermap.Seq
	since time.Duration
}

// keepsPace reports whether commits wait for the follower. Its measured lag may be twice its true one while they do not,
// hence the factor.
func (f *follower) keepsPace() bool {
	h, p := f.replica.host, f.peer
	return f.working() && !p.suspected && !p.ailing() && h.now >= p.passedUntil &&
		p.asking.usualWithSync < h.tuning.Straggle && f.level(2*h.tuning.Straggle)
}

// awaitStragglers returns how much of what a quorum holds may commit.
func (r *Replica) awaitStragglers(durable clustermap.Seq) clustermap.Seq {
	everywhere, wait := durable, &r.lead.stragglers
	for _, f := range r.lead.followers {
		if f.synced < everywhere && f.keepsPace() {
			everywhere = f.synced
		}
	}
	switch {
	case everywhere == durable:
		*wait = stragglerWait{}
	case everywhere >= wait.goal:
		*wait = stragglerWait{durable, r.host.now}
	}
	return everywhere
}

// tickStragglers ends a wait that has lasted too long. All partitions then pass that peer for a while, or each would wait in turn.
func (r *Replica) tickStragglers() {
	h, wait := r.host, r.lead.stragglers
	if wait.goal == 0 {
		return
	}
	for _, f := range r.lead.followers {
		if h.now-wait.since >= h.tuning.Straggle && f.synced < wait.goal && f.keepsPace() {
			f.peer.passedUntil = h.now + h.tuning.Sweep
		}
	}
	r.Touch()
}
