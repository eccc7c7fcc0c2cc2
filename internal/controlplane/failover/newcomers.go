package failover

import (
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Controllers that have lost history wait only for nodes that somebody knows of. So a new node joins no set until nodes
// of more machines than a census does without have saved a map that names it (R18). Where the others have too few
// machines for that, it is enough that each of them has saved that map.
// Removed and dormant nodes are not among those, since they can return only as newcomers.

// leastIntroducers is how many machines know of any node in a set. Five copies need more, but release 0.4 did not wait for them.
const leastIntroducers = 2

// introducers returns how many machines must know of a change that would mislead a census.
func (s *State) introducers() int {
	switch {
	case broken.Rule("R18 two machines of five may introduce a node"):
		return leastIntroducers
	case s.Lowering != 0:
		return clustermap.MostQuorum + 1
	}
	return s.Map.Quorum() + 1
}

func (e *edit) noteNewcomer(node clustermap.NodeID) {
	if takesNoCensus(e.Map.Level) || !e.Map.Created() {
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
	if e.Partings = slices.DeleteFunc(e.Partings, func(p Parting) bool { return p.Node == node }); len(e.Partings) == 0 {
		e.Partings = nil
	}
}

// mustWait reports whether a change of a set is put off (R15, R18). The leader asks again.
func (s *State) mustWait(c *SetChange) bool {
	return s.doubts(c.Partition) || s.lowersEarly(c) || slices.ContainsFunc(c.InSync, func(member clustermap.Member) bool {
		return s.Newcomers[member.Node] != 0 || slices.ContainsFunc(c.InSync, func(other clustermap.Member) bool { return s.justParted(member.Node, other.Node) })
	})
}

// introduced returns the new nodes that enough others know of. A node saves a map with a new, woken or moved node before it takes it.
func (d *Director) introduced() (nodes []clustermap.NodeID) {
	for _, node := range d.state.NewNodes() {
		since := d.state.Newcomers[node]
		for _, parting := range d.state.Partings {
			if parting.Node == node {
				since = max(since, parting.Version)
			}
		}
		if d.isKnown(since) || broken.Rule("R18 a new node counts at once") {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// isKnown reports whether established nodes on enough machines have a version of the map, or all such nodes do.
func (d *Director) isKnown(version clustermap.Version) bool {
	var knowing []*clustermap.Node
	allKnow := true
	for i, node := range d.state.Map.Nodes {
		switch {
		case d.state.Newcomers[node.ID] != 0 || node.Removed && !broken.Rule("R18 a removed node must know of a new one") || node.Dormant:
		case d.nodes[i].have >= version:
			knowing = append(knowing, node)
		default:
			allKnow = false
		}
	}
	return allKnow || d.state.spanMachines(knowing, d.state.introducers())
}

// NewNodes returns the nodes that are new to the cluster or to their machines, and that too few others know of.
func (s *State) NewNodes() []clustermap.NodeID {
	if len(s.Newcomers)+len(s.Partings) == 0 {
		return nil
	}
	nodes := slices.Collect(maps.Keys(s.Newcomers))
	for _, parting := range s.Partings {
		nodes = append(nodes, parting.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
