package replica

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

var rarePayload = []byte("a payload that no other frame has")

// overdue lets the primary wait in vain for the standby.
func (c *testCluster) overdue() {
	c.now += c.primary.host.tuning.Resend
	c.primary.turn()
	c.primary.host.Replica(0).tick()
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
	c.writeBytes(0, rarePayload)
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
	c.writeBytes(0, rarePayload)
	c.overdue()
	c.standby.inbox = nil
	c.overdue()
	c.settle()
	if got, want := c.standby.host.Replica(0).End(), c.primary.host.Replica(0).End(); got != want {
		t.Errorf("the standby's log ends at %v, and the primary's at %v", got, want)
	}
}

// hugeLog has entries of 16 MiB, and counts the reads that have begun. None ends.
type hugeLog struct {
	testLog
	reads int
}

func (*hugeLog) Oldest(clustermap.PartitionID) clustermap.Seq       { return 1 }
func (*hugeLog) Longest(clustermap.PartitionID, clustermap.Seq) int { return 16 << 20 }

func (l *hugeLog) Read(clustermap.PartitionID, clustermap.Seq, int, func([]replog.Entry)) { l.reads++ }

func TestReadsOfHugeEntriesAreRationedByTheirSize(t *testing.T) {
	laggard := &peer{}
	for name, c := range map[string]struct {
		read func(*Replica)
		most int
	}{
		"to send":  {func(r *Replica) { (&follower{replica: r, peer: laggard, state: streaming}).replicate() }, 1},
		"to apply": {(*Replica).RequestBacklog, 3},
	} {
		log := &hugeLog{}
		h := newLoneHost(log)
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

type countedCopies struct {
	Copy
	sent int
}

func (c *countedCopies) Send(clustermap.PartitionID, clustermap.Epoch, clustermap.Member, bool, func()) Copy {
	c.sent++
	return c
}

func TestEmptyReplicaGetsASnapshotIfTheLogIsSlowToReplay(t *testing.T) {
	for took, want := range map[time.Duration]int{longReplay: 1, longReplay / 2: 0} {
		c, copies := newTestCluster(t), new(countedCopies)
		r := c.primary.host.Replica(0)
		tapLog(c.primary)
		r.host.copies = copies
		r.MarkApplied(r.applied, took)
		if (&follower{replica: r, peer: &peer{}}).greeted(&message{}); copies.sent != want {
			t.Errorf("after entries that took %v it was sent %d snapshots", took, copies.sent)
		}
	}
}

func TestOnlyEntriesThatFollowCloselyTravelWithoutNewsOfCommits(t *testing.T) {
	near, plain := replog.Entry{Payload: []byte(closeFollower)}, replog.Entry{Payload: []byte("call")}
	for want, appends := range map[clustermap.Seq][][]replog.Entry{0: {{near}, {near, near}}, 7: {nil, {plain}, {near, plain}, {{}}}} {
		for _, entries := range appends {
			m := message{kind: kindAppend, commit: 7, entries: entries}
			if newLoneHost(new(testLog)).holdBackCommit(&m); m.commit != want {
				t.Errorf("%v: the commit is %d, want %d", entries, m.commit, want)
			}
		}
	}
}
