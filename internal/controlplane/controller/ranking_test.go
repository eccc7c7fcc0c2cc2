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
