package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// town is a survey whose plans take effect at once.
type town struct {
	testing.TB
	Survey
	perMachine, zones int
}

// newTown has 4,096 partitions of 0.8 to 1.2 MB.
func newTown(t testing.TB, nodes, perMachine, zones int) *town {
	w := &town{TB: t, perMachine: perMachine, zones: zones}
	w.grow(nodes)
	targets, err := Initial(w.asMap().Nodes, 4096, clustermap.LeastCopies)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, uint64(nodes)))
	for _, target := range targets {
		w.Partitions = append(w.Partitions, Partition{Target: target, Bytes: 800_000 + random.Int64N(400_000)})
	}
	return w
}

func (w *town) grow(nodes int) {
	for _, node := range fleet(len(w.Nodes)+nodes, w.perMachine, w.zones).Nodes[len(w.Nodes):] {
		w.Nodes = append(w.Nodes, Node{Node: node})
	}
}

func (w *town) asMap() *clustermap.Map {
	m := &clustermap.Map{Level: clustermap.NewestLevel}
	for _, node := range w.Nodes {
		m.Nodes = append(m.Nodes, node.Node)
	}
	return m
}

// carryOut returns the plan, and how many nodes' shares it copies.
func (w *town) carryOut(scope Scope) (moves []Move, shares float64) {
	w.Helper()
	moves, m := w.Plan(scope), w.asMap()
	if again := w.Plan(scope); !reflect.DeepEqual(moves, again) {
		w.Fatal("one survey gave two plans")
	}
	for _, move := range moves {
		if err := move.To.Check(m); err != nil {
			w.Fatal(err)
		}
		w.Partitions[move.Partition].Target = move.To
		shares += float64(len(move.To.Newcomers(move.From)))
	}
	return moves, shares / float64(newLayout(w.Survey).meanReplicas)
}

// shape sums up the usable nodes.
type shape struct {
	byteSpread, leadSpread, meanPeers float64
	mostPeers, runs, stranded         int
}

func (w *town) shape() (s shape) {
	l := newLayout(w.Survey)
	s.byteSpread = l.share(l.usable[len(l.usable)-1].weight - l.usable[0].weight)
	var leads []int64
	var total int64
	for _, h := range l.holders {
		if !h.usable() {
			s.stranded += int(h.replicas)
			continue
		}
		leads, total = append(leads, h.lead), total+h.lead
		s.mostPeers, s.meanPeers = max(s.mostPeers, len(h.peers)), s.meanPeers+float64(len(h.peers))/float64(len(l.usable))
	}
	s.leadSpread = float64(slices.Max(leads)-slices.Min(leads)) * float64(len(leads)) / float64(total)
	s.runs = len(slices.CompactFunc(slices.Clone(w.Partitions), func(a, b Partition) bool { return a.Target[0] == b.Target[0] }))
	return s
}

// expect checks bounds that hold after every plan, and two that depend on the story.
func (w *town) expect(byteSpread float64, mostPeers int) {
	w.Helper()
	s := w.shape()
	w.Logf("%+.3v", s)
	if s.stranded > 0 || s.byteSpread > byteSpread || s.mostPeers > mostPeers {
		w.Errorf("got %+v; want no replica stranded, a spread of %.2f and %d peers at most", s, byteSpread, mostPeers)
	}
	for id, p := range w.Partitions {
		zones := make(map[string]bool)
		for _, node := range p.Target {
			zones[w.Nodes[node-1].Zone] = true
		}
		if len(zones) != min(w.zones, clustermap.LeastCopies) {
			w.Fatalf("partition %d spans %d zones", id, len(zones))
		}
	}
}

func TestGrowth(t *testing.T) {
	for _, c := range []struct {
		nodes, added, perMachine, zones int
		spread                          float64
	}{
		{3, 1, 1, 1, 0.1}, {5, 5, 1, 1, 0.1}, {12, 12, 1, 3, 0.1}, {5, 195, 1, 1, 0.15}, {100, 100, 10, 1, 0.15},
		{200, 1, 1, 1, 0.15}, {210, 21, 7, 3, 0.15}, {500, 500, 25, 4, 0.35},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newTown(t, c.nodes, c.perMachine, c.zones)
			w.carryOut(Even)
			w.grow(c.added)
			_, shares := w.carryOut(Even)
			t.Logf("copied %.2f shares for each new node", shares/float64(c.added))
			if w.expect(c.spread, 18); shares > float64(c.added+min(c.added, c.nodes/20))+0.05*float64(c.added) {
				t.Errorf("copied %.1f shares for %d new nodes", shares, c.added)
			}
			if moves, _ := w.carryOut(Even); len(moves) > 0 {
				t.Errorf("a second plan has %d moves", len(moves))
			}
		})
	}
}

