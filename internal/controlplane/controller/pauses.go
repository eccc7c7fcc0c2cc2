package controller

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A controller says nothing while it syncs or waits for a CPU. If its leader took that for a cut, it would step down,
// and the election would need more syncs from the same disk. So each controller measures its own pauses, and the others allow for them.

const (
	// A pause counts from leastPause, and for pauseMemory. It earns twice its length in patience, up to mostPatience.
	leastPause   = 2 * beatInterval
	pauseMemory  = 10 * time.Second
	mostPatience = 5 * time.Second
)

// pauses has the longest recent gap between two calls of Advance.
type pauses struct {
	ranAt, longestAt time.Time
	longest          time.Duration
}

func (p *pauses) noteRun(now time.Time) {
	if now.Sub(p.longestAt) > pauseMemory {
		p.longest = 0
	}
	if gap := now.Sub(p.ranAt); !p.ranAt.IsZero() && gap >= max(leastPause, p.longest/2) {
		p.longest, p.longestAt = max(p.longest, min(gap, mostPatience/2)), now
	}
	p.ranAt = now
}

// patience is how long this controller's silence may mean nothing.
func (p *pauses) patience() time.Duration { return 2 * p.longest }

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
