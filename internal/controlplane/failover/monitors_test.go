package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// monitor adds the complaints about nodes with which the report's sender need share nothing.
func (c *crew) monitor(report *control.Report) {
	self := report.From
	if told := c.director.MonitoredBy(self); len(told) > 0 && c.monitors != nil {
		c.monitors[self] = told
	}
	report.Monitoring = len(c.monitors[self]) > 0
	for _, member := range c.monitors[self] {
		if c.cut(self.Node, member.Node) {
			report.Suspects = append(report.Suspects, member)
		}
	}
}

// newZonedCrew has nodes 1, 4 and so on in one zone.
func newZonedCrew(t *testing.T, nodes int) *crew {
	c := newCrew(t, nodes, 48)
	c.monitors = make(map[clustermap.Member][]clustermap.Member)
	for node := range clustermap.NodeID(nodes) {
		c.restartInZone(node + 1)
		c.work(testGrace / 2)
	}
	c.work(4 * testGrace)
	c.expectWhole()
	return c
}

func cutBetween(one, other clustermap.NodeID) func(a, b clustermap.NodeID) bool {
	return func(a, b clustermap.NodeID) bool { return a == one && b == other || a == other && b == one }
}

// expectRest checks that the map stays as it is for longer than any pause between two tries.
func (c *crew) expectRest() {
	c.Helper()
	version := c.state.Map.Version
	if c.work((longestRetryPause + 2) * testGrace); c.state.Map.Version != version {
		c.Fatalf("the map has changed %d more times", c.state.Map.Version-version)
	}
}

func TestALastingCutMovesReplicasOnceAndItsEndMovesThemBack(t *testing.T) {
	zones := func(a, b clustermap.NodeID) bool { return a%3+b%3 == 3 }
	for name, test := range map[string]struct {
		nodes int
		cut   func(a, b clustermap.NodeID) bool
	}{
		"two nodes":          {6, cutBetween(1, 2)},
		"a zone's only node": {4, cutBetween(1, 2)},
		"two zones":          {6, zones},
		"a node and all":     {6, cutOff(2)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCrew(t, test.nodes)
			c.cut = test.cut
			c.work(10 * testGrace)
			c.expectRest()

			policy := c.director.Policy
			c.director = NewDirector(c.state, c.now)
			c.director.Policy = policy
			c.expectRest()

			c.cut = noCut
			c.work(3 * testGrace)
			c.expectWhole()
			for _, node := range c.state.Map.Nodes {
				if replicasOn(c.state.Map, node.ID) == 0 {
					t.Errorf("node %d is still empty", node.ID)
				}
			}
		})
	}
}

// With few partitions, a refilled node need share none with an old peer.
func TestAMendedOutageTakesNoGraceFromTheNext(t *testing.T) {
	const nodes = 12
	for victim := clustermap.NodeID(2); victim <= nodes; victim++ {
		c := newCrew(t, nodes, 16)
		c.monitors = make(map[clustermap.Member][]clustermap.Member)
		c.work(4 * testGrace)
		c.cut = cutOff(1)
		c.work(3 * testGrace)
		c.cut = noCut
		c.work(8 * testGrace)
		if replicasOn(c.state.Map, 1) == 0 {
			t.Fatal("node 1 is still empty")
		}
		c.cut = cutOff(victim)
		c.work(testGrace * 6 / 10)
		if unreachable := c.director.Outlook().Unreachable; len(unreachable) > 0 {
			t.Errorf("a short cut of node %d has %v shunned", victim, unreachable)
		}
	}
}

func TestABrokenLinkIsBlamedOnTheEndThatItsZoneCanSpare(t *testing.T) {
	c := newZonedCrew(t, 4)
	c.cut = cutBetween(1, 2)
	c.work(3 * testGrace)
	c.expectWhole(1)
}

func TestANodeWithABrokenLinkTakesADeadOnesPlaceIfNoOtherCan(t *testing.T) {
	c := newZonedCrew(t, 4)
	c.cut = cutBetween(1, 2)
	c.work(3 * testGrace)
	c.quiet[3] = true
	c.work(3 * testGrace)
	served := 0
	for _, p := range c.state.Map.Partitions {
		if p.Leader.Node != 4 {
			continue
		}
		if served++; !slices.Contains(p.InSync, c.member(1)) || !slices.Contains(p.InSync, c.member(2)) {
			t.Fatalf("partition %d is in sync on %v", p.ID, p.InSync)
		}
	}
	if served == 0 {
		t.Fatal("node 4 leads nothing")
	}
	c.work(3 * testGrace)
	c.expectRest()
}

func TestALinkThatFlickersIsNotShunnedForLongerThanItsTroubleLasted(t *testing.T) {
	c := newZonedCrew(t, 3)
	c.cut = cutBetween(1, 2)
	c.work(2 * testGrace)
	for range 8 {
		c.cut = noCut
		c.work(2 * time.Second)
		c.cut = cutBetween(1, 2)
		c.work(time.Second)
	}
	c.restart(4)
	c.work(testGrace)
	c.cut = noCut
	c.work(6 * testGrace)
	if unreachable := c.director.Outlook().Unreachable; len(unreachable) > 0 {
		t.Errorf("%v is still shunned", unreachable)
	}
}

// A node that is deleting its last copy misses the peers that have already left it.
func TestANewLeaderDoesNotShunANodeThatHasJustBeenEmptied(t *testing.T) {
	s := newScript(t)
	s.director = NewDirector(s.state, s.now)
	s.accuse(a, spare)
	s.pass(s.director.Policy.Settle + time.Second)
	if unreachable := s.director.Outlook().Unreachable; len(unreachable) > 0 {
		t.Errorf("%v is shunned", unreachable)
	}
}

func TestHiccupsOnAMendedLinkKeepNoNodeEmpty(t *testing.T) {
	c := newZonedCrew(t, 4)
	c.cut = cutBetween(1, 2)
	c.work(3 * testGrace)
	for range 12 {
		c.cut = noCut
		c.work(testGrace * 3 / 4)
		c.cut = cutBetween(1, 2)
		c.work(600 * time.Millisecond)
	}
	if unreachable := c.director.Outlook().Unreachable; len(unreachable) > 0 || replicasOn(c.state.Map, 1) == 0 {
		t.Errorf("%v is shunned, and node 1 has %d replicas", unreachable, replicasOn(c.state.Map, 1))
	}
}

func TestALinkToADrainedNodeKeepsNoOtherEmpty(t *testing.T) {
	// With five nodes and a death, the drain has nowhere to go but the node that was emptied.
	for nodes, dead := range map[int][]clustermap.NodeID{6: nil, 5: {4}} {
		c := newZonedCrew(t, nodes)
		c.cut = cutBetween(1, 2)
		c.work(3 * testGrace)
		emptied := c.director.Outlook().Unreachable[0]
		drained := 3 - emptied
		c.mustOrder(Order{Memberships: []Membership{{Node: drained, Draining: true}}})
		for _, node := range dead {
			c.quiet[node] = true
		}
		c.work(4 * testGrace)
		c.expectUnreachable()
		if m := c.state.Map; replicasOn(m, emptied) == 0 || replicasOn(m, drained) > 0 {
			t.Fatalf("of %d nodes, the one that stays holds %d replicas, and the drained one %d", nodes, replicasOn(m, emptied), replicasOn(m, drained))
		}
		c.expectRest()
	}
}
