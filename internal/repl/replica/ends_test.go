package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func (c *testCluster) rounds(count int) {
	for range count {
		c.round(c.nodes()...)
	}
}

func (c *testCluster) expectConfirmed(ends *Ends, want int, when string) {
	c.t.Helper()
	if confirmed, _ := ends.Confirmed(); len(confirmed) != want {
		c.t.Fatalf("%s, %d ends are confirmed, want %d", when, len(confirmed), want)
	}
}

// check runs the last step of a cut, with the given backups answering.
func (c *testCluster) check(ends *Ends, backups ...*testNode) {
	ends.Check()
	c.confirm(ends, backups...)
}

func (c *testCluster) confirm(ends *Ends, backups ...*testNode) {
	for range 3 {
		ends.Confirmed()
		c.primary.turn()
		c.round(backups...)
	}
}

func TestHoldKeepsBackOnlyLaterWrites(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	ends := c.primary.host.HoldEnds()
	c.write(0)
	c.write(1)
	c.read(2)
	c.rounds(5)
	c.expectServed(2, "during the hold")
	if c.primary.host.HoldEnds() != nil {
		t.Error("a second hold began during the first")
	}
	ends.Check()
	c.primary.turn()
	c.expectServed(2, "at the release, without another round")
	c.confirm(ends, c.partner)
	c.expectConfirmed(ends, testPartitions, "after a whole hold")
}

func TestEndThatACommitHasPassedIsVoid(t *testing.T) {
	c := newTestCluster(t)
	held, unheld := c.primary.host.HoldEnds(), c.primary.host.Ends()
	held.Resume()
	c.write(1)
	c.rounds(3)
	c.expectServed(1, "after the hold ran out")
	c.check(held, c.partner)
	c.expectConfirmed(held, testPartitions-1, "after the hold ran out")
	c.check(unheld, c.partner)
	c.expectConfirmed(unheld, testPartitions, "on the node that is never held")
}

func TestLateTimerDoesNotEndTheNextHold(t *testing.T) {
	c := newTestCluster(t)
	first := c.primary.host.HoldEnds()
	first.Check()
	c.primary.host.HoldEnds()
	first.Resume()
	c.write(0)
	c.rounds(3)
	c.expectServed(0, "during the second hold")
}

func TestDeposedPrimaryConfirmsNoEnd(t *testing.T) {
	c := newTestCluster(t)
	ends := c.primary.host.Ends()
	next := *c.primary.host.clusterMap
	next.Version, next.Partitions = 2, nil
	for _, p := range c.primary.host.clusterMap.Partitions {
		sealed := *p
		sealed.Changed, sealed.Epoch, sealed.Phase, sealed.Leader = 2, 2, clustermap.Sealing, clustermap.Member{}
		next.Partitions = append(next.Partitions, &sealed)
	}
	c.partner.host.SetMap(&next)
	c.standby.host.SetMap(&next)
	c.check(ends, c.partner, c.standby)
	c.expectConfirmed(ends, 0, "with both backups sealed")
	c.primary.host.SetMap(&next)
	c.expectConfirmed(ends, 0, "once it knows that it was deposed")
}
