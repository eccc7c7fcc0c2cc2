package replica

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var rarePayload = []byte("a payload that no other frame has")

func (c *testCluster) writeRare() {
	c.primary.host.Submit(&call.Request{Write: true, Payload: rarePayload})
	c.primary.turn()
}

// overdue lets the primary wait in vain for the standby.
func (c *testCluster) overdue() {
	c.now += c.primary.host.tuning.Resend
	c.primary.turn()
	c.primary.host.replica(0).tick()
	c.primary.turn()
	c.now += c.primary.host.tuning.Heartbeat
	c.primary.turn()
}

func TestEntriesThatAreOnlySlowAreSentOnce(t *testing.T) {
	c := newTestCluster(t)
	var hellos [][]testFrame
	for range 3 {
		c.primary.host.LinkUp(c.standby.host.self) // which probes
		c.primary.turn()
		c.standby.turn()
		hellos, c.primary.inbox = append(hellos, c.primary.inbox), nil
	}
	c.writeRare()
	for _, hello := range hellos {
		c.primary.inbox = hello
		c.overdue()
		c.overdue()
	}
	sent := 0
	for _, frame := range c.standby.inbox {
		sent += bytes.Count(frame.data, rarePayload)
	}
	if sent != 1 {
		t.Errorf("the entry was sent %d times", sent)
	}
}

func TestEntriesThatWereLostAreSentAgain(t *testing.T) {
	c := newTestCluster(t)
	c.writeRare()
	c.overdue()
	c.standby.inbox = nil
	c.overdue()
	c.settle()
	if got, want := c.standby.host.replica(0).end(), c.primary.host.replica(0).end(); got != want {
		t.Errorf("the standby's log ends at %v, and the primary's at %v", got, want)
	}
}

// hugeLog has entries of 16 MiB, and counts the reads that have begun. None ends.
type hugeLog struct {
	instantLog
	reads int
}

func (*hugeLog) Oldest(clustermap.PartitionID) clustermap.Seq       { return 1 }
func (*hugeLog) Longest(clustermap.PartitionID, clustermap.Seq) int { return 16 << 20 }

func (l *hugeLog) Read(clustermap.PartitionID, clustermap.Seq, int, func([]call.Entry)) { l.reads++ }

func TestReadsOfHugeEntriesAreRationedByTheirSize(t *testing.T) {
	laggard := &peer{}
	for name, c := range map[string]struct {
		read func(*replica)
		most int
	}{
		"to send":  {func(r *replica) { (&follower{replica: r, peer: laggard, state: streaming}).replicate() }, 1},
		"to apply": {(*replica).requestBacklog, 3},
	} {
		log := &hugeLog{}
		h := New(Config{Tuning: DefaultTuning(), Ports: Ports{Log: log}})
		for id := range clustermap.PartitionID(100) {
			r := newReplica(h, id, nil)
			r.commit = 1
			r.history.Extend(clustermap.Position{Epoch: 1, Seq: 1})
			r.synced, h.replicas = 1, append(h.replicas, r)
			c.read(r)
		}
		if h.grantBacklogs(); log.reads == 0 || log.reads > c.most {
			t.Errorf("%d entries are read at once, %s them", log.reads, name)
		}
	}
}
