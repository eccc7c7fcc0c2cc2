package replica

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A standbyNode has one replica of a standby. Its log outlasts its Host.
type standbyNode struct {
	testNode
	t       *testing.T
	disk    standbyLog
	layout  clustermap.Map
	answers []control.Answer
	drops   int
}

type standbyLog struct {
	testLog
	entries []replog.Entry
}

func (l *standbyLog) Append(_ clustermap.PartitionID, _ clustermap.Epoch, entries []replog.Entry) {
	l.mark, l.entries = l.mark+1, append(l.entries[:entries[0].Seq-1], entries...)
}

func (l *standbyLog) Recovered(clustermap.PartitionID) (history History, ok bool) {
	for _, e := range l.entries {
		history.Extend(e.Position)
	}
	return history, len(l.entries) > 0
}

func (l *standbyLog) BytesFrom(_ clustermap.PartitionID, seq clustermap.Seq) (bytes int64) {
	for _, e := range l.entries[seq-1:] {
		bytes += int64(e.Size())
	}
	return bytes
}

func (l *standbyLog) Reset(clustermap.PartitionID)                                 { l.mark, l.entries = l.mark+1, nil }
func (*standbyLog) Release(clustermap.PartitionID, clustermap.Seq, clustermap.Seq) {}
func (n *standbyNode) Report(report *control.Report) {
	n.answers = append(n.answers, report.Answers...)
}

func (n *standbyNode) Drop(_ clustermap.PartitionID, done func()) {
	n.drops++
	done()
}

func newStandbyNode(t *testing.T) *standbyNode {
	n := &standbyNode{t: t, testNode: testNode{cluster: &testCluster{t: t}}}
	n.layout = clustermap.Map{
		Nodes:      []*clustermap.Node{{ID: 1, Incarnation: 1}},
		Partitions: []*clustermap.Partition{{Epoch: 1, Phase: clustermap.Following, Replicas: []clustermap.Replica{{Node: 1, Since: 1}}}},
		Standby:    clustermap.Standby{Role: clustermap.Follows, Source: new(clustermap.Source)},
	}
	n.restart()
	return n
}

func (n *standbyNode) restart() {
	n.host = New(Config{Self: n.layout.Nodes[0].Member(), Tuning: DefaultTuning(), Ports: Ports{Log: &n.disk, Machine: n, Controllers: n, Application: &n.testNode}})
	n.change(func(*clustermap.Standby, *clustermap.Partition) {})
}

func (n *standbyNode) change(edit func(*clustermap.Standby, *clustermap.Partition)) {
	partition := *n.layout.Partitions[0]
	n.layout.Version++
	partition.Changed, n.layout.Standby.Changed, n.layout.Partitions = n.layout.Version, n.layout.Version, []*clustermap.Partition{&partition}
	edit(&n.layout.Standby, &partition)
	n.host.SetMap(new(n.layout))
	n.sync()
}

func (n *standbyNode) sync() {
	for range 2 {
		n.turn()
		n.host.Synced(n.disk.wanted)
	}
	n.turn()
}

func (n *standbyNode) setInstant(end clustermap.Position) {
	n.change(func(s *clustermap.Standby, _ *clustermap.Partition) {
		s.Instant = &clustermap.Cut{Time: int64(end.Seq), Ends: clustermap.Ends{end}}
	})
}

func (n *standbyNode) promote() {
	n.change(func(s *clustermap.Standby, p *clustermap.Partition) {
		s.Role, s.Promotion.Generation, p.Phase, p.Epoch = clustermap.Promoting, 1, clustermap.Sealing, p.Epoch.NextGeneration()
	})
}

// pull gives the replica entries of one epoch, up to last, and does not sync them.
func (n *standbyNode) pull(last clustermap.Position) {
	end := n.host.Replica(0).End()
	var entries []replog.Entry
	for seq := end.Seq + 1; seq <= last.Seq; seq++ {
		entries = append(entries, replog.Entry{Position: position(last.Epoch, seq)})
	}
	n.host.TakePulled(clustermap.LogPosition{Position: end}, entries, func() {})
	n.turn()
}

func (n *standbyNode) holds(end clustermap.Position) bool {
	return new(n.host.Replica(0).holding()).Holds(end)
}

func (n *standbyNode) expectCommit(want clustermap.Seq, when string) {
	n.t.Helper()
	if got := n.host.Replica(0).Commit(); got != want {
		n.t.Fatalf("%s, it may apply %d entries, want %d", when, got, want)
	}
}

func TestStandbyAppliesOnlyUpToTheInstant(t *testing.T) {
	n := newStandbyNode(t)
	if n.pull(position(3, 10)); n.holds(position(3, 1)) {
		t.Error("it says that it holds an entry that is not synced")
	}
	n.sync()
	n.expectCommit(0, "without an instant")
	n.setInstant(position(3, 4))
	n.expectCommit(4, "with an instant")
	for end, want := range map[clustermap.Position]bool{position(3, 3): false, position(3, 4): true, position(3, 10): true, position(2, 7): false, position(3, 11): false} {
		if n.holds(end) != want {
			t.Errorf("that it holds %v is %t", end, !want)
		}
	}
	n.restart()
	n.expectCommit(4, "after a restart")
	n.setInstant(position(4, 12))
	n.expectCommit(4, "before it has seen its log to be the source's")
	n.pull(position(4, 15))
	n.sync()
	n.expectCommit(12, "once it has caught up")
	n.pull(position(5, 20))
	n.setInstant(position(4, 18))
	n.expectCommit(15, "with a limit that a failover has made void")
}

