package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file is a backup's part in reads at backups, rules B1 to B4. readindex.go has the primary's.
//
// A backup may show only a state that its primary had at some moment while the read was waiting. So it asks the primary
// for a read index, the last entry applied there, and waits until it has applied that too.

// backupReads is what a backup has asked and heard in one epoch. A question is named by the
// latest ticket when it was sent, so it covers all the requests that had arrived by then (B1).
type backupReads struct {
	wanted          bool
	asked, answered uint64
	askedAt         time.Duration
	// ahead has the answers up to which the backup has yet to apply, and reached is the last of the others.
	ahead   fifo.Queue[heardIndex]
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

// IsReadableBackup reports whether the replica may answer reads as a backup.
func (r *Replica) IsReadableBackup() bool {
	h := r.host
	inSync := r.lead == nil && r.config.Phase == clustermap.Active && slices.Contains(r.config.Backups(), h.self)
	return inSync && !h.closed && !h.clusterMap.Restore.UnderWay() && !r.busy && !r.Unfit() && !h.machine.Warming(r.id)
}

// An IndexStanding says whether a backup may show its present state to a read.
type IndexStanding uint8

const (
	// IndexReached means that it may.
	IndexReached IndexStanding = iota
	// IndexAhead means that the read must wait for an index, or for entries to be applied.
	IndexAhead
	// IndexOutOfReach means that this is taking so long that the read should go to the primary.
	IndexOutOfReach
)

// SeekIndex reports whether a backup may show its present state to the reads that had arrived by a ticket. If it has no
// index for them yet, its next step asks the primary.
func (r *Replica) SeekIndex(ticket uint64) IndexStanding {
	h, b := r.host, &r.follow.reads
	mayBeStale, mayBeEarly := broken.If("B1 an earlier question covers a read", b.reached.ticket == 0, ticket > b.reached.ticket), r.applied > b.shown && !broken.Rule("B3 a backup shows what its primary has not applied") // B1, B3
	if !mayBeStale && !mayBeEarly {
		return IndexReached
	}
	if !b.wanted && (mayBeEarly || ticket > b.asked || r.questionIsOverdue()) {
		b.wanted = true
		r.Touch()
	}
	if r.awaitsReadIndex() && h.now-b.waitingSince >= h.tuning.Resend {
		return IndexOutOfReach
	}
	return IndexAhead
}

// questionIsOverdue reports whether the last question or its answer may have been lost.
func (r *Replica) questionIsOverdue() bool {
	h, b := r.host, &r.follow.reads
	return b.answered < b.asked && h.now-b.askedAt >= h.tuning.Tick
}

// awaitsReadIndex disregards a question that was lost long ago, when reads last came.
func (r *Replica) awaitsReadIndex() bool {
	h, b := r.host, &r.follow.reads
	return b.ahead.Len() > 0 || b.answered < b.asked && h.now-b.askedAt < h.tuning.Resend
}

// askForReadIndex keeps one question under way, so that a busier backup asks for more reads at once and not more often.
func (r *Replica) askForReadIndex(leader *peer) {
	h, b := r.host, &r.follow.reads
	if !b.wanted || b.answered < b.asked && !r.questionIsOverdue() {
		return
	}
	if !r.awaitsReadIndex() {
		b.waitingSince = h.now
	}
	b.wanted, b.asked, b.askedAt = false, h.NextTicket(), h.now
	h.stats.ReadIndexes++
	h.send(leader, &message{kind: kindQuestion, partition: r.id, epoch: r.config.Epoch, since: r.since, index: readIndex{ticket: b.asked}})
}

func (b *backupReads) noteAnswer(index heardIndex) {
	if index.ticket <= b.answered {
		return
	}
	b.answered, b.shown = index.ticket, max(b.shown, index.seq)
	if b.ahead.Len() == mostQuestions {
		b.ahead.Truncate(mostQuestions - 1)
	}
	b.ahead.Push(index)
}

// hastenToReadIndex lets a backup apply up to its read index without delay. What the primary has applied is committed,
// and the sync need not wait until a round asks for it.
func (r *Replica) hastenToReadIndex() {
	f := &r.follow
	r.commit = max(r.commit, min(f.reads.shown, f.matched))
	if f.reads.ahead.Len() > 0 && r.synced < f.reads.shown {
		r.host.wantSync = true
	}
}

// AdvanceReadIndex follows the applying of entries. It reports whether the backup has reached a later read index, so that reads may go on (B1).
func (r *Replica) AdvanceReadIndex() (advanced bool) {
	for b := &r.follow.reads; b.ahead.Len() > 0 && (b.ahead.Front().seq <= r.applied || broken.Rule("B1 a backup reads before it has applied the index")); {
		index := b.ahead.Pop()
		b.reached, b.waitingSince = index.readIndex, index.at
		advanced = true
	}
	return advanced
}

// ReadIndex returns the latest that a backup has reached: the entry, and the primary's time when it had applied that.
func (r *Replica) ReadIndex() (seq clustermap.Seq, now int64) {
	return r.follow.reads.reached.seq, r.follow.reads.reached.now
}

// Shown returns the last entry that a backup's primary is known to have applied. No read may see a later one (B3).
func (r *Replica) Shown() clustermap.Seq { return r.follow.reads.shown }
