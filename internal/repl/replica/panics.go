package replica

import "lanternfall.example/tallow/internal/base/broken"

// This file has the rules for entries that panic, P1 to P3 in docs/failover.md. A panic may happen on one
// replica only, so it is no outcome. The replica takes the entry back and stops before it. Its data is
// sound up to there, and it goes on logging.

// stopAt answers no request, since another replica may yet run the entry (P1).
func (r *replica) stopAt(c *runningCall) {
	if broken.Rule("P1 a replica passes over an entry that panics") {
		r.host.Machine.Apply(r.id, c.entry, r.host.calls.Open(nil), nil, r.share.slice())
		r.endEntry(c)
		return
	}
	r.host.stats.Quarantines++
	r.panickedAt, r.follow.reply = c.entry.Position, true
	r.giveUpEntry(c)
	r.inflight.abandon()
	r.announceCommit()
	r.watch()
}

func (r *replica) panicked() bool { return r.panickedAt.Seq != 0 }

// unfit reports whether the copy can apply nothing more, so that it must not serve, and a leader must give way (P2).
func (r *replica) unfit() bool { return r.damaged || r.panicked() }

// replaceIfPanicked copies afresh a follower that has stopped at an entry that this leader has run (P3).
func (f *follower) replaceIfPanicked() {
	if broken.Rule("P3 a backup that panicked is not copied afresh") {
		return
	}
	if f.state == streaming && f.applied < f.panickedAt && f.panickedAt <= f.replica.applied {
		f.copy()
	}
}
