package replica

import (
	"testing"
	"time"
)

func TestCommitWaitsForEveryBackupThatKeepsPace(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		c := newTestCluster(t)
		first, last := c.partner, c.standby
		if swapped {
			first, last = last, first
		}
		c.write(0)
		for range 10 * lateFactor {
			c.round(c.primary, first)
		}
		c.expectServed(0, "with the write on two disks")
		c.round(last)
		c.expectServed(1, "with it on all three")
	}
}

func TestBackupThatStragglesIsPassedForAWhile(t *testing.T) {
	c := newTestCluster(t)
	h := c.primary.host
	c.write(0)
	c.round(c.primary, c.standby)
	c.now += h.tuning.Straggle
	c.primary.turn()
	h.Replica(0).tick()
	c.primary.turn()
	c.expectServed(1, "once the wait for a frozen backup was over")
	c.write(1)
	c.round(c.primary, c.standby)
	c.expectServed(1, "in another partition")

	c.settle()
	c.now += h.tuning.Sweep
	c.write(0)
	c.round(c.primary, c.standby)
	c.expectServed(0, "after it had recovered, and before it had the write")
}

func TestDeadBackupIsNotWaitedFor(t *testing.T) {
	c := newTestCluster(t)
	c.primary.host.LinkDown(c.partner.host.self)
	c.write(0)
	c.round(c.primary, c.standby)
	c.expectServed(1, "after one round")
}

func TestDistantBackupIsWaitedForAgainUnderLoad(t *testing.T) {
	c := newTestCluster(t)
	h, far := c.primary.host, c.partner
	r := h.Replica(0)
	r.lead.heat.hot = true
	f := r.lead.followers[0]
	f.peer.passedUntil = c.now + h.tuning.Sweep/4
	path := make([][]testFrame, h.tuning.Straggle*4/5/roundTrip)
	for passed := time.Duration(0); passed < 4*h.tuning.Sweep; passed += roundTrip {
		c.write(0)
		far.inbox, path = path[0], append(path[1:], far.inbox)
		if passed%h.tuning.Tick < roundTrip {
			r.tick()
		}
		c.round(far, c.standby, c.primary)
		if passed > h.tuning.Sweep && f.synced < r.commit {
			t.Fatalf("after %v, entry %d is committed, and the backup has only %d", passed, r.commit, f.synced)
		}
	}
}
