package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file replaces a replica with a snapshot that its leader has sent.

// Offer gives the Host a snapshot that from has sent as the leader of epoch. If it
// returns true it has begun to install it, and calls installed when that is done.
func (h *Host) Offer(id clustermap.PartitionID, epoch clustermap.Epoch, from clustermap.Member, snapshot Snapshot, installed func()) bool {
	if !h.Expects(id, epoch, from) {
		return false
	}
	r, at := h.replicas[id], snapshot.Position()
	if at.Seq < r.applied && !r.mayRewindTo(at, epoch) {
		return false
	}
	r.replaceWith(snapshot, installed)
	return true
}

func (r *Replica) replaceWith(snapshot Snapshot, installed func()) {
	at := snapshot.Position()
	// Entries after the snapshot may have been acknowledged, so they must stay.
	keepLog := at.Seq >= r.applied && r.history.Holds(at)
	r.writeLog()
	r.service.Interrupt(CopyLost)
	r.busy = true
	if at.Seq < r.applied {
		// Going back, the log goes first, or a crash could leave one that starts after the data ends.
		r.resetLog(at)
		r.commit, r.applied = at.Seq, at.Seq
	}
	// The sync also keeps a node whose log hangs from joining the set by a snapshot alone.
	r.host.afterSync(func() { r.install(snapshot, keepLog, installed) })
}

func (r *Replica) install(snapshot Snapshot, keepLog bool, installed func()) {
	h, at := r.host, snapshot.Position()
	snapshot.Install(func() {
		if !keepLog {
			r.resetLog(at)
			r.commit = at.Seq
		}
		r.backlog.Truncate(0)
		r.commit, r.applied = max(r.commit, at.Seq), at.Seq
		r.busy, r.damaged = false, false
		r.panickedAt = clustermap.Position{}
		r.resetReadiness()
		r.follow, r.seal = following{greet: true, attempt: r.follow.attempt}, sealing{}
		h.stats.SnapshotsInstalled++
		r.reconfigure()
		h.updatePeers()
		installed()
	})
}

// FreeSpaceFor deletes a stale copy that leaves no room for its snapshot, and reports whether it has begun to. committed
// is as far as the sender had applied. Deleting is safe if this log ends before that: two other replicas then hold
// everything in it that will ever count (R3).
func (h *Host) FreeSpaceFor(id clustermap.PartitionID, epoch clustermap.Epoch, from clustermap.Member, committed clustermap.Position) bool {
	if !h.Expects(id, epoch, from) {
		return false
	}
	r := h.replicas[id]
	named := slices.ContainsFunc(r.config.InSync, func(member clustermap.Member) bool { return member.Node == h.self.Node })
	if end := r.End(); named || r.config.Phase != clustermap.Active || end.Seq == 0 || !end.Less(committed) || end.Seq >= committed.Seq {
		return false
	}
	r.follow, r.seal = following{greet: true, attempt: r.follow.attempt}, sealing{}
	r.drop()
	r.damaged = true // or its leader would go on from what it has acknowledged
	return true
}

// mayRewindTo reports whether applied entries may be undone, which only a forced
// recovery calls for. The log goes too, so it must have nothing that the new
// generation counts on: it ends before that, or it has parted from the leader's.
func (r *Replica) mayRewindTo(at clustermap.Position, epoch clustermap.Epoch) bool {
	applied, _ := r.history.At(r.applied)
	return r.End().Epoch.Generation() < epoch.Generation() || applied.Epoch < at.Epoch
}

// Expects reports whether a snapshot from this sender is worth receiving.
func (h *Host) Expects(id clustermap.PartitionID, epoch clustermap.Epoch, from clustermap.Member) bool {
	r := h.Replica(id)
	return r != nil && !r.busy && !r.isDiscarded() && r.lead == nil && r.config.Epoch == epoch && r.config.Leader == from
}