func TestPromotedReplicaAnswersWithTheInstantAfterARestartToo(t *testing.T) {
	n := newStandbyNode(t)
	n.pull(position(3, 10))
	n.setInstant(position(3, 4))
	n.promote()
	n.pull(position(3, 12))
	n.restart()
	if len(n.answers) != 2 || slices.ContainsFunc(n.answers, func(a control.Answer) bool { return a.End != position(3, 4) }) {
		t.Errorf("it answered %v", n.answers)
	}
}

func TestStandbyTakesNothingOfAGenerationThatAPromotionMayUse(t *testing.T) {
	n, recovered := newStandbyNode(t), position(clustermap.Epoch(3).NextGeneration(), 12)
	n.pull(position(3, 10))
	if n.pull(recovered); n.host.Replica(0).End() != position(3, 10) {
		t.Fatal("it took entries of a generation that its controllers have not heard of")
	}
	n.change(func(s *clustermap.Standby, _ *clustermap.Partition) { s.Source = &clustermap.Source{Generation: 1} })
	if n.pull(recovered); n.host.Replica(0).End() != recovered {
		t.Error("it does not go on once they have")
	}
}

func TestLostReplicaKeepsTheInstantUntilItIsDiscarded(t *testing.T) {
	n := newStandbyNode(t)
	r := n.host.Replica(0)
	n.pull(position(3, 10))
	n.setInstant(position(3, 4))
	n.pull(r.End()) // no entries
	if !r.holding().Lost || !n.holds(position(3, 4)) || r.Need() != NeedsNothing {
		t.Fatalf("once lost it has %+v, and needs %d", r.holding(), r.Need())
	}
	assign := func(discard bool) {
		n.change(func(_ *clustermap.Standby, p *clustermap.Partition) {
			p.Replicas = []clustermap.Replica{{Node: 1, Since: p.Changed, Discard: discard}}
		})
	}
	assign(true)
	n.setInstant(position(3, 5))
	if n.pull(position(3, 10)); !r.holding().Discarded || r.End().Seq != 0 || n.drops != 1 {
		t.Fatalf("once discarded it has %+v, after %d deletions", r.holding(), n.drops)
	}
	assign(false)
	if n.pull(r.End()); r.holding().Lost || r.Need() != NeedsBase {
		t.Errorf("once empty it has %+v, and needs %d", r.holding(), r.Need())
	}
}

func TestOnlyAPrimaryThatHasYieldedIsInTheCutOfASwitch(t *testing.T) {
	c := newTestCluster(t)
	h, r := c.primary.host, c.primary.host.Replica(0)
	setRole := func(role clustermap.Role) {
		next := *h.Map()
		next.Version++
		next.Standby = clustermap.Standby{Changed: next.Version, Role: role}
		h.SetMap(&next)
	}
	c.write(0)
	if setRole(clustermap.Yielding); r.Serving() || r.IsIdle() || len(h.Ends().Positions()) > 0 {
		t.Fatal("a primary with a write under way serves, or has a part in the cut")
	}
	c.settle()
	if r.Yield(); !r.IsIdle() || r.MayPropose() || len(h.Ends().Positions()) != 1 {
		t.Fatal("a primary that has yielded may log more, or has no part in the cut")
	}
	end := r.End()
	h.settings.CallVisits++
	if r.Replicate(); r.End() != end {
		t.Fatal("a primary that has yielded logs new settings")
	}
	if setRole(clustermap.Replaced); !r.MayPropose() {
		t.Fatal("a primary of a replaced cluster can't serve a backup")
	}
	if setRole(clustermap.Serves); !r.Serving() || !r.MayPropose() {
		t.Error("it does not serve once the switch is called off")
	}
}

func TestStandbyIsReadyOnlyAsFarAsItHasApplied(t *testing.T) {
	n := newStandbyNode(t)
	n.pull(position(3, 10))
	n.setInstant(position(3, 4))
	r := n.host.Replica(0)
	r.holding()
	for _, end := range []clustermap.Seq{6, 8} { // and it is given no turn in which to apply them
		n.layout.Version++
		n.layout.Standby.Changed, n.layout.Standby.Instant = n.layout.Version, &clustermap.Cut{Time: int64(end), Ends: clustermap.Ends{position(3, end)}}
		n.host.SetMap(new(n.layout))
		if holding := r.holding(); holding.Applied.Seq != end || holding.ReadyTo != 4 {
			t.Errorf("with entries left to apply, it says %+v", holding)
		}
	}
	r.MarkApplied(6, 0)
	if holding := r.holding(); holding.ReadyTo != 6 {
		t.Errorf("one instant behind, it says %+v", holding)
	}
	if n.turn(); r.holding().ReadyTo != 8 {
		t.Errorf("with all applied, it says %+v", r.holding())
	}
}
