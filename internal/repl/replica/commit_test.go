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
