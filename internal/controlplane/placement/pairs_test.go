package placement

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// pairedMachines returns the part of all pairs of machines in use that share a partition.
func (w *town) pairedMachines() float64 {
	machines, pairs := map[string]bool{}, map[[2]string]bool{}
	for _, p := range w.Partitions {
		for i, node := range p.Target {
			a := w.Nodes[node-1].Machine
			machines[a] = true
			for _, other := range p.Target[:i] {
				b := w.Nodes[other-1].Machine
				pairs[[2]string{min(a, b), max(a, b)}] = true
			}
		}
	}
	return 2 * float64(len(pairs)) / float64(len(machines)*(len(machines)-1))
}

func (w *town) expectFewPairs(after string) {
	w.Helper()
	if paired := w.pairedMachines(); paired >= 0.15 {
		w.Errorf("%.1f%% of pairs of machines share a partition after %s", 100*paired, after)
	}
}

func (w *town) loseMachine(index int) {
	for i := range w.perMachine {
		w.Nodes[index*w.perMachine+i].Lost = true
	}
}

func TestFewPairsOfMachinesShareAPartition(t *testing.T) {
	for _, zones := range []int{1, 3} {
		t.Run(fmt.Sprint(zones, " zones"), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, 200, 4, zones)
			w.expectFewPairs("its creation")
			for round := range 5 {
				for _, lost := range []int{8 * round, 8*round + 4} {
					w.loseMachine(lost)
					w.carryOut(Necessary)
					w.expectFewPairs("a repair")
				}
				w.grow(8)
				w.carryOut(Even)
				w.expectFewPairs("a replacement")
			}
			w.grow(40)
			w.carryOut(Even)
			w.expectFewPairs("growth")
			for _, node := range w.Nodes[200:240] {
				node.Draining = true
			}
			w.carryOut(Even)
			w.expectFewPairs("a drain")
			w.expect(0.35, 18)
		})
	}
}

func TestRebalanceGathersALayoutThatIgnoredMachines(t *testing.T) {
	w := newTown(t, 200, 1, 1)
	for i, node := range w.Nodes {
		node.Machine = fmt.Sprint("m", (i+i/50*(i%50)*10)%50)
	}
	w.carryOut(Necessary)
	if paired := w.pairedMachines(); paired < 0.35 {
		t.Fatalf("only %.2f of the pairs share a partition to begin with", paired)
	}
	w.Partitions[0].Pinned = true
	moves, shares := w.carryOut(Even)
	w.expectFewPairs("a round of balancing")
	if w.expect(0.15, 18); shares > 120 || moves[0].Partition == 0 || len(w.Plan(Even)) > 0 {
		t.Errorf("it copied %.0f of 200 shares, began with %+v, and left %d moves", shares, moves[0], len(w.Plan(Even)))
	}
}

func TestNoNodeDoesMuchOfAMachinesRepair(t *testing.T) {
	w := newTown(t, 200, 4, 3)
	w.carryOut(Even)
	w.loseMachine(7)
	for i := range w.Partitions {
		p := &w.Partitions[i]
		p.Bytes *= 500
		p.Leader = p.Target[slices.IndexFunc(p.Target, func(node clustermap.NodeID) bool { return !w.Nodes[node-1].Lost })]
	}
	moves, _ := w.carryOut(Necessary)
	sent, received := map[clustermap.NodeID]int{}, map[clustermap.NodeID]int{}
	for _, move := range moves {
		sent[move.To.Preferred()]++
		received[move.To.Newcomers(move.From)[0]]++
	}
	_, mostSent := spread(sent)
	if _, mostReceived := spread(received); 12*max(mostSent, mostReceived) > len(moves) {
		t.Errorf("of %d replicas, one node sends %d and one receives %d", len(moves), mostSent, mostReceived)
	}
}
