package replica

import "testing"

// backupsBothWays runs a test with each backup as the fast one.
func backupsBothWays(t *testing.T, test func(c *testCluster, fast, slow *testNode)) {
	c := newTestCluster(t)
	test(c, c.partner, c.standby)
	c = newTestCluster(t)
	test(c, c.standby, c.partner)
}

func TestCommitWaitsOnlyForTheFasterBackup(t *testing.T) {
	backupsBothWays(t, func(c *testCluster, fast, _ *testNode) {
		for range 5 {
			c.write(0)
			c.round(c.primary, fast)
			c.expectServed(1, "after one round with one backup")
		}
	})
}

func TestAnsweredWriteHasLeftForTheSlowerBackup(t *testing.T) {
	backupsBothWays(t, func(c *testCluster, fast, slow *testNode) {
		for range 5 {
			c.write(0)
			c.round(c.primary, fast)
			c.expectServed(1, "after one round with one backup")
			slow.turn() // its sync never ends, and so neither does its first round
			if has, want := slow.host.Replica(0).End(), c.primary.host.Replica(0).End(); has != want {
				t.Fatalf("%v was answered, and the slower backup was sent only %v", want, has)
			}
		}
	})
}

// With thousands of partitions, each step begins with dozens of cache misses.
func TestWriteTakesTwoStepsAtItsPrimaryAndOneAtEachBackup(t *testing.T) {
	const writes = 10
	c := newTestCluster(t)
	for range writes {
		c.write(0)
		c.round(c.primary, c.partner)
		c.round(c.standby)
	}
	c.expectServed(writes, "at the end")
	if c.primary.steps != 2*writes || c.partner.steps != writes || c.standby.steps != writes {
		t.Errorf("%d writes took %d, %d and %d steps", writes, c.primary.steps, c.partner.steps, c.standby.steps)
	}
}

func TestSlowerBackupGetsNoMoreFramesThanTheFaster(t *testing.T) {
	backupsBothWays(t, func(c *testCluster, fast, slow *testNode) {
		for range 5 {
			for range 3 {
				c.write(0)
				c.write(1)
			}
			c.round(c.primary, fast)
		}
		if slow.frames > fast.frames {
			t.Errorf("the slower backup was sent %d frames, and the faster %d", slow.frames, fast.frames)
		}
	})
}
