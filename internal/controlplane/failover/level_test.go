package failover

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestClusterIsCreatedAtItsMembersLevel(t *testing.T) {
	m := &clustermap.Map{Level: clustermap.OldestLevel, Nodes: []*clustermap.Node{{Level: clustermap.NewestLevel}, {Level: clustermap.Level4}}}
	d := &Director{state: &State{Map: m}, ControllersLevel: clustermap.NewestLevel}
	if got := d.LevelFor(&Order{Init: new(Init), Copies: clustermap.LeastCopies}); got != clustermap.Level4 {
		t.Errorf("the cluster is created at level %d", got)
	}
}
