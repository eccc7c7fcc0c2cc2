package node

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/topology"
)

// StackExchange.Redis subscribes to this channel at every node, and fetches the slots again when a message comes.
// Otherwise it keeps to a silent primary for tens of seconds. The message may name a node, or "*" for any.
const reconfigurationChannel, anyNode = "__Booksleeve_MasterChanged", "*"

// announceFailover tells this node's subscribers when another has lost the last of its slots, as a primary or an edge.
// A move needs no message, since the old owner still answers, with MOVED.
func (m *messenger) announceFailover() {
	layout, owners := m.node.Map(), map[clustermap.NodeID]bool{}
	for _, partition := range layout.Partitions {
		owners[topology.Owner(layout, partition)] = true
	}
	for _, hot := range layout.Hot {
		for _, edge := range topology.OpenEdges(layout, hot, m.node.self.Node) {
			owners[edge] = true
		}
	}
	for former := range m.owners {
		if !owners[former] {
			m.relay.Tell(reconfigurationChannel, anyNode)
			break
		}
	}
	m.owners = owners
}
