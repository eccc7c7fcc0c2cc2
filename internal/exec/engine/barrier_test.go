package engine_test

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestBarrierStopsTheLogOnlyIfAnAwaitedKeyHasJustBeenFilled(t *testing.T) {
	for _, c := range []struct {
		first, second string
		stops         bool
	}{
		{"SET other 1", "RPUSH jobs a", true},
		{"SET other 1", "XADD jobs * f v", true},
		{"XADD jobs * f v", "SET other 1", false},
		{"RPUSH jobs a", "DEL jobs", false},
	} {
		n := newSteppingNode(t)
		n.do(c.first)
		n.do(c.second)
		n.apply(n.nextEntry(call.BarrierPayload(1, []string{"absent", "jobs"})), nil)
		n.onCore(func() {
			if stops := n.engine.Store().Partition(testPartition).Settings().DiskGrant.StoppedAt != 0; stops != c.stops {
				t.Errorf("after %s and %s, the log stops: %t", c.first, c.second, stops)
			}
		})
		n.expectSameOnBackup()
	}
}
