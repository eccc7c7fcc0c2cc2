package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A replica is ready when it could take over at once: it has applied its epoch's marker, keeps up with
// the commits, and is not loading its large values. Readiness decides no commit, so a backup that is
// loading still joins the set and acknowledges writes.

// A replica becomes ready by applying what was committed readyLag ago, and stays so until it is Tuning.DropAfter behind.
const readyLag = 500 * time.Millisecond

type readiness struct {
	ready bool
	// goal was the partition's commit at goalAt, or is zero.
	goal   clustermap.Seq
	goalAt time.Duration
}

// reviewReadiness reports whether the replica has yet to become ready.
func (r *Replica) reviewReadiness() (pending bool) {
	h, state := r.host, &r.readiness
	commit, waited := max(r.commit, r.follow.leaderCommit), h.now-state.goalAt
	knowsCommit := r.lead != nil || r.follow.matched > 0 || r.pulls()
	switch {
	case r.busy || r.Unfit() || h.machine.Warming(r.id):
		r.resetReadiness()
	case r.applied < min(state.goal, commit):
		r.setReady(state.ready && waited < h.tuning.DropAfter)
	case knowsCommit:
		keepsUp := r.applied >= commit || state.goal != 0 && waited <= readyLag
		state.goal, state.goalAt = commit, h.now
		r.setReady(state.ready || keepsUp && (r.pulls() || h.machine.Applied(r.id).Epoch == r.config.Epoch))
	}
	return !state.ready && r.since != 0
}

// backlogged reports whether the replica would be slow to serve. A count of entries cannot say that alone, since each may be slow.
func (r *Replica) backlogged() bool {
	h, state := r.host, &r.readiness
	overdue := r.applied < state.goal && h.now-state.goalAt > readyLag
	lags := r.applied < r.commit && (overdue || !state.ready)
	return lags || r.applied+handoverBacklog < r.commit || h.machine.Warming(r.id)
}

func (r *Replica) resetReadiness() {
	r.setReady(false)
	r.readiness.goal = 0
}

// setReady tells the controllers and the leader of a change.
func (r *Replica) setReady(ready bool) {
	if r.readiness.ready == ready {
		return
	}
	r.readiness.ready, r.host.reportNow = ready, true
	r.follow.reply = r.follow.reply || r.follow.matched > 0
	r.Touch()
	r.Watch()
}

// noteMembership has a replica that joins or leaves the set prove itself again, since it may have been cut off.
func (r *Replica) noteMembership(previous *clustermap.Partition) {
	if self := r.host.self; slices.Contains(previous.InSync, self) != slices.Contains(r.config.InSync, self) {
		r.resetReadiness()
	}
}

// ackKind tells the leader whether the replica could take over at once.
func (r *Replica) ackKind() kind {
	if !r.readiness.ready {
		return kindUnreadyAck
	}
	return kindAck
}

// Unready lists the replicas that are not ready, in order.
func (h *Host) Unready() (ids []clustermap.PartitionID) {
	for _, r := range h.replicas {
		if r != nil && !r.readiness.ready {
			ids = append(ids, r.id)
		}
	}
	return ids
}

// noteReadiness takes what an ack says of the follower.
func (f *follower) noteReadiness(unready bool) {
	awaited := f.readinessAwaited()
	if f.unready = unready; awaited && !unready {
		f.replica.reviewSet()
	} else if f.readinessAwaited() {
		f.replica.Watch()
	}
	f.measureCatchUp()
}

// readinessAwaited reports whether a handover or the end of a move may be waiting for the follower.
func (f *follower) readinessAwaited() bool {
	return f.unready && f.replica.config.Moving()
}
