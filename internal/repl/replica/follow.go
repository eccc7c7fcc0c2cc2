package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file is a backup's side of replication. It takes the entries that continue its log, and tells the leader how far
// it has synced and applied.

// following is what a replica knows of the leader of its epoch.
type following struct {
	// matched is the last entry known to be the same as the leader's.
	matched clustermap.Seq
	// leaderCommit is the highest commit that it has told of, which may be past matched.
	leaderCommit clustermap.Seq
	acked        clustermap.Seq
	reply        bool // an ack is owed even if nothing more is synced
	greet        bool // a hello is owed
	missed       bool // because an append did not continue this log
	// attempt is that of the leader's latest probe.
	attempt uint32
	// quietUntil spaces out the hellos that a run of unusable appends would cause.
	quietUntil time.Duration

	reads backupReads
}

func (r *Replica) receiveFromLeader(m *message) {
	switch m.kind {
	case kindProbe:
		r.follow.greet, r.follow.attempt = true, max(r.follow.attempt, m.attempt)
	case kindClaim:
		r.receiveClaim(m.claim)
	case kindRelease:
		r.receiveRelease(m.release)
	case kindReadIndex:
		r.follow.reads.noteAnswer(heardIndex{m.index, r.host.now})
	case kindShownAppend:
		r.follow.reads.shown = max(r.follow.reads.shown, m.commit)
		fallthrough
	case kindAppend:
		if !r.accept(m) && r.host.now >= r.follow.quietUntil {
			r.follow.greet, r.follow.missed = true, true
		}
	}
	if r.hastenToReadIndex(); m.kind == kindAppend {
		r.react()
	} else {
		r.Touch()
	}
}

// accept takes an append that continues this log. The log is cut only where an
// entry's epoch differs from the leader's (R9), so a late or repeated append is harmless.
func (r *Replica) accept(m *message) bool {
	if r.damaged || !r.history.Holds(m.prev) {
		return false
	}
	for i := range m.entries {
		e := &m.entries[i]
		if e.Seq <= r.End().Seq {
			if r.history.Holds(e.Position) {
				continue
			}
			if e.Seq <= r.commit {
				return r.refuseToCutCommitted(m.epoch)
			}
			r.cutLog(e.Seq - 1)
		}
		r.appendEntry(e.Position, e.Time, e.Seed, e.Payload)
	}
	f := &r.follow
	f.matched = max(f.matched, m.prev.Seq+clustermap.Seq(len(m.entries)))
	f.reply = f.reply || len(m.entries) == 0
	f.leaderCommit = max(f.leaderCommit, m.commit)
	r.commit = max(r.commit, min(m.commit, f.matched))
	return true
}

// refuseToCutCommitted leaves it to a snapshot to undo entries that a forced
// recovery gave up. Without one, a leader that lacks a committed entry is a bug.
func (r *Replica) refuseToCutCommitted(epoch clustermap.Epoch) bool {
	if committed, _ := r.history.At(r.commit); committed.Epoch.Generation() == epoch.Generation() {
		panic("replica: the leader's log lacks a committed entry")
	}
	return false
}

func (r *Replica) stepFollower() {
	h, f := r.host, &r.follow
	leader := h.peer(r.config.Leader.Node)
	if leader == nil || leader.member != r.config.Leader || !h.onDisk && !broken.Rule("R7 a backup joins before its folder shows its incarnation") {
		return
	}
	r.askForReadIndex(leader)
	// A hello opens the leader's window afresh, so it waits for the disk to catch up.
	h.wantSync = h.wantSync || f.greet
	if f.greet && r.synced == r.End().Seq {
		f.greet, f.quietUntil = false, h.now+h.tuning.Tick
		h.send(leader, &message{kind: kindHello, partition: r.id, epoch: r.config.Epoch,
			attempt: f.attempt, since: r.since, applied: r.applied, panickedAt: r.panickedAt.Seq, damaged: r.damaged, missed: f.missed, history: r.history})
		f.acked, f.missed = 0, false
		return
	}
	if synced := min(f.matched, r.synced); f.reply || synced > f.acked {
		f.reply, f.acked = false, synced
		h.sendWithRound(leader, &message{kind: r.ackKind(), partition: r.id, epoch: r.config.Epoch,
			since: r.since, synced: synced, applied: min(r.applied, f.matched), panickedAt: r.panickedAt.Seq})
	}
}
