package controller

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestForcedRecoveryOutranksTheHistoryThatItGaveUp(t *testing.T) {
	folder := func(generations, term uint64, version clustermap.Version, eras ...clustermap.Era) *Folder {
		history := clustermap.History{Version: version, Eras: eras}
		return &Folder{Last: LogPosition{Term: term}, History: history, Needs: history.StampAt(version - 1), Generations: generations}
	}
	first, recovery := clustermap.Era{ID: 1, From: 1}, clustermap.Era{ID: 2, From: 10}
	abandoned, recovered := folder(0, 9, 30, first), folder(4, 3, 20, first, recovery)
	if bestSeat([]*Folder{abandoned, abandoned, recovered}) != 2 {
		t.Error("two folders of the abandoned history win")
	}
	if recovered.outranks(abandoned) {
		t.Error("one folder ends a group that is running")
	}
	uncommitted := folder(4, 3, 20, first)
	if bestSeat([]*Folder{uncommitted, abandoned, abandoned}) == 0 {
		t.Error("a recovery that was never committed outranks what was")
	}
}

func TestControllersCountAForcedRecoveryOnlyAtAFounding(t *testing.T) {
	w := newWorld(t, 1, 3)
	withMap := func(seat Seat, generation clustermap.Epoch, version clustermap.Version, eras ...clustermap.Era) *Core {
		c := w.machines[seat].core
		c.state.Map = &clustermap.Map{Version: version, Eras: eras, Partitions: []*clustermap.Partition{{Epoch: generation<<32 | 1}}}
		c.state.Settled = version - 1
		return c
	}
	first, recovery := clustermap.Era{ID: 1, From: 1}, clustermap.Era{ID: 2, From: 10}
	member := withMap(0, 0, 30, first)
	abandoned, recovered := member.folder(), withMap(2, 1, 20, first, recovery).folder()
	if bestSeat([]*Folder{&abandoned, &abandoned, &recovered}) != 2 {
		t.Error("a controller's folder does not show its recovery")
	}
	newer := withMap(1, 0, 40, first).folder()
	for folder, yields := range map[*Folder]bool{&recovered: false, &newer: true} {
		other := &member.seats[2]
		other.Role, other.Folder, other.heard = Outsider, folder, member.now
		if member.outrankedBy(2) != yields {
			t.Errorf("a running group yields to %+v: %t", *folder, !yields)
		}
	}
}
