package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// They will take their space in the store, which the log must leave for them.
func TestEntriesThatAStartFindsInTheLogCountAsUnapplied(t *testing.T) {
	const entries, size = 10, 1000
	n := newStandbyNode(t)
	for seq := range clustermap.Seq(entries) {
		n.disk.Append(0, 1, []replog.Entry{{Position: clustermap.Position{Epoch: 1, Seq: seq + 1}, Payload: make([]byte, size)}})
	}
	n.restart()
	if _, spilled := n.host.UnappliedBytes(); spilled < entries*size {
		t.Errorf("of %d bytes, %d are counted", entries*size, spilled)
	}
}
