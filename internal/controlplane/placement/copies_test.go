package placement

import (
	"fmt"
	"testing"
)

// expectCopies wants every partition to bear the loss of a zone, if there are three.
func (w *town) expectCopies(byteSpread float64) {
	w.Helper()
	for id, p := range w.Partitions {
		inZone := map[string]int{}
		for _, node := range p.Target {
			inZone[w.Nodes[node-1].Zone]++
		}
		if _, most := spread(inZone); len(p.Target) != w.Copies || w.zones >= 3 && most > w.Copies/2 {
			w.Fatalf("partition %d is on %v, in zones %v", id, p.Target, inZone)
		}
	}
	s := w.shape()
	if w.Logf("%d copies: %+.3v", w.Copies, s); s.stranded > 0 || s.byteSpread > byteSpread || s.mostPeers > 9*(w.Copies-1) {
		w.Errorf("got %+v", s)
	}
}

func TestCopiesComeAndGo(t *testing.T) {
	for _, c := range []struct{ nodes, perMachine, zones int }{{5, 1, 1}, {6, 1, 3}, {7, 1, 1}, {18, 2, 3}, {204, 4, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, c.nodes, c.perMachine, c.zones)
			for _, w.Copies = range []int{5, 3} {
				moves, _ := w.carryOut(Necessary)
				for _, move := range moves {
					if move.To[0] != move.From[0] || len(move.To.Newcomers(move.From)) != w.Copies-3 {
						t.Fatalf("%+v does more than change the number of copies", move)
					}
				}
				w.carryOut(Even)
				w.expectCopies(0.2)
			}
		})
	}
}

func TestFiveCopiesFromTheStartAndAfterTwoLosses(t *testing.T) {
	w := newTown(t, 204, 4, 3)
	targets, err := Initial(w.asMap().Nodes, len(w.Partitions), 5)
	if err != nil {
		t.Fatal(err)
	}
	for id, target := range targets {
		w.Partitions[id].Target = target
	}
	w.Copies = 5
	w.expectCopies(0.2)
	w.loseMachine(0)
	w.loseMachine(1)
	w.carryOut(Necessary)
	w.expectCopies(0.35)
	if _, err := Initial(fleet(16, 4, 1).Nodes, 16, 5); err == nil {
		t.Error("placed five copies on four machines")
	}
}
