package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// flap has cut hold for down and then not for up, over and over.
func (c *crew) flap(cut func(a, b clustermap.NodeID) bool, down, up, duration time.Duration) {
	for range duration / (down + up) {
		c.cut = noCut
		c.work(up)
		c.cut = cut
		c.work(down)
	}
}

func (c *crew) expectUnreachable(nodes ...clustermap.NodeID) {
	c.Helper()
	if unreachable := c.director.Outlook().Unreachable; !slices.Equal(unreachable, nodes) {
		c.Fatalf("%v are unreachable, not %v", unreachable, nodes)
	}
}

func TestALinkThatWorksOnlyForMomentsEmptiesOneNodeOnce(t *testing.T) {
	for name, test := range map[string]struct {
		cut      func(a, b clustermap.NodeID) bool
		down, up time.Duration
	}{
		"short stalls on one link":  {cutBetween(1, 2), 2500 * time.Millisecond, time.Second / 2},
		"short stalls on all links": {cutOff(1), 2500 * time.Millisecond, time.Second / 2},
		"long cuts":                 {cutOff(1), 9 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCrew(t, 4)
			c.flap(test.cut, test.down, test.up, 8*testGrace)
			c.expectWhole(1)
			c.expectUnreachable(1)

			version, policy := c.state.Map.Version, c.director.Policy
			c.flap(test.cut, test.down, test.up, 10*testGrace)
			c.director = NewDirector(c.state, c.now)
			c.director.Policy = policy
			if c.flap(test.cut, test.down, test.up, 10*testGrace); c.state.Map.Version != version {
				t.Fatalf("the map has changed %d more times", c.state.Map.Version-version)
			}

			c.cut = noCut
			c.work(3 * testGrace)
			if c.expectWhole(); replicasOn(c.state.Map, 1) == 0 {
				t.Error("once the link is mended the node stays empty")
			}
		})
	}
}

func TestALinkThatWorksAFifthOfTheTimeEmptiesNoNode(t *testing.T) {
	for _, up := range []time.Duration{time.Second / 2, 2 * time.Second} {
		c := newZonedCrew(t, 4)
		for range 30 * testGrace / (5 * up) {
			c.flap(cutOff(1), 4*up, up, 5*up)
			c.expectUnreachable()
		}
	}
}

func TestHiccupsDoNotCompleteTheGracePeriodOfAnOutageThatHasEnded(t *testing.T) {
	c := newZonedCrew(t, 4)
	c.cut = cutOff(1)
	c.work(testGrace - time.Second)
	for range 40 {
		c.flap(cutOff(1), time.Second/2, time.Second/2, time.Second)
		c.expectUnreachable()
	}
}

func TestShortStallsOnAMendedLinkNeedAWholeGracePeriod(t *testing.T) {
	c := newZonedCrew(t, 4)
	c.cut = cutBetween(1, 2)
	c.work(3 * testGrace)
	c.cut = noCut
	c.work(testGrace + 2*time.Second)
	c.flap(cutBetween(1, 2), 2500*time.Millisecond, time.Second/2, testGrace)
	c.expectUnreachable()
	c.flap(cutBetween(1, 2), 2500*time.Millisecond, time.Second/2, 8*testGrace)
	if len(c.director.Outlook().Unreachable) != 1 {
		t.Error("neither end is avoided")
	}
}
