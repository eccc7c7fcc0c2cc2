package node

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestSavedMapKeepsThePartitionsThatTheNodeHasLost(t *testing.T) {
	ledBy := func(primaries ...clustermap.NodeID) *clustermap.Map {
		m := &clustermap.Map{Nodes: []*clustermap.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}}
		for id, node := range primaries {
			m.Partitions = append(m.Partitions, &clustermap.Partition{ID: clustermap.PartitionID(id), InSync: []clustermap.Member{{Node: node}}})
		}
		return m
	}
	s := savedMap{folder: new(folder), onDisk: ledBy(1, 1, 2, 2), lost: map[clustermap.PartitionID]int64{2: 7}}
	s.folder.Name = "n1"
	if lost := s.lostBy(ledBy(1, 2, 2, 1)); len(lost) != 2 || lost[1] == 0 || lost[2] != 7 {
		t.Errorf("it has lost %v", lost)
	}
}
