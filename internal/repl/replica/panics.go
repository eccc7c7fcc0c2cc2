package replica

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has the rules for entries that panic, P1 to P3 in docs/failover.md. A panic may happen on one
// replica only, so it is no outcome. The replica takes the entry back and stops before it. Its data is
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
	if broken.Rule("P3 a backup that panicked is not copied afresh") {
		return
	}
	if f.state == streaming && f.applied < f.panickedAt && f.panickedAt <= f.replica.applied {
		f.copy()
	}
}
