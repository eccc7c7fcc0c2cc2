package placement

import (
	"fmt"
	"slices"
	"testing"
)

func (w *town) expectLedFromHome() {
	w.Helper()
	leads := make(map[string]int)
	for id, p := range w.Partitions {
		isAway := func(place int) bool { return !slices.Contains(w.Home, w.Nodes[p.Target[place]-1].Zone) }
		if isAway(0) || len(w.Home) == 2 && isAway(1) {
			w.Fatalf("partition %d has the target %v", id, p.Target)
		}
		leads[fmt.Sprint(p.Target[0])]++
	}
	if least, most := spread(leads); len(leads) != len(w.Nodes)/3*len(w.Home) || 2*most > 3*least {
		w.Errorf("the nodes at home lead %v", leads)
	}
}

// expectRest requires that plans soon find nothing to do, since a round of balancing lasts until then.
func (w *town) expectRest(scope Scope) {
	w.Helper()
	for range 4 {
		if moves, _ := w.carryOut(scope); len(moves) == 0 {
			return
		}
	}
	w.Fatalf("plans of scope %d go on moving partitions", scope)
}

func TestHomeTakesEveryPrimaryAndCopiesNothing(t *testing.T) {
	for _, home := range [][]string{{"z1"}, {"z0", "z2"}} {
		w := newTown(t, 12, 1, 3)
		w.Home = home
		moves, shares := w.carryOut(Necessary)
		for _, move := range moves {
			if slices.Contains(home, w.Nodes[move.From[0]-1].Zone) && move.To[0] != move.From[0] {
				t.Fatalf("a primary at home is handed over: %+v", move)
			}
		}
		if shares > 0 || len(w.Plan(Necessary))+len(w.Plan(w.Need())) > 0 {
			t.Errorf("home %v copies %.2f nodes' shares, or does not rest", home, shares)
		}
		w.expectLedFromHome()

		w.grow(6)
		w.expectRest(Even)
		w.expectLedFromHome()
	}
}

func TestAnOutageAtHomeChangesNoTargetButForAnotherHomeZone(t *testing.T) {
	w := newTown(t, 3, 1, 3)
	w.Home = []string{"z0", "z1"}
	w.Partitions = []Partition{{Target: Target{1, 2, 3}, Leader: 2}, {Target: Target{1, 2, 3}, Leader: 3}, {Target: Target{3, 2, 1}, Leader: 3, Pinned: true}}
	w.Nodes[0].Down = true
	if moves := w.Plan(Relief); len(moves) != 1 || moves[0].Partition != 1 || !slices.Equal(moves[0].To, Target{2, 1, 3}) {
		t.Errorf("with half of home down: %+v", moves)
	}
	w.Nodes[1].Down = true
	if moves := w.Plan(Relief); len(moves) > 0 {
		t.Errorf("with all of home down: %+v", moves)
	}
}

// With two zones, a replica can change its zone for balance alone.
func TestBalancingTakesNoPrimaryAway(t *testing.T) {
	w := newTown(t, 8, 1, 2)
	w.Home = []string{"z0"}
	w.carryOut(Necessary)
	w.grow(4)
	moves, _ := w.carryOut(Even)
	for _, move := range moves {
		if w.Nodes[move.To[0]-1].Zone != "z0" {
			t.Fatalf("%+v", move)
		}
	}
	w.expectRest(Even)
}
