package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

// This file is a replica's part in a standby. It has no leader there. Its node pulls the source's committed entries, and it
// logs them at their own positions, but applies only as far as the map allows (S2). So it can always go back to the instant.

// holdingsInterval is the least time between two reports of what the replicas hold.
const holdingsInterval = 100 * time.Millisecond

// pulling is what a replica knows of its source, under one assignment.
type pulling struct {
	// matched is the last entry known to be the same as the source's.
	matched clustermap.Seq
	// lost says that the source's logs do not continue this one.
	lost bool
	// goal is the end of an instant that the replica is applying, and goalTime its time. readyTo is that of the last goal that it reached.
	goal              clustermap.Seq
	goalTime, readyTo int64
}

// A Need is what a replica wants from its source.
type Need uint8

const (
	// NeedsNothing is that of any replica outside a standby, and of one that can only wait to be discarded.
	NeedsNothing Need = iota
	// NeedsEntries asks for those after its End.
	NeedsEntries
	// NeedsBase asks for a snapshot. Only an empty replica does, so no base costs a copy of the instant (S4).
	NeedsBase
)

func (r *Replica) pulls() bool { return r.config.Phase == clustermap.Following }

// isDiscarded reports whether the map has the copy stay empty. It then hears nobody.
func (r *Replica) isDiscarded() bool { return r.discardedFor != 0 }

// Need says what the replica wants from its source now.
func (r *Replica) Need() Need {
	switch {
	case !r.pulls() || r.busy || r.isDiscarded():
		return NeedsNothing
	case !r.pull.lost && !r.Unfit():
		return NeedsEntries
	case r.End().Seq == 0:
		return NeedsBase
	}
	return NeedsNothing
}

// isOfKnownGeneration reports whether something that was pulled can be told from what a promotion will write.
func (r *Replica) isOfKnownGeneration(at clustermap.Position) bool {
	source := r.host.clusterMap.Standby.Source
	return source != nil && at.Epoch.Generation() <= source.Generation
}

// TakePulled logs committed entries of the source, if they follow the end of the log. With none, it takes note that the
// source can't go on from there. It calls done, perhaps at once, when the entries no longer wait for the disk.
func (h *Host) TakePulled(after clustermap.LogPosition, entries []replog.Entry, done func()) {
	defer h.afterSync(done)
	r := h.Replica(after.Partition)
	if r == nil || r.Need() != NeedsEntries || r.End() != after.Position {
		return
	}
	if r.pull.lost = len(entries) == 0; r.pull.lost {
		return
	}
	for i := 0; i < len(entries) && r.isOfKnownGeneration(entries[i].Position); i++ {
		e := &entries[i]
		r.appendEntry(e.Position, e.Time, e.Seed, e.Payload)
	}
	r.pull.matched = r.End().Seq
	r.writeLog()
}

// TakeBase gives the Host a snapshot from the source. If it returns true it has begun to install it, and calls installed when that is done.
func (h *Host) TakeBase(id clustermap.PartitionID, base Snapshot, installed func()) bool {
	r := h.Replica(id)
	if r == nil || r.Need() != NeedsBase || !r.isOfKnownGeneration(base.Position()) {
		return false
	}
	r.pull = pulling{}
	r.replaceWith(base, installed)
	return true
}

// commitPulled lets the replica apply up to the map's limit, as far as its log is known to be the source's (S2).
// A limit may be an end that never committed (C5). What a later epoch has put in its place is from after the cut.
func (r *Replica) commitPulled() {
	committed, _ := r.history.At(r.commit)
	limit := r.host.clusterMap.Standby.Limit(r.id, committed)
	if broken.Rule("S2 a standby applies all that it has pulled") {
		limit = r.End()
	}
	if r.history.Holds(limit) {
		r.pull.matched = max(r.pull.matched, limit.Seq)
	}
	if through := min(limit.Seq, r.history.LastUpTo(limit.Epoch), r.pull.matched, r.synced); through > r.commit {
		r.commit = through
		r.Touch()
	}
}

// returnToInstant gives up the source's entries past the instant, as a promoted replica is sealed (S5). They stay on the disk
// until the new generation's replace them, so a restart does this again. A copy that has applied any is left for a snapshot.
func (r *Replica) returnToInstant() {
	standby := &r.host.clusterMap.Standby
	if standby.Role != clustermap.Promoting || r.End().Epoch.Generation() >= standby.Promotion.Generation || broken.Rule("S5 a promoted log is not cut back") {
		return
	}
	if end := standby.Instant.Ends[r.id]; r.history.Holds(end) && r.commit <= end.Seq && end != r.End() {
		r.writeLog()
		r.cutLog(end.Seq)
		r.noteWhenSynced() // the cut has voided a sync under way, and no entry need follow
	}
}

// mustDiscard reports whether the copy has yet to be deleted for an assignment that asks for that.
func (r *Replica) mustDiscard(assignment clustermap.Replica) bool {
	if !assignment.Discard {
		r.discardedFor = 0
		return false
	}
	isNew := r.discardedFor != assignment.Since
	r.discardedFor, r.host.reportNow = assignment.Since, true
	return isNew
}

// noteStandby follows a change in the cluster's role, its source or its instant.
func (h *Host) noteStandby(previous *clustermap.Standby) {
	next := &h.clusterMap.Standby
	h.reviewClosing()
	for _, r := range h.replicas {
		if r == nil || r.busy {
			continue
		}
		if next.Role != previous.Role || next.Peer != previous.Peer {
			r.pull = pulling{}
			r.noteClosing()
		}
		if r.pulls() {
			r.commitPulled()
		}
	}
}

// holdings describes the replicas that the controllers of a standby must know of, unless it has just done so.
func (h *Host) holdings() (holdings []control.Holding) {
	if h.clusterMap.Standby.Changed == 0 || h.now-h.holdingsAt < holdingsInterval {
		return nil
	}
	h.holdingsAt = h.now
	for _, r := range h.replicas {
		if r != nil && r.since != 0 && (r.pulls() || r.isDiscarded()) {
			holdings = append(holdings, r.holding())
		}
	}
	return holdings
}

// holding counts as applied all that the replica is already free to apply.
func (r *Replica) holding() control.Holding {
	holding := control.Holding{Partition: r.id, Since: r.since, Discarded: r.isDiscarded() && !r.busy}
	if holding.Lost = !r.busy && !r.isDiscarded() && r.Need() == NeedsNothing; r.busy || r.Unfit() {
		return holding
	}
	holding.Applied, _ = r.history.At(min(r.commit, r.synced))
	holding.ReadyTo = r.readyTo()
	for _, end := range r.history.Ends {
		last, _ := r.history.At(min(end.Seq, r.synced))
		if last.Epoch == end.Epoch && last.Seq > holding.Applied.Seq {
			holding.Synced = append(holding.Synced, last)
		}
	}
	return holding
}

// readyTo keeps to one goal until that is reached, since a busy replica may never be seen to have applied the newest instant.
func (r *Replica) readyTo() int64 {
	pull, instant := &r.pull, r.host.clusterMap.Standby.Instant
	if instant == nil || r.host.machine.Warming(r.id) {
		return pull.readyTo
	}
	if r.applied >= pull.goal {
		pull.readyTo, pull.goal, pull.goalTime = pull.goalTime, instant.Ends[r.id].Seq, instant.Time
	}
	if r.applied >= pull.goal {
		pull.readyTo = pull.goalTime
	}
	return pull.readyTo
}
