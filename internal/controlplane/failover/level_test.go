package failover

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestClusterIsCreatedAtItsMembersLevel(t *testing.T) {
	m := &clustermap.Map{Level: clustermap.Level2, Nodes: []*clustermap.Node{{Level: clustermap.NewestLevel}, {Level: clustermap.OldestLevel}}}
	d := &Director{state: &State{Map: m}, ControllersLevel: clustermap.NewestLevel}
	if got := d.LevelFor(&Order{Init: new(Init), Copies: clustermap.LeastCopies}); got != clustermap.OldestLevel {
		t.Errorf("the cluster is created at level %d", got)
	}
}
