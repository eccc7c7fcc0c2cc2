package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// callRoll marks every node of a new era's first map as absent. One that has missed earlier eras stays absent since those.
// Removed nodes count too, since clients keep their addresses as seeds.
func callRoll(m *clustermap.Map, last clustermap.Incarnation) {
	if holdsNoPartition(m.Level) {
		return
	}
	roll := clustermap.RollCall{Changed: m.Version}
	for _, node := range m.Nodes {
		absence, absent := m.RollCall.Find(node.ID)
		if !absent {
			absence = clustermap.Absence{Node: node.ID, After: last}
		}
		roll.Absent = append(roll.Absent, absence)
	}
	m.RollCall = roll
}

// markPresent leaves the node's own record alone, so that a group on old folders gains no standing by it.
func (e *edit) markPresent(node clustermap.NodeID) {
	if absence, absent := e.Map.RollCall.Find(node); absent {
		m := e.changeMap()
		others := slices.DeleteFunc(slices.Clone(m.RollCall.Absent), func(a clustermap.Absence) bool { return a == absence })
		m.RollCall = clustermap.RollCall{Changed: m.Version, Absent: others}
	}
}

// present returns the absent nodes that have now been heard.
func (d *Director) present() (nodes []clustermap.NodeID) {
	for _, absence := range d.state.Map.RollCall.Absent {
		if d.nodes[absence.Node-1].reported && !broken.Rule("a node that reports stays absent") {
			nodes = append(nodes, absence.Node)
		}
	}
	return nodes
}
