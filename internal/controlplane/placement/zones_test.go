package placement

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// nameZones gives the first sizes[0] nodes one zone, the next sizes[1] another, and so on.
func (w *town) nameZones(sizes ...int) {
	nodes := w.Nodes
	for zone, size := range sizes {
		for _, node := range nodes[:size] {
			node.Zone = fmt.Sprint("named", zone)
		}
		nodes = nodes[size:]
	}
}

func (w *town) expectSpread(zones int) {
	w.Helper()
	m := w.asMap()
	for id, p := range w.Partitions {
		if spread := p.Target.Spread(m); spread < zones {
			w.Fatalf("partition %d spans %d zones, not %d", id, spread, zones)
		}
	}
}

func TestZonesThatAreNamedLaterGetTheirFullSpread(t *testing.T) {
	for _, c := range []struct {
		nodes, spread int
		sizes         []int
	}{
		{6, 3, []int{2, 2, 2}}, {6, 3, []int{4, 1, 1}}, {7, 3, []int{3, 3, 1}}, {6, 2, []int{3, 3}},
		{200, 3, []int{100, 60, 40}}, {200, 3, []int{80, 80, 20, 20}}, {200, 2, []int{100, 99, 1}},
	} {
		t.Run(fmt.Sprint(c.sizes), func(t *testing.T) {
			w := newTown(t, c.nodes, 1, 1)
			w.nameZones(c.sizes...)
			w.carryOut(Spread)
			w.expectSpread(c.spread)
			if moves := w.Plan(Spread); len(moves) > 0 {
				t.Errorf("a second plan has %d moves", len(moves))
			}
			w.carryOut(Even)
			w.expectSpread(c.spread)
			t.Logf("%+.3v", w.shape())

			for i := range w.Partitions {
				w.Partitions[i].Bytes *= 1000
			}
			if need := w.Need(); need > Relief || len(w.Plan(need)) > 0 {
				t.Errorf("zones of these sizes keep asking for scope %d", need)
			}
			targets, err := Initial(w.asMap().Nodes, len(w.Partitions), 3)
			if err != nil {
				t.Fatal(err)
			}
			for i, target := range targets {
				w.Partitions[i].Target = target
			}
			w.expectSpread(c.spread)
		})
	}
}

func TestAMistypedOrMissingZoneMovesNothing(t *testing.T) {
	w := newTown(t, 60, 1, 2)
	w.Nodes[0].Zone, w.Nodes[1].Zone = "typo", ""
	if moves := w.Plan(Spread); len(moves) > 0 {
		t.Errorf("%d moves for a zone of one node in 60", len(moves))
	}
	w = newTown(t, 6, 1, 1)
	for _, node := range w.Nodes[1:] {
		node.Zone = ""
	}
	if moves := w.Plan(Spread); len(moves) > 0 {
		t.Errorf("%d moves for the first node to name its zone", len(moves))
	}
}

func TestRepairKeepsTheFullSpreadWithOneCopy(t *testing.T) {
	w := newTown(t, 6, 1, 3)
	w.Nodes[0].Lost = true
	moves, _ := w.carryOut(Necessary)
	w.expectSpread(clustermap.LeastCopies)
	for _, move := range moves {
		if len(move.To.Newcomers(move.From)) != 1 {
			t.Fatalf("%+v is more than a repair", move)
		}
	}
}

func TestPinnedAndHotPartitionsSpreadAndKeepTheirPrimaries(t *testing.T) {
	w := newTown(t, 6, 1, 1)
	for i := range w.Partitions {
		w.Partitions[i].Pinned = i%2 == 0
		if i%100 == 1 {
			w.Partitions[i].OpsPerSecond = 20_000
		}
	}
	w.nameZones(2, 2, 2)
	w.Nodes[1].Machine = w.Nodes[0].Machine
	moves, _ := w.carryOut(Spread)
	w.expectSpread(clustermap.LeastCopies)
	for _, move := range moves {
		if p := w.Partitions[move.Partition]; (p.Pinned || p.OpsPerSecond > 0) && move.To.Preferred() != move.From.Preferred() {
			t.Fatalf("%+v changes the primary", move)
		}
	}
}
