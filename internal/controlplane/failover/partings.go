package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A census counts the nodes that share a machine in its map as one, and that map may be old. So nodes that have
// shared a machine join no set together until over a quorum of machines know that they have parted (R18).

// Parting says that a node left the machine of its Mates in a version of the map.
type Parting struct {
	Node    clustermap.NodeID
	Mates   []clustermap.NodeID
	Version clustermap.Version
}

func (p Parting) divides(a, b clustermap.NodeID) bool {
	return p.Node == a && slices.Contains(p.Mates, b) || p.Node == b && slices.Contains(p.Mates, a)
}

// noteParting leaves out the mates that are in a set with node. That set is from before they shared the machine (R13),
// so every map in which they did shows the machine as crowded.
func (e *edit) noteParting(node clustermap.NodeID, from string) {
	if takesNoCensus(e.Map.Level) || !e.Map.Created() || e.Map.Node(node).Machine == from {
		return
	}
	parting := Parting{Node: node, Version: e.Map.Version}
	for _, mate := range e.Map.Nodes {
		hasBoth := func(p *clustermap.Partition) bool {
			return holdsNode(p.LastServed(), node) && holdsNode(p.LastServed(), mate.ID)
		}
		if mate.Machine == from && !mate.Removed && (!slices.ContainsFunc(e.Map.Partitions, hasBoth) || broken.Rule("R18 members of one set must be seen to part")) {
			parting.Mates = append(parting.Mates, mate.ID)
		}
	}
	if parting.Mates != nil && !broken.Rule("R18 nodes that have parted count at once") {
		e.Partings = append(e.Partings, parting)
	}
}

func (s *State) justParted(a, b clustermap.NodeID) bool {
	return slices.ContainsFunc(s.Partings, func(p Parting) bool { return p.divides(a, b) })
}

// crowdedMachines returns those that have two members of one set. A census counts each of their nodes by itself.
func crowdedMachines(m *clustermap.Map) (machines []string) {
	for _, p := range m.Partitions {
		for _, member := range p.LastServed() {
			if machine := m.Node(member.Node).Machine; m.MachineTaken(p.LastServed(), member.Node) && !slices.Contains(machines, machine) {
				machines = append(machines, machine)
			}
		}
	}
	return machines
}

// spanMachines reports whether so many of the nodes are on separate machines, both now and before their partings.
func (s *State) spanMachines(nodes []*clustermap.Node, count int) bool {
	return slices.ContainsFunc(nodes, func(first *clustermap.Node) bool {
		apart := []*clustermap.Node{first}
		for _, node := range nodes {
			together := func(other *clustermap.Node) bool {
				return other.Machine == node.Machine || s.justParted(other.ID, node.ID)
			}
			if len(apart) < count && !slices.ContainsFunc(apart, together) {
				apart = append(apart, node)
			}
		}
		return len(apart) >= count || broken.Rule("R18 one machine may introduce a node")
	})
}