func TestShrinkingBack(t *testing.T) {
	w := newTown(t, 5, 1, 1)
	w.grow(5)
	w.carryOut(Even)
	for _, node := range w.Nodes[5:] {
		node.Draining = true
	}
	if _, shares := w.carryOut(Even); shares > 2.6 {
		t.Errorf("copied %.2f shares, where the drained nodes held 2.5", shares)
	}
	w.expect(0.1, 4)
	if s := w.shape(); s.leadSpread > 0.15 || s.runs > 150 {
		t.Errorf("primaries are uneven or scattered: %+v", s)
	}
}

func TestRepairCopiesOnlyWhatWasLostAndSpreadsIt(t *testing.T) {
	w := newTown(t, 210, 7, 3)
	w.Nodes[0].Lost = true
	moves, _ := w.carryOut(Necessary)
	receivers := make(map[clustermap.NodeID]bool)
	for _, move := range moves {
		if move.Cause != Repair || !slices.Equal(move.To[:2], Target(move.From.Newcomers(Target{1}))) {
			t.Fatalf("%+v is more than a repair", move)
		}
		receivers[move.To[2]] = true
	}
	if w.expect(0.35, 16); len(receivers) < copysetsPerNode {
		t.Errorf("only %d nodes receive", len(receivers))
	}
}

func TestPeersStayFewThroughManyReplacements(t *testing.T) {
	w := newTown(t, 100, 1, 1)
	for lost := range 60 {
		w.Nodes[lost].Lost = true
		w.carryOut(Necessary)
		w.grow(1)
		w.carryOut(Even)
	}
	w.expect(0.2, 18)
}

func TestShrinkingByHalf(t *testing.T) {
	w := newTown(t, 200, 1, 1)
	for _, node := range w.Nodes[100:] {
		node.Draining = true
	}
	w.carryOut(Even)
	w.expect(0.15, 18)
}

func TestAThirdZoneGetsAReplicaOfNearlyEveryPartition(t *testing.T) {
	w := newTown(t, 12, 1, 2)
	w.grow(6)
	for _, node := range w.Nodes[12:] {
		node.Zone = "new"
	}
	w.carryOut(Even)
	spread := 0
	for _, it := range newLayout(w.Survey).items {
		if stay := it.holders.without(it.holders[0]); stay[0].zone != stay[1].zone && zoneClashes(stay, it.holders[0]) == 0 {
			spread++
		}
	}
	if t.Log(spread); 10*spread < 9*len(w.Partitions) {
		t.Errorf("only %d partitions span three zones", spread)
	}
}

func TestEvacuationWithoutRoom(t *testing.T) {
	w := newTown(t, 3, 1, 1)
	w.Nodes[0].Lost = true
	if moves := w.Plan(Necessary); len(moves) > 0 {
		t.Errorf("%d moves with no third machine", len(moves))
	}
	w.grow(1)
	w.Nodes[3].Disk = &control.Disk{Room: 1 << 30}
	if moves := w.Plan(Necessary); len(moves) == 0 || len(moves) > 520 {
		t.Errorf("%d moves of 1 MB to a disk with 1 GiB free", len(moves))
	}
}

func TestAnUnreachableNodeIsTriedOnlyForASecondCopy(t *testing.T) {
	w := newTown(t, 3, 1, 1)
	w.grow(1)
	w.Nodes[0].Lost, w.Nodes[3].Lost, w.Nodes[3].Unreachable = true, true, true
	if moves := w.Plan(Necessary); len(moves) > 0 {
		t.Errorf("%d moves of partitions that have two copies", len(moves))
	}
	w.Nodes[1].Lost = true
	if moves, _ := w.carryOut(Necessary); len(moves) != len(w.Partitions) || len(w.Plan(Necessary)) > 0 {
		t.Errorf("%d partitions try the unreachable node, and then %d move again", len(moves), len(w.Plan(Necessary)))
	}
}

