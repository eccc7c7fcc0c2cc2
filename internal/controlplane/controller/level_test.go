package controller

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestAbsentControllerHoldsBackANewClusterOnlyIfKnownToBeOlder(t *testing.T) {
	for name, c := range map[string]struct {
		alter func(*seatWatch)
		want  clustermap.Level
	}{
		"late":        {func(*seatWatch) {}, clustermap.NewestLevel},
		"never heard": {func(w *seatWatch) { *w = seatWatch{} }, clustermap.NewestLevel},
		"older":       {func(w *seatWatch) { w.Level = clustermap.OldestLevel }, clustermap.OldestLevel},
	} {
		w := newWorld(t, 1, 3)
		w.await(time.Second, "group", w.whole)
		leader := w.leader()
		w.await(time.Second, "nodes", func() bool { return len(leader.core.state.Map.Nodes) == clustermap.LeastCopies })
		absent := leader.after(1)
		absent.core = nil
		w.pass(2 * absentAfter)
		c.alter(&leader.core.seats[absent.seat])

		create := &failover.Init{Targets: []placement.Target{{1, 2, 3}}, IDRetention: time.Minute}
		leader.core.FromAdmin(w.now, 9, &AdminRequest{Order: &failover.Order{Init: create}})
		w.await(time.Second, "partitions", func() bool { return leader.core.state.Map.Created() })
		if got := leader.core.state.Map.Level; got != c.want {
			t.Errorf("%s: the cluster is created at level %d, want %d", name, got, c.want)
		}
	}
}
