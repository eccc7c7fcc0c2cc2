package backup

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestChainsGoOnOnlyInTheHistoryThatTheyFollow(t *testing.T) {
	m := &clustermap.Map{Cluster: 7, Version: 30, Eras: []clustermap.Era{{ID: 1, From: 10}, {ID: 3, From: 20}}}
	for followed, goesOn := range map[clustermap.Stamp]bool{
		{Cluster: 7, Era: 1, Version: 19}: true,
		{Cluster: 7, Era: 2, Version: 25}: false,
		{Cluster: 7, Era: 9, Version: 5}:  false,
		{}:                                false,
	} {
		quiet := &archive{Options: Options{Progress: func(string) {}}}
		a := &archiver{archive: quiet, cluster: &cluster{known: m}, tracks: make([]track, 1), followed: followed}
		a.tracks[0].resume(chain{Base: &storedBase{}})
		if a.checkHistory(); (len(a.missingBases()) == 0) != goesOn || a.followed != m.Stamp() {
			t.Errorf("from %v, it lacks bases %v and follows %v", followed, a.missingBases(), a.followed)
		}
	}
}