func TestAFutileNodeGivesWayToOneThatHasNotBeenTried(t *testing.T) {
	w := newTown(t, 3, 1, 1)
	w.grow(1)
	for i := 1; i < len(w.Nodes); i++ {
		w.Nodes[i].Lost, w.Nodes[i].Unreachable = true, true
	}
	w.Partitions[0].Futile, w.Partitions[1].Futile = []clustermap.NodeID{3}, []clustermap.NodeID{3, 4}
	moves := w.Plan(Necessary)
	if len(moves) != 1 || moves[0].Partition != 0 || slices.Contains(moves[0].To, 3) || !slices.Contains(moves[0].To, 4) {
		t.Errorf("got %+v; want partition 0 alone to try node 4 in place of node 3", moves)
	}
}

func TestLostNewcomerGivesWayToTheOldCopy(t *testing.T) {
	w := newTown(t, 20, 1, 1)
	w.grow(1)
	old := w.Partitions[0].Target
	w.Partitions[0].Target, w.Partitions[0].Spares, w.Nodes[20].Lost = Target{21, old[1], old[2]}, old[:1], true
	if moves := w.Plan(Necessary); len(moves) != 1 || len(moves[0].To.Newcomers(old)) > 0 {
		t.Errorf("got %+v; want the nodes %v again", moves, old)
	}
}

func TestNodesThatComeToShareAMachineAreParted(t *testing.T) {
	w := newTown(t, 5, 1, 1)
	w.Nodes[1].Machine = w.Nodes[0].Machine
	w.carryOut(Necessary)
	for _, p := range w.Partitions {
		if err := p.Target.Check(w.asMap()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestHotAndPinnedPartitionsStay(t *testing.T) {
	w := newTown(t, 5, 1, 1)
	w.Partitions[0].OpsPerSecond, w.Partitions[0].Bytes, w.Partitions[4095].Pinned = 30_000, 200_000_000, true
	if moves := w.Plan(w.Need()); len(moves) > 0 {
		t.Errorf("one hot partition among idle ones sets off %d moves", len(moves))
	}
	w.grow(10)
	moves, _ := w.carryOut(Even)
	if w.expect(0.1, 14); moves[0].Partition == 0 || moves[len(moves)-1].Partition == 4095 {
		t.Errorf("moved %+v or %+v", moves[0], moves[len(moves)-1])
	}
}

func TestReliefClearsTheHotNodeOnce(t *testing.T) {
	w := newTown(t, 200, 10, 1)
	random := rand.New(rand.NewPCG(2, 2))
	measure := func() {
		for i := range w.Partitions {
			w.Partitions[i].OpsPerSecond = 100 + random.Int64N(80)
		}
		w.Partitions[0].OpsPerSecond, w.Partitions[1].OpsPerSecond = 30_000, 20_000
	}
	measure()
	hotNode := w.Partitions[0].Target[0]
	if _, shares := w.carryOut(w.Need()); shares > 0 || w.Partitions[0].Target[0] != hotNode {
		t.Errorf("relief copied %.2f shares, and left the hottest partition on %v", shares, w.Partitions[0].Target)
	}
	w.carryOut(w.Need()) // the second hot partition's new node is cleared in turn
	for id, p := range w.Partitions[2:] {
		if p.Target[0] == hotNode || p.Target[0] == w.Partitions[1].Target[0] {
			t.Fatalf("partition %d is led beside a hot one", id+2)
		}
	}
	w.carryOut(w.Need()) // the few heirs of the two pass some primaries on
	for range 20 {
		if measure(); len(w.Plan(w.Need())) > 0 {
			t.Fatal("noise in the load set off more moves")
		}
	}
}

func BenchmarkPlan(b *testing.B) {
	for name, change := range map[string]func(*town){
		"settled": func(*town) {},
		"machine lost": func(w *town) {
			for i := range 25 {
				w.Nodes[i].Lost = true
			}
		},
		"doubled": func(w *town) { w.grow(1000) },
	} {
		b.Run(name, func(b *testing.B) {
			w := newTown(b, 1000, 25, 4)
			w.carryOut(Even)
			change(w)
			scope := map[string]Scope{"doubled": Even}[name]
			for b.Loop() {
				w.Plan(max(scope, w.Need()))
			}
		})
	}
}
