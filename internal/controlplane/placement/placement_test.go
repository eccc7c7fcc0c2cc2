package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// fleet returns nodes that fill machines in turn, with the machines dealt out to zones.
func fleet(nodes, perMachine, zones int) *clustermap.Map {
	m := &clustermap.Map{}
	for i := range nodes {
		machine := i / perMachine
		m.Nodes = append(m.Nodes, &clustermap.Node{
			ID: clustermap.NodeID(i + 1), Machine: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%zones),
		})
	}
	return m
}

func spread[K comparable](counts map[K]int) (least, most int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func TestInitialPlacement(t *testing.T) {
	const partitions = 4096
	for _, shape := range []struct{ nodes, perMachine, zones int }{
		{3, 1, 1}, {4, 1, 1}, {5, 1, 1}, {12, 1, 3}, {12, 4, 1}, {50, 5, 1}, {200, 10, 1}, {210, 7, 3}, {1000, 25, 4},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			m := fleet(shape.nodes, shape.perMachine, shape.zones)
			targets, err := Initial(m.Nodes, partitions, clustermap.LeastCopies)
			if err != nil || len(targets) != partitions {
				t.Fatalf("got %d targets, error %v", len(targets), err)
			}
			primaries := make(map[clustermap.NodeID]int)
			peers, heirs := make(map[clustermap.NodeID]map[clustermap.NodeID]bool), make(map[clustermap.NodeID]bool)
			for _, node := range m.Nodes {
				peers[node.ID] = make(map[clustermap.NodeID]bool)
			}
			for _, target := range targets {
				if err := target.Check(m); err != nil {
					t.Fatal(err)
				}
				primaries[target.Preferred()]++
				if target.Preferred() == 1 {
					heirs[target[1]] = true
				}
				zones := make(map[string]bool)
				for i, id := range target {
					zones[m.Node(id).Zone] = true
					peers[id][target[(i+1)%3]], peers[id][target[(i+2)%3]] = true, true
				}
				if len(zones) != min(shape.zones, 3) {
					t.Fatalf("%v spans %d zones", target, len(zones))
				}
			}
			if least, most := spread(primaries); most-least > 1 || len(primaries) != shape.nodes {
				t.Errorf("nodes lead from %d to %d partitions", least, most)
			}
			least, most := spread(Load(targets))
			if most-least > max(most/10, 6) {
				t.Errorf("nodes hold from %d to %d replicas", least, most)
			}
			for id, others := range peers {
				if len(others) > 12 {
					t.Errorf("node %d has %d peers", id, len(others))
				}
			}
			if len(heirs) < min(shape.nodes-1, 3) {
				t.Errorf("only %d nodes would inherit from node 1", len(heirs))
			}
			for _, node := range m.Nodes {
				if want := shape.nodes != 4; hasOnePartner(targets, node.ID) != want {
					t.Errorf("that one backup is in all the partitions that node %d leads should be %v", node.ID, want)
				}
			}
			runs := len(slices.CompactFunc(slices.Clone(targets), slices.Equal))
			if runs > shape.nodes*copysetsPerNode+2 {
				t.Errorf("%d runs of partitions", runs)
			}
			t.Logf("%d to %d replicas, %d runs, node 1 has %d peers and %d heirs", least, most, runs, len(peers[1]), len(heirs))
		})
	}
}

func hasOnePartner(targets []Target, node clustermap.NodeID) bool {
	led := slices.DeleteFunc(slices.Clone(targets), func(t Target) bool { return t.Preferred() != node })
	return slices.ContainsFunc(led[0][1:], func(partner clustermap.NodeID) bool {
		return !slices.ContainsFunc(led, func(t Target) bool { return !slices.Contains(t, partner) })
	})
}

func TestInitialNeedsThreeMachines(t *testing.T) {
	if _, err := Initial(fleet(8, 4, 1).Nodes, 16, clustermap.LeastCopies); err == nil {
		t.Error("placed partitions on two machines")
	}
	m := fleet(6, 4, 1) // four nodes on one machine, and one each on two more
	m.Nodes[5].Machine = "m2"
	targets, err := Initial(m.Nodes, 16, clustermap.LeastCopies)
	for _, target := range targets {
		err = errors.Join(err, target.Check(m))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestLedBy(t *testing.T) {
	m := fleet(10, 2, 3) // machines: 1 2 | 3 4 | 5 6 | 7 8 | 9 10
	for to, want := range map[clustermap.NodeID]Target{
		3: {3, 1, 5}, // a backup moves up
		6: {6, 1, 3}, // takes the place on its machine
		9: {9, 1, 5}, // takes the place in its zone
	} {
		if got := (Target{1, 3, 5}).LedBy(m, m.Node(to)); !slices.Equal(got, want) {
			t.Errorf("led by %d: got %v, want %v", to, got, want)
		}
	}
}

func TestReplace(t *testing.T) {
	m := fleet(10, 2, 3)
	load := map[clustermap.NodeID]int{9: 5, 10: 4}
	if got, err := (Target{1, 3, 5}).Replace(m, Target{3}, m.Nodes[4:], load); err != nil || !slices.Equal(got, Target{1, 5, 10}) || load[10] != 5 {
		t.Errorf("got %v, %v with load %v; want the lighter working node of the lost zone", got, err, load)
	}
	if got, err := (Target{1, 3, 5}).Replace(m, Target{3, 5}, m.Nodes[5:6], load); err != nil || !slices.Equal(got, Target{1, 3, 6}) {
		t.Errorf("got %v, %v; want the only candidate in place of the missing node on its machine", got, err)
	}
	m = fleet(3, 1, 1)
	if _, err := (Target{1, 2, 3}).Replace(m, Target{3}, m.Nodes, load); !errors.Is(err, ErrNoRoom) {
		t.Errorf("with no spare machine: %v", err)
	}
}
