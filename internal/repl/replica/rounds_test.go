package replica

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestRequestsDuringARoundShareTheNext(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	for id := range clustermap.PartitionID(testPartitions) {
		c.read(id)
		c.write(id)
	}
	c.round(c.nodes()...)
	c.expectServed(1, "after one round")
	c.round(c.nodes()...)
	c.expectServed(2*testPartitions, "after two")
	for name, got := range map[string]int{
		"frames to the partner": c.partner.frames, "frames to the standby": c.standby.frames,
		"own syncs": c.primary.syncs, "partner's syncs": c.partner.syncs, "standby's syncs": c.standby.syncs,
	} {
		if got != 2 {
			t.Errorf("two rounds took %d %s", got, name)
		}
	}
	if c.primary.frames != 4 {
		t.Errorf("two rounds with two backups took %d frames back", c.primary.frames)
	}
}

func TestReadsThatHaveArrivedShareAnEarlyRound(t *testing.T) {
	c := newTestCluster(t)
	c.service(0).read()
	c.primary.host.BeginEarlyRounds()
	if c.partner.frames != 1 {
		t.Fatalf("%d frames left before the other reads ran", c.partner.frames)
	}
	c.service(0).read()
	c.service(1).read()
	c.primary.host.EndEarlyRounds()
	c.primary.turn()
	c.read(2)
	c.round(c.partner)
	c.expectServed(3, "after the early round")
	c.round(c.partner)
	c.expectServed(1, "after the next")
	if c.partner.frames != 2 {
		t.Errorf("two rounds took %d frames", c.partner.frames)
	}
}

func TestEchoLeavesBeforeABackupsOwnReadsRun(t *testing.T) {
	c := newTestCluster(t)
	c.read(0)
	c.partner.receive()
	c.partner.host.BeginEarlyRounds()
	c.primary.turn()
	c.expectServed(1, "before the backup's turn had ended")
	c.partner.host.EndEarlyRounds()
	if c.partner.turn(); c.primary.frames != 1 {
		t.Errorf("the round took %d frames back", c.primary.frames)
	}
}

func TestRoundEndsThoughAFullFrameTookItsEchoEarly(t *testing.T) {
	c := newTestCluster(t)
	c.read(0)
	frame, partner := c.partner.inbox[0], c.partner.host
	c.partner.inbox = nil
	if err := partner.Receive(frame.from, frame.data); err != nil {
		t.Fatal(err)
	}
	partner.startFrame(partner.peer(1), 0)
	partner.flushPeer(partner.peer(1))
	c.round(c.partner)
	c.read(1)
	c.round(c.partner)
	c.expectServed(2, "after two rounds")
}

func TestStandbyStepsInWhenThePartnerIsLate(t *testing.T) {
	c := newTestCluster(t)
	c.read(0)
	c.read(1)
	for range 2 * lateFactor {
		c.round(c.primary, c.standby)
	}
	c.expectServed(2, "with the partner frozen")
	c.read(2)
	c.round(c.primary, c.standby)
	c.expectServed(1, "with the partner known to be late")

	c.settle()
	c.read(0)
	if c.partner.frames != 1 || c.standby.frames != 0 {
		t.Errorf("after it recovered, the partner was sent %d frames and the standby %d", c.partner.frames, c.standby.frames)
	}
}

func TestReadsGoOnWhileNoBackupSyncs(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	c.read(1)
	for range 3 {
		c.now += c.primary.host.tuning.Tick
		for _, n := range c.nodes() {
			n.turn()
			for _, p := range n.host.peers {
				n.host.tickRounds(p)
			}
			n.turn()
		}
		c.primary.finishSync()
	}
	c.expectServed(1, "with only the primary's disk working")
}

func TestHotPartitionWaitsForNoRound(t *testing.T) {
	c := newTestCluster(t)
	c.primary.host.Replica(0).lead.heat.hot = true
	c.write(0)
	c.write(0)
	c.round(c.nodes()...)
	c.expectServed(2, "after one round")
}

func TestLongWriteWaitsForNoRound(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	c.writeBytes(1, bytes.Repeat([]byte("call"), fullBatchBytes/4))
	c.round(c.nodes()...)
	c.expectServed(2, "after one round")
}

func TestHeatComesAtOnceAndGoesSlowly(t *testing.T) {
	tuning := DefaultTuning()
	var h heat
	second := func(entries clustermap.Seq) bool {
		h.measure(h.since+time.Second, h.end+entries, &tuning)
		return h.hot
	}
	if second(900) || !second(1100) {
		t.Fatal("a partition should be hot from 1,000 entries a second")
	}
	for i := range 3 * coolAfter {
		if !second(600) {
			t.Fatalf("it cooled after %d s at over half of that", i)
		}
	}
	for i := 1; i <= coolAfter; i++ {
		if hot := second(0); hot != (i < coolAfter) {
			t.Fatalf("after %d idle seconds, hot is %v", i, hot)
		}
	}
}
