package controller

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A controller says nothing while it syncs or waits for a CPU. If its leader took that for a cut, it would step down,
// and the election would need more syncs from the same disk. So each controller measures its own pauses, and the others allow for them.

const (
	// A pause counts from leastPause, and for pauseMemory. Repeated, it earns twice its length in patience, up to mostPatience.
	leastPause   = 2 * beatInterval
	pauseMemory  = 10 * time.Second
	mostPatience = 5 * time.Second
)

// pauses has the longest gap between calls of Advance that has lately come twice. A single one, as when
// a machine is frozen, foretells no other, and would only slow the next election.
type pauses struct {
	ranAt            time.Time
	single, repeated pause
}

type pause struct {
	length time.Duration
	at     time.Time
}

// note keeps the longest pause for as long as others come near it.
func (p *pause) note(length time.Duration, now time.Time) {
	if now.Sub(p.at) > pauseMemory {
		p.length = 0
	}
	if length >= max(leastPause, p.length/2) {
		p.length, p.at = max(p.length, length), now
	}
}

func (p *pauses) noteRun(now time.Time) {
	var gap time.Duration
	if !p.ranAt.IsZero() {
		gap = min(now.Sub(p.ranAt), mostPatience/2)
	}
	p.repeated.note(min(gap, p.single.length), now)
	p.single.note(gap, now)
	p.ranAt = now
}

// patience is how long this controller's silence may mean nothing.
func (p *pauses) patience() time.Duration { return 2 * p.repeated.length }

// mayBePaused reports whether a fellow member has fallen silent, for no longer than it has earned.
func (g *group) mayBePaused(w seatWatch) bool {
	silence := g.core.now.Sub(w.heard)
	return w.group == g.id && silence > presenceInterval+beatInterval && silence < w.Patience
}

// excuseSlowFollowers answers a leader's heartbeat for each follower that may only be in a pause.
// The answer counts for Raft's check of the quorum, on which no commit depends.
func (g *group) excuseSlowFollowers() {
	c := g.core
	for _, w := range c.seats {
		if g.mayBePaused(w) {
			_ = g.raft.Step(&raftpb.Message{ // fails only for one that is not a member
				Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(w.id)), To: new(uint64(c.id)), Term: new(g.raft.BasicStatus().GetTerm()),
			})
		}
	}
}
