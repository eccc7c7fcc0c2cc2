package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func nodeOnANewFolder(t *testing.T) *Node {
	f, err := openFolder(t.TempDir(), "n1")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.lock.Close() })
	return &Node{folder: f, saved: savedMap{onDisk: &clustermap.Map{}}, logger: slog.New(slog.DiscardHandler)}
}

func TestOnlyWhatFailsTwiceIsMended(t *testing.T) {
	for failures, wantRemedies := range []int{0, 0, 1, 2} {
		remedies := 0
		remedy := func() error { remedies++; return nil }
		open := func() error {
			if failures--; failures >= 0 {
				return records.ErrCorrupt
			}
			return nil
		}
		if err := nodeOnANewFolder(t).openOrMend(t.Context(), open, remedy, remedy); err != nil || remedies != wantRemedies {
			t.Errorf("%d remedies, want %d; error: %v", remedies, wantRemedies, err)
		}
	}
}

// No controller says that others serve.
func TestSpellOfReadErrorsIsWaitedOut(t *testing.T) {
	for spell, wantMended := range map[time.Duration]bool{time.Minute: false, mostPatience + time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			n, began, mended := nodeOnANewFolder(t), time.Now(), false
			open := func() error {
				if time.Since(began) >= spell || mended {
					return nil
				}
				time.Sleep(spell / 10)
				return &fs.PathError{Op: "read", Path: "/proc/self/mem", Err: syscall.EIO} // nothing is mapped at its start
			}
			if err := n.openOrMend(context.Background(), open, func() error { mended = true; return nil }); err != nil || mended != wantMended {
				t.Errorf("after %v of errors, mended: %v; error: %v", spell, mended, err)
			}
		})
	}
}

func TestSuspicionThatCannotBeSavedStartsNoLoop(t *testing.T) {
	f := nodeOnANewFolder(t).folder
	if err := f.explain(records.ErrCorrupt); !errors.Is(err, ErrDamaged) || !f.Suspect || f.Repeated {
		t.Errorf("got %v, with %+v", err, f.suspicion)
	}
	f.dir = "/proc" // which takes no files
	if err := f.explain(records.ErrCorrupt); errors.Is(err, ErrDamaged) {
		t.Error("the node would start again at once")
	}
}

// threeReplicas returns a map whose one partition is led by node 2, with node 3 in sync and node 1 left out.
func threeReplicas() (*clustermap.Map, *clustermap.Partition) {
	m := &clustermap.Map{Nodes: []*clustermap.Node{{ID: 1, Incarnation: 1}, {ID: 2, Incarnation: 2}, {ID: 3, Incarnation: 3}}}
	p := &clustermap.Partition{
		Phase: clustermap.Active, Leader: m.Node(2).Member(), InSync: []clustermap.Member{m.Node(2).Member(), m.Node(3).Member()},
		Replicas: []clustermap.Replica{{Node: 1}, {Node: 2}, {Node: 3}},
	}
	m.Partitions = append(m.Partitions, p)
	return m, p
}

func TestSoundCopyIsGivenUpOnlyBesideTwoOthers(t *testing.T) {
	m, p := threeReplicas()
	self := m.Node(1)
	if isDispensable(m, p, nil, self) {
		t.Error("it is given up while others may count on it")
	}
	if self.Down = true; !isDispensable(m, p, nil, self) {
		t.Error("it is kept beside two others")
	}
	if m.Node(3).Down = true; isDispensable(m, p, nil, self) {
		t.Error("it is given up beside only one other")
	}
}

func TestRestartedPeerCountsAsACopyOnlyIfItIsIntact(t *testing.T) {
	m, p := threeReplicas()
	self, peer := m.Node(1), m.Node(3)
	former := peer.Member()
	self.Down = true
	peer.Incarnation++
	for name, answer := range map[string]failover.Answer{
		"intact":            {From: peer.Member(), IntactSince: former.Incarnation},
		"emptied":           {From: peer.Member(), IntactSince: peer.Incarnation},
		"unfit":             {From: peer.Member(), IntactSince: former.Incarnation, Unfit: true},
		"its former self's": {From: former, IntactSince: former.Incarnation},
		"another's":         {From: p.Leader, IntactSince: p.Leader.Incarnation},
	} {
		if got := isDispensable(m, p, &failover.Failover{Latest: []failover.Answer{answer}}, self); got != (name == "intact") {
			t.Errorf("%s: the copy is given up: %t", name, got)
		}
	}
}

func TestWaitingSalvageTriesAgainOnceItMayGiveUpMore(t *testing.T) {
	last := salvageMeans{dispensable: map[clustermap.PartitionID]bool{1: true}}
	if last.exceeds(last) {
		t.Error("it reads the store again though nothing has changed")
	}
	if next := (salvageMeans{dispensable: map[clustermap.PartitionID]bool{1: true, 2: true}}); !next.exceeds(last) {
		t.Error("it waits on though its peers are back")
	}
}

func TestUnreadableFileIsGivenUpOnlyOnceOthersServe(t *testing.T) {
	m, _ := threeReplicas()
	if !servesWithout(m, m.Node(1)) || servesWithout(m, m.Node(3)) {
		t.Error("only the node outside the set can be done without")
	}
	if m.Node(3).Down = true; servesWithout(m, m.Node(1)) {
		t.Error("a set with a member that is down is enough")
	}
}

func TestDataAsideIsNeededUntilEachPartitionHasALeader(t *testing.T) {
	m, p := threeReplicas()
	all, none := func(clustermap.Member) bool { return true }, func(clustermap.Member) bool { return false }
	if !everyCopyHasALeader(m, 1, all) {
		t.Error("it is needed beside a running primary")
	}
	if everyCopyHasALeader(m, 1, none) {
		t.Error("it is not needed although the primary is down")
	}
	if p.Phase, p.Leader = clustermap.Sealing, (clustermap.Member{}); everyCopyHasALeader(m, 1, all) {
		t.Error("it is not needed although the partition is stuck")
	}
}
