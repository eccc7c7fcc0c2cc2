package replica

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file handles a copy that can apply nothing more, for one of two reasons. It is damaged if its data may be wrong,
// and then only a snapshot mends it. Or an entry has panicked, for which rules P1 to P3 hold. A panic may happen on one
// replica only, so it can't be the entry's outcome. The replica takes the entry back and stops before it. Its data is
// sound up to there, and it goes on logging.

// StopBefore says that the next entry has panicked, and has been taken back whole (P1).
func (r *Replica) StopBefore(at clustermap.Position) {
	r.host.stats.Quarantines++
	r.panickedAt, r.follow.reply = at, true
	r.service.Interrupt(CopyLost)
	r.AnnounceCommit()
	r.Watch()
}

// FailAt says that the next entry has failed, and may have left the data wrong. The
// copy is quarantined, but only until a restart, which may bring a fix.
func (r *Replica) FailAt(at clustermap.Position) {
	r.quarantine()
	r.panickedAt = at
}

func (r *Replica) panicked() bool { return r.panickedAt.Seq != 0 }

// Unfit reports whether the copy can apply nothing more, so that it must not serve, and a leader must give way (P2).
func (r *Replica) Unfit() bool { return r.damaged || r.panicked() }

// replaceIfPanicked copies afresh a follower that has stopped at an entry that this leader has run (P3).
func (f *follower) replaceIfPanicked() {
	if broken.Enabled && broken.Rule("P3 a backup that panicked is not copied afresh") {
		return
	}
	if f.state == streaming && f.applied < f.panickedAt && f.panickedAt <= f.replica.applied {
		f.copy()
	}
}

// Distrust quarantines this node's copy of a partition, whose data is known to be
// wrong. A restart does not lift that, or the copy could be made primary.
func (h *Host) Distrust(id clustermap.PartitionID) {
	if r := h.Replica(id); r != nil && !r.busy {
		h.machine.Condemn(id)
		r.quarantine()
	}
}

// quarantine has the replica serve and apply nothing more until a snapshot from another has replaced it.
func (r *Replica) quarantine() {
	if r.damaged {
		return
	}
	r.host.stats.Quarantines++
	r.damaged, r.follow.greet, r.panickedAt = true, true, clustermap.Position{}
	if r.lead != nil {
		for _, f := range r.lead.followers {
			f.stop() // no snapshot of this data may spread
		}
	}
	r.service.Interrupt(CopyLost)
	r.noteChange()
	r.Watch()
}
