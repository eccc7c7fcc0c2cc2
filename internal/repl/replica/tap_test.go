package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// tappedLog has every entry from oldest on, and notes what it is to keep.
type tappedLog struct {
	Log
	oldest, keep clustermap.Seq
}

func (l *tappedLog) Oldest(clustermap.PartitionID) clustermap.Seq             { return l.oldest }
func (l *tappedLog) Release(_ clustermap.PartitionID, _, keep clustermap.Seq) { l.keep = keep }
func (*tappedLog) Read(_ clustermap.PartitionID, from clustermap.Seq, _ int, done func([]replog.Entry)) {
	entries := make([]replog.Entry, 1000)
	for i := range entries {
		entries[i].Position = position(1, from+clustermap.Seq(i))
	}
	done(entries)
}

type flushedMachine struct{ Machine }

func (flushedMachine) Flushed(clustermap.PartitionID) clustermap.Seq { return 1 }

func tapLog(n *testNode) *tappedLog {
	log := &tappedLog{Log: n.host.log, oldest: 1}
	n.host.log, n.host.machine = log, flushedMachine{n.host.machine}
	return log
}

func after(epoch clustermap.Epoch, seq clustermap.Seq) clustermap.LogPosition {
	return clustermap.LogPosition{Position: clustermap.Position{Epoch: epoch, Seq: seq}}
}

func TestEveryReplicaKeepsTheLogUntilTheLeasesRunOut(t *testing.T) {
	c := newTestCluster(t)
	for _, n := range c.nodes() {
		log, h := tapLog(n), n.host
		expect := func(want clustermap.Seq, when string) {
			t.Helper()
			if h.replicas[0].releaseLog(); log.keep != want {
				t.Errorf("%s, node %d keeps its log from %d, want %d", when, h.self.Node, log.keep, want)
			}
		}
		h.Tap(1).Keep(after(1, 1))
		h.Tap(2).Keep(after(1, 2))
		expect(2, "with two readers")
		h.SetTime(h.now + TapLease/2)
		h.Tap(1).Keep(after(1, 3))
		expect(3, "after the first has gone on")
		h.SetTime(h.now + TapLease/2)
		expect(4, "after the second has died")
		h.SetTime(h.now + TapLease/2)
		expect(0, "after both have")

		h.Tap(1).Keep(after(1, 1))
		expect(2, "with a new reader")
		if h.SetCramped(true); log.keep != 0 {
			t.Errorf("node %d waits for a sweep to free a cramped disk", h.self.Node)
		}
		h.Tap(1).Keep(after(1, 1))
		expect(0, "while the disk is cramped")
		h.SetCramped(false)
		h.Tap(1).Keep(after(1, 2))
		expect(3, "with room again")
	}
}

func TestTapGivesOnlyCommittedEntriesThatFollowTheReaders(t *testing.T) {
	c := newTestCluster(t)
	committed := c.primary.host.replicas[0].commit
	c.write(0)
	c.round(c.primary) // it is on the primary's disk alone
	log, tap := tapLog(c.primary), c.primary.host.Tap(1)
	var read []replog.Entry
	if tap.Read(after(1, 1), func(entries []replog.Entry) { read = entries }); len(read) == 0 || read[len(read)-1].Seq != committed {
		t.Errorf("it read %d entries after the first, and %d are committed", len(read), committed)
	}
	if through, lost := c.partner.host.Tap(1).Unread(after(1, 1)); through != 0 || lost {
		t.Errorf("a backup answered %d, %v", through, lost)
	}
	log.oldest = 3
	for name, test := range map[string]struct {
		after clustermap.LogPosition
		lost  bool
	}{
		"at the oldest entry":        {after(1, 2), false},
		"before the oldest entry":    {after(1, 1), true},
		"in another history":         {after(0, 3), true},
		"beyond the end":             {after(1, 100), true},
		"ahead of a deposed primary": {after(2, 100), false},
	} {
		if _, lost := tap.Unread(test.after); lost != test.lost {
			t.Errorf("for a reader %s, lost is %v", name, lost)
		}
	}
}

func TestBackupGivesWhatItKnowsToBeCommittedWhenAskedFor(t *testing.T) {
	c := newTestCluster(t)
	r, tap := c.partner.host.replicas[0], c.partner.host.Tap(1)
	tap.AtBackups = true
	tapLog(c.partner)
	c.write(0)
	c.round(c.partner)
	if through, lost := tap.Unread(after(1, 1)); through != r.commit || through >= r.End().Seq || lost {
		t.Errorf("with %d of %d entries committed it answered %d, %v", r.commit, r.End().Seq, through, lost)
	}
	if _, lost := tap.Unread(after(1, r.commit)); !lost {
		t.Error("it does not say that it has nothing more")
	}
}
