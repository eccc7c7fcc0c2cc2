package clustermap

import "slices"

// IsAway reports whether the cluster has a home, and node is outside it.
func (m *Map) IsAway(node NodeID) bool { return IsAway(m.Home, m.Node(node)) }

// IsAway reports whether home names any zones, and node is in none of them.
func IsAway(home []string, node *Node) bool {
	return len(home) > 0 && !slices.Contains(home, node.Zone)
}

// PrimariesAway counts the partitions whose primary, or last primary, is outside the home zones.
func (m *Map) PrimariesAway() (count int) {
	for _, p := range m.Partitions {
		if m.IsAway(p.Primary().Node) {
			count++
		}
	}
	return count
}
