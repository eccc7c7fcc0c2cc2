package controller

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Raft draws its election timeouts from a source that cannot be seeded. So only a
// leader is ever ticked, and a follower campaigns by the timers here.
const (
	beatInterval = 50 * time.Millisecond
	// quorumCheckBeats is how long a leader carries on without hearing a majority.
	quorumCheckBeats = 10
	// loyalty is how long after a leader's last word a follower refuses to help replace it.
	loyalty = 4 * beatInterval
	// electionTimeout is the least wait before campaigning; up to half as much again is drawn.
	electionTimeout = 6 * beatInterval
	// hurryStep spaces the followers' campaigns when their leader's link closes, so that votes don't split.
	hurryStep = 25 * time.Millisecond
)

type timers struct {
	nextBeat   time.Time
	electionAt time.Time
	leaderSeen time.Time
	leaderTerm uint64
	// stranded is how long there has been cause to leave the group, up to judgedAt.
	stranded time.Duration
	judgedAt time.Time
}

func (g *group) tick() {
	now, status := g.core.now, g.raft.BasicStatus()
	switch {
	case status.RaftState == raft.StateLeader:
		if !now.Before(g.nextBeat) {
			g.nextBeat = now.Add(beatInterval)
			g.sawLeader()
			g.excuseSlowFollowers()
			g.raft.Tick()
		}
	case status.RaftState == raft.StateCandidate && slices.ContainsFunc(g.core.seats, g.mayBePaused): // it may be syncing its vote
	case !now.Before(g.electionAt):
		g.postponeElection()
		_ = g.raft.Campaign() // does nothing for a learner
	case status.Lead != raft.None && now.Sub(g.leaderSeen) > loyalty:
		_ = g.raft.ForgetLeader()
	}
}

func (g *group) sawLeader() {
	g.leaderSeen, g.leaderTerm = g.core.now, g.raft.BasicStatus().GetTerm()
	g.postponeElection()
}

// postponeElection waits longer after each term that has gone by without a leader, as on slow disks.
// A controller that is slow itself waits longer still, since it would make no better leader.
func (g *group) postponeElection() {
	wasted := max(g.raft.BasicStatus().GetTerm()-g.leaderTerm, 1) - 1
	timeout := electionTimeout << min(wasted, 3)
	g.electionAt = g.core.now.Add(timeout + g.core.pauses.patience() + time.Duration(g.core.config.Random.Int64N(int64(timeout/2))))
}

// hurryIfLeader campaigns early. If the leader is alive after all, the pre-vote fails and no harm is done.
func (g *group) hurryIfLeader(seat Seat) {
	if leader := RaftID(g.raft.BasicStatus().Lead); leader.seat() == seat {
		seats := Seat(len(g.core.seats))
		turn := (g.core.config.Seat - seat + seats) % seats
		_ = g.raft.ForgetLeader()
		g.electionAt = g.core.now.Add(time.Duration(turn) * hurryStep)
	}
}
