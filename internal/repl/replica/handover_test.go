package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestHandoverWaitsForAGatewayThatCannotReachTheSuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Host)
		starts bool
	}{
		"out of reach":            {func(*Host) {}, false},
		"another is out of reach": {func(h *Host) { h.SetUnreached([]clustermap.NodeID{3}) }, true},
		"out of reach for good":   {func(h *Host) { h.now += ReachLimit }, true},
		"the primary is stopping": {func(h *Host) { h.clusterMap.Node(1).Stopping = true }, true},
	} {
		h := newLoneHost(new(testLog))
		r := NewFixture(h)
		h.self.Node, h.clusterMap = 1, &clustermap.Map{Nodes: []*clustermap.Node{{ID: 1}}}
		r.config.Successor, r.AddBackup(true).follower.peer.member.Node = 2, 2
		h.SetUnreached([]clustermap.NodeID{2})
		if c.change(h); r.mayStartHandover() != c.starts {
			t.Errorf("%s: the handover's start should be %v", name, c.starts)
		}
	}
}
