package controller

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Machines that are rolled back with their memory found no new group, and can't tell that from having been suspended.
// Either way they have missed some time. So a leader that has slept holds every partition, as a founder does (R15).

// leastSleep is less than it takes to save a machine and restore it.
const leastSleep = 5 * time.Second

// sleep notices by the wall clock that the process has missed some time.
type sleep struct {
	ranAt time.Time
	// wokeAt is zero unless that has yet to be dealt with.
	wokeAt time.Time
	// inherited is the time that the last leader kept. A new one goes by it until it has its own from the nodes.
	inherited clock.Anchor
}

func (c *Core) noteSleep() {
	s, wall := &c.sleep, c.now.Round(0)
	switch {
	case c.group == nil:
		*s = sleep{}
	case wall.Sub(s.ranAt) >= leastSleep && !broken.Rule("R15 controllers never sleep by their own clocks"):
		s.wokeAt = c.now
	case c.Role() != Leader && c.group.leaderSeen.Sub(s.wokeAt) > strandedAfter: // that leader is awake, or has seen to it
		s.wokeAt = time.Time{}
	}
	s.ranAt = wall
}

// anchor returns the cluster's time as this controller last knew it.
func (c *Core) anchor() clock.Anchor {
	if c.leader != nil && c.leader.keeper.Anchor().Time != 0 {
		c.sleep.inherited = c.leader.keeper.Anchor()
	}
	return c.sleep.inherited
}

// tellTime adds the leader's time to its presence.
func (c *Core) tellTime(presence *Presence) {
	if anchor := c.anchor(); c.leader != nil && c.state.Map.Level >= clustermap.Level6 {
		presence.ClockEpoch, presence.Time = anchor.Epoch, anchor.TimeAt(c.now)
	}
}

func (c *Core) hearTime(presence *Presence) {
	if presence.Time != 0 && !broken.Rule("R15 a new leader forgets the last one's time") {
		c.sleep.inherited = clock.Anchor{Epoch: presence.ClockEpoch, Time: presence.Time, At: c.now}
	}
}

// compareTime notices a sleep before this machine's clock has been set. A node that stays ahead counts only once.
func (l *leader) compareTime(report *control.Report) {
	behind, known := l.core.anchor().Behind(l.core.now, report.Clock)
	if !known {
		return
	}
	if behind-l.behind[report.From.Node] >= leastSleep && !broken.Rule("R15 controllers never sleep by the nodes' time") {
		l.core.sleep.wokeAt, l.behind[report.From.Node] = l.core.now, behind
	}
	l.behind[report.From.Node] = min(l.behind[report.From.Node], behind)
}

// mayAnswer reports whether a node may be sent the map, and notes that it will be. A new leader issues versions before it
// hears any node. If it then finds that it has slept, those may repeat forgotten ones, so it disowns them before anybody has them.
func (l *leader) mayAnswer() bool {
	if l.core.sleep.wokeAt.IsZero() || l.core.state.Map.Level < clustermap.Level6 {
		l.unsentAfter = 0
	}
	return l.unsentAfter == 0
}
