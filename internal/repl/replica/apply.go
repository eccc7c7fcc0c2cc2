package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// This file hands committed entries to the Service, which applies them in order and at its own pace.

// AnnounceCommit tells a leader's backups of its commit point now. They usually hear of it with the next entry, but none
// is logged while a long one is applied, and they should work on that at the same time.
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

// backlogs rations the reading of committed entries back from the log. After a
// restart or a stall thousands of replicas want a chunk at once, and only as many
// get one as fit in Tuning.TailBytes.
type backlogs struct {
	holders []*Replica
	waiting fifo.Queue[*Replica]
}

// RequestBacklog has a later Flush read the entries after the applied one from the log. The replica is then due again.
func (r *Replica) RequestBacklog() {
	if !r.awaitsBacklog {
		r.awaitsBacklog = true
		r.host.backlogs.waiting.Push(r)
	}
}

func (h *Host) grantBacklogs() {
	b := &h.backlogs
	b.holders = slices.DeleteFunc(b.holders, func(r *Replica) bool { return !r.holdsBacklog() })
	held := 0
	for _, r := range b.holders {
		held += r.backlogBytes
	}
	for b.waiting.Len() > 0 && held <= h.tuning.TailBytes {
		if r := b.waiting.Pop(); r.CanApply() {
			r.backlogBytes = r.readBytes(r.applied + 1)
			b.holders, held = append(b.holders, r), held+r.backlogBytes
			r.readBacklog()
		} else {
			r.awaitsBacklog = false
		}
	}
}

// holdsBacklog reports whether the replica is using its part of the memory for such reads. One that cannot apply its
// entries gives them up, so that it does not keep the others waiting.
func (r *Replica) holdsBacklog() bool {
	if !r.CanApply() {
		r.backlog = fifo.Queue[replog.Entry]{}
	}
	return r.readsBacklog || r.backlog.Len() > 0
}

func (r *Replica) readBacklog() {
	// After a cut the Log still has the old entries, until their replacement is written.
	next, rewrites, sound := r.applied+1, r.rewrites, int(max(r.synced, r.applied)-r.applied)
	r.readsBacklog = true
	r.host.log.Read(r.id, next, r.host.tuning.ChunkBytes, func(entries []replog.Entry) {
		if rewrites == r.rewrites && r.applied+1 == next && r.backlog.Len() == 0 {
			r.backlog = fifo.Of(entries[:min(len(entries), sound)])
		}
		r.awaitsBacklog, r.readsBacklog = false, false
		r.Touch()
	})
}
