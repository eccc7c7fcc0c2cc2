package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A process that this leader never heard may have written much since its last recorded mark. Its peers know how much (R7).

func (d *Director) hearPeerMark(mark control.PeerMark) {
	if d.state.Map.Current(mark.Member) && !broken.Rule("R7 a peer's word on a log counts for nothing") {
		w := &d.nodes[mark.Member.Node-1]
		w.durable = max(w.durable, mark.Durable)
	}
}

// awaitsPeers reports whether a registration is put off, until each node that runs has had the time to reach a new leader.
func (d *Director) awaitsPeers(r control.Registration) bool {
	m := d.state.Map
	node := m.NodeNamed(r.Name)
	if node == nil || !m.Created() || d.now.Sub(d.askedAt) >= silentAfter {
		return false
	}
	d.nodes[node.ID-1].restarted = true
	return r.Unmarked && r.Disk == node.Disk && !d.nodes[node.ID-1].reported && slices.ContainsFunc(m.Nodes, func(other *clustermap.Node) bool {
		w := &d.nodes[other.ID-1]
		return !other.Down && !other.Removed && !w.reported && !w.restarted
	})
}
