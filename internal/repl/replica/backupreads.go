package replica

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file lets a backup answer reads, by rules B1 to B4 of docs/failover.md. readindex.go has the primary's part.
//
// A backup shows only a state that its primary had at some moment while the read was waiting. Until it has
// such a state, the read is held like any other request, which keeps its connection's order.

// backupReads is what a backup has asked and heard in one epoch. A question is named by the
// latest ticket when it was sent, so it covers all the requests that had arrived by then (B1).
type backupReads struct {
	wanted          bool
	asked, answered uint64
	askedAt         time.Duration
	// ahead has the answers up to which the backup has yet to apply, and reached is the last of the others.
	ahead   queue[heardIndex]
	reached readIndex
	// waitingSince is about when the first question after reached was asked.
	waitingSince time.Duration
	// shown is the last entry that the primary is known to have applied.
	shown clustermap.Seq
}

type heardIndex struct {
	readIndex
	at time.Duration
}

// answersAsBackup reports whether a request is better off here than at the primary.
func (r *replica) answersAsBackup(p *pending) bool {
	h := r.host
	return p.AtBackup && !p.Write && r.isReadableBackup() && h.now-p.arrived < h.tuning.Resend
}

func (r *replica) isReadableBackup() bool {
	h := r.host
	inSync := r.lead == nil && r.config.Phase == clustermap.Active && slices.Contains(r.config.Backups(), h.self)
	clusterAllows := h.settings.Level >= clustermap.Level4 && !h.clusterMap.Restore.UnderWay()
	return inSync && clusterAllows && !r.busy && !r.unfit() && !h.Machine.Warming(r.id)
}

// An indexStanding says whether a backup may show its present state to a read.
type indexStanding uint8

const (
	indexReached indexStanding = iota
	indexAhead
	outOfReach
)

// seekIndex has the primary asked if need be, for the reads that had arrived by a ticket.
func (r *replica) seekIndex(ticket uint64) indexStanding {
	h, b := r.host, &r.follow.reads
	mayBeStale, mayBeEarly := broken.If("B1 an earlier question covers a read", b.reached.ticket == 0, ticket > b.reached.ticket), r.applied > b.shown && !broken.Rule("B3 a backup shows what its primary has not applied") // B1, B3
	if !mayBeStale && !mayBeEarly {
		return indexReached
	}
	if !b.wanted && (mayBeEarly || ticket > b.asked || r.questionIsOverdue()) {
		b.wanted = true
		r.touch()
	}
	if r.awaitsReadIndex() && h.now-b.waitingSince >= h.tuning.Resend {
		return outOfReach
	}
	return indexAhead
}

// dispatchAtBackup is dispatch for a read that this backup may answer.
func (a *admission) dispatchAtBackup(p pending) obstacle {
	r, h, b := a.replica, a.replica.host, &a.replica.follow.reads
	switch standing := r.seekIndex(cmp.Or(p.Index.Ticket, p.ticket)); {
	case standing == indexAhead:
		return noReadIndex
	case standing == outOfReach:
		h.redirect(p.Request)
	case r.running != nil:
		return noTurn
	case !r.share.hasTime():
		r.share.yield()
		return noTurn
	case !p.HasReplyMemory(a.retry):
		return noReplyMemory
	case !h.Machine.Prepare(r.id, h.callOf(p.Request), a.retry):
		return notLoaded
	case p.Call.Level > h.settings.Level || p.Call.Crowded:
		h.redirect(p.Request)
	default:
		r.run(&runningCall{call: p.Call, pending: p, now: b.reached.now})
	}
	return none
}

// endBackupRead leaves to the primary whatever has met an overdue key, a lock or one of this node's limits (B4).
func (r *replica) endBackupRead(p pending, progress call.Progress) {
	h := r.host
	if chargeReply(p.Request); progress != call.Finished && !broken.Rule("B4 a backup answers a read that needs the log") || holdsBack(p.Request) {
		h.redirect(p.Request)
		return
	}
	r.inflight.seen.note(p.Conn, r.applied)
	h.stats.BackupReads++
	h.finish(p.Request, call.Done)
}

// questionIsOverdue reports whether the last question or its answer may have been lost.
func (r *replica) questionIsOverdue() bool {
	h, b := r.host, &r.follow.reads
	return b.answered < b.asked && h.now-b.askedAt >= h.tuning.Tick
}

// awaitsReadIndex disregards a question that was lost long ago, when reads last came.
func (r *replica) awaitsReadIndex() bool {
	h, b := r.host, &r.follow.reads
	return b.ahead.len() > 0 || b.answered < b.asked && h.now-b.askedAt < h.tuning.Resend
}

// askForReadIndex keeps one question under way, so that a busier backup asks for more reads at once and not more often.
func (r *replica) askForReadIndex(leader *peer) {
	h, b := r.host, &r.follow.reads
	if !b.wanted || b.answered < b.asked && !r.questionIsOverdue() {
		return
	}
	if !r.awaitsReadIndex() {
		b.waitingSince = h.now
	}
	h.tickets++
	b.wanted, b.asked, b.askedAt = false, h.tickets, h.now
	h.stats.ReadIndexes++
	h.send(leader, &message{kind: kindQuestion, partition: r.id, epoch: r.config.Epoch, since: r.since, index: readIndex{ticket: b.asked}})
}

func (b *backupReads) noteAnswer(index heardIndex) {
	if index.ticket <= b.answered {
		return
	}
	b.answered, b.shown = index.ticket, max(b.shown, index.seq)
	if b.ahead.len() == mostQuestions {
		b.ahead.truncate(mostQuestions - 1)
	}
	b.ahead.push(index)
}

// hastenToReadIndex spares the reads the waits for news of commits, and for the round that asks for a sync.
func (r *replica) hastenToReadIndex() {
	f := &r.follow
	r.commit = max(r.commit, min(f.reads.shown, f.matched))
	if f.reads.ahead.len() > 0 && r.synced < f.reads.shown {
		r.host.wantSync = true
	}
}

// noteReadIndexReached lets the reads go on whose index has been applied (B1).
func (r *replica) noteReadIndexReached() {
	for b := &r.follow.reads; b.ahead.len() > 0 && (b.ahead.front().seq <= r.applied || broken.Rule("B1 a backup reads before it has applied the index")); {
		index := b.ahead.pop()
		b.reached, b.waitingSince = index.readIndex, index.at
		r.admission.retryHeld = true
	}
}
