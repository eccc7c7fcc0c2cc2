package controller

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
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
}

func (c *Core) noteSleep() {
	s, wall := &c.sleep, c.now.Round(0)
	switch {
	case c.group == nil:
		s.wokeAt = time.Time{}
	case wall.Sub(s.ranAt) >= leastSleep && !broken.Rule("R15 controllers never sleep by their own clocks"):
		s.wokeAt = c.now
	case c.Role() != Leader && c.group.leaderSeen.Sub(s.wokeAt) > strandedAfter: // that leader is awake, or has seen to it
		s.wokeAt = time.Time{}
	}
	s.ranAt = wall
}

// compareTime notices a sleep before this machine's clock has been set. A node that stays ahead counts only once.
func (l *leader) compareTime(report *control.Report) {
	behind, known := l.keeper.Behind(l.core.now, report.Clock)
	if !known {
		return
	}
	if behind-l.behind[report.From.Node] >= leastSleep && !broken.Rule("R15 controllers never sleep by the nodes' time") {
		l.core.sleep.wokeAt, l.behind[report.From.Node] = l.core.now, behind
	}
	l.behind[report.From.Node] = min(l.behind[report.From.Node], behind)
}
