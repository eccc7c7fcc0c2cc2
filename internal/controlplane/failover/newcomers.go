package failover

import (
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Controllers that have lost history wait only for nodes that somebody knows of. So a new node joins no set until nodes
// of two machines have saved a map that names it (R18), and one lost disk leaves a trace of it. Where all the others
// share one machine there is no second to wait for, and it is enough that each of them has saved that map.

func (e *edit) noteNewcomer(node clustermap.NodeID) {
	if e.Map.Level < clustermap.Level5 || !e.Map.Created() {
		return
	}
	if e.Newcomers == nil {
		e.Newcomers = make(map[clustermap.NodeID]clustermap.Version)
	}
	e.Newcomers[node] = e.Map.Version
}

func (e *edit) introduce(node clustermap.NodeID) {
	if delete(e.Newcomers, node); len(e.Newcomers) == 0 {
		e.Newcomers = nil
	}
}

// mustWait reports whether a change of a set is put off (R15, R18). The leader asks again.
func (s *State) mustWait(c *SetChange) bool {
	return s.doubts(c.Partition) || slices.ContainsFunc(c.InSync, func(member clustermap.Member) bool { return s.Newcomers[member.Node] != 0 })
}

// introduced returns the newcomers that enough other nodes know of. A node saves a map with a new or woken node before it takes it.
func (d *Director) introduced() (nodes []clustermap.NodeID) {
	for _, newcomer := range d.state.NewNodes() {
		machines, allKnow := make(map[string]bool), true
		for i, node := range d.state.Map.Nodes {
			switch {
			case d.state.Newcomers[node.ID] != 0:
			case !node.Removed && d.nodes[i].have >= d.state.Newcomers[newcomer]:
				machines[node.Machine] = true
			default:
				allKnow = false
			}
		}
		if len(machines) > 1 || allKnow {
			nodes = append(nodes, newcomer)
		}
	}
	return nodes
}

// NewNodes returns the nodes that may join no set yet.
func (s *State) NewNodes() []clustermap.NodeID {
	if len(s.Newcomers) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(s.Newcomers))
}
