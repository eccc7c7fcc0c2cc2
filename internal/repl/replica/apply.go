package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// This file hands committed entries to the Service, which applies them in order and at its own pace.

// AnnounceCommit has the backups start a long entry now. They would otherwise
// hear of its commit with the next entry, and none is logged until it ends.
func (r *Replica) AnnounceCommit() {
	if r.lead == nil {
		return
	}
	for _, f := range r.lead.followers {
		f.nudge = f.nudge || f.applied < r.commit
	}
}

// CanApply reports whether there is a committed entry that this replica may go on to.
func (r *Replica) CanApply() bool {
	return r.host.Replica(r.id) == r && !r.busy && !r.Unfit() && r.applied < min(r.commit, r.synced)
}

// Commit returns the last entry that is known to be committed.
func (r *Replica) Commit() clustermap.Seq { return r.commit }

// Applied returns the last entry that the Service has applied.
func (r *Replica) Applied() clustermap.Seq { return r.applied }

// FarBehind reports whether the replica has so much left to apply that it is catching up, as after a snapshot.
func (r *Replica) FarBehind() bool { return r.commit-r.applied > handoverBacklog }

// Unapplied returns the entries after the applied one that are in memory, committed or not.
// They are valid until the replica's log next changes.
func (r *Replica) Unapplied() []replog.Entry {
	next := r.applied + 1
	for r.backlog.Len() > 0 && r.backlog.Front().Seq < next {
		r.backlog.Pop()
	}
	if r.backlog.Len() > 0 {
		return r.backlog.Items()
	}
	return r.tailFrom(next)
}

// Committed returns those of the Unapplied that may be applied, while CanApply holds.
// If there are none they have left memory, and RequestBacklog brings them back.
func (r *Replica) Committed() []replog.Entry {
	entries := r.Unapplied()
	return entries[:min(len(entries), int(min(r.commit, r.synced)-r.applied))]
}

// MarkApplied says that the Machine has applied the next entry, and how long that took.
func (r *Replica) MarkApplied(seq clustermap.Seq, took time.Duration) {
	r.applied = seq
	r.replayTime += took
	r.host.stats.Applied++
}
