package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file keeps a primary from logging faster than it and its backups apply. A request that is still held can be
// refused or dropped, and an entry in the log cannot, so any queue should form outside it.

const (
	// logAhead is how much work the log may hold that has not been applied, and mostAhead how much when commits are slow.
	logAhead, mostAhead = 10 * time.Millisecond, 200 * time.Millisecond
	// The window stays within these numbers of entries. The most covers a slow sync at the highest rates.
	leastWindow, mostWindow = 2, 4096
	// costMemory is about how many entries the estimate of their cost covers.
	costMemory = 64

	// lagPeriod is how far behind the commits a backup's applying may be, and how often that is judged.
	lagPeriod = 200 * time.Millisecond
	// leastLag is as many entries as a backup's reports may trail by when it keeps up.
	leastLag = 64
)

// A window bounds the entries that a primary has logged and not applied.
type window struct {
	replica *partition
	// entryCost is how long the latest entries ran, on average.
	entryCost time.Duration
}

// noteEntryCost learns from an entry that has run.
func (w *window) noteEntryCost(ran time.Duration) { w.entryCost += (ran - w.entryCost) / costMemory }

// isOpen reports whether a serving primary may log another request. It may not while too few backups work, since that
// request could not commit.
func (w *window) isOpen() bool {
	r := w.replica
	unapplied := r.End().Seq - r.Applied()
	switch {
	case !r.HasWorkingQuorum() || w.outrunsBackups():
		return false
	case unapplied == 0:
		return true
	case r.FillsTail() || unapplied >= mostWindow || w.outrunsRestart(unapplied):
		return false
	case unapplied < leastWindow:
		return true
	}
	return time.Duration(unapplied)*w.entryCost < w.workAllowed() && time.Duration(unapplied)*w.entryInterval() < logAhead
}

// workAllowed grows while the primary has nothing to apply, to what it could have applied in that time.
// Otherwise each commit would bring only logAhead of work, however long it took.
func (w *window) workAllowed() time.Duration {
	r := w.replica
	if r.inflight.writes.Len() == 0 || r.Applied() < r.Commit() {
		return logAhead
	}
	return min(max(r.host.now-r.inflight.writes.Front().started, logAhead), mostAhead)
}

// entryInterval returns the time between two applied entries, as measured while the oldest write has waited, or zero if
// that is too short to tell. On a busy core it is much longer than an entry's own cost. Time spent waiting for a commit
// does not count, since the window must stay open through a slow sync.
func (w *window) entryInterval() time.Duration {
	r := w.replica
	if r.inflight.writes.Len() == 0 {
		return 0
	}
	oldest := r.inflight.writes.Front()
	waited := r.host.now - oldest.started
	if oldest.at.Seq > r.Commit() || waited <= logAhead {
		return 0
	}
	return waited / time.Duration(oldest.place)
}

// backupPace is what a leader knows of how its fastest quorum of backups apply. A failover finds one of those
// level, so a single backup that is slow or catching up holds up nobody.
type backupPace struct {
	began time.Duration // the present period
	// commit, end and applied are as of then.
	commit, end, applied clustermap.Seq
	lagging              bool
	// movedAt is when it was last seen to have applied more, and step how long that had taken.
	movedAt, step time.Duration
}

// lagAllowed is leastLag, or as few entries as take a period to run.
func (w *window) lagAllowed() clustermap.Seq {
	return clustermap.Seq(min(max(lagPeriod/max(w.entryCost, 1), leastWindow), leastLag))
}

// tickPace judges once in a period whether the backups lag. Backups that have stopped applying, as while they load a
// large board, do not count as lagging, or their pause would become the clients'. They have stopped once they take twice
// as long over an entry as they last did.
func (w *window) tickPace() {
	r := w.replica
	pace, now := &r.lead.pace, r.host.now
	if now-pace.began < lagPeriod {
		return
	}
	applied := r.BackupsApplied()
	moved := applied > pace.applied
	if !moved && pace.lagging && now-pace.movedAt < 2*pace.step {
		return // a long entry lengthens the period
	}
	if moved {
		pace.movedAt, pace.step = now, now-pace.movedAt
	}
	pace.lagging = moved && (applied+w.lagAllowed() < pace.commit || pace.lagging && applied < pace.commit)
	r.WatchBackupsApplied(pace.lagging)
	pace.began, pace.commit, pace.end, pace.applied = now, r.Commit(), r.End().Seq, applied
}

// outrunsBackups lets a primary whose backups lag log three entries for each four that they apply.
func (w *window) outrunsBackups() bool {
	r := w.replica
	pace := &r.lead.pace
	if !pace.lagging {
		return false
	}
	applied := max(r.BackupsApplied(), pace.applied)
	return applied+w.lagAllowed() < r.Commit() && r.End().Seq-pace.end >= (applied-pace.applied)*3/4
}

// outrunsRestart narrows the window after a stop of the log, to as many entries as have been applied since. In a
// pipeline whose every write stops the log, the later writes would otherwise be logged again for each of the earlier.
func (w *window) outrunsRestart(unapplied clustermap.Seq) bool {
	r := w.replica
	return r.lead.restartedAt != 0 && r.Applied() < r.lead.restartedAt+unapplied
}
