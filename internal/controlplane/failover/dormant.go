package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A node that is down, and whose replicas have all been rebuilt elsewhere, is dormant. It returns as a newcomer (R18),
// so two other machines would know if it had taken a write since. That lets a census do without it.

// fallenDormant waits for the end of a census, since the map may be older than the node's last replica.
func (d *Director) fallenDormant() (members []clustermap.Member) {
	if !d.state.Map.Created() || len(d.state.Doubts)+len(d.state.Failovers) > 0 {
		return nil
	}
	for i, node := range d.state.Map.Nodes {
		if !node.Dormant && d.now.Sub(d.nodes[i].heard) >= d.Policy.RepairAfter && d.state.isIdleAndDown(node) {
			members = append(members, node.Member())
		}
	}
	return members
}

func (s *State) isIdleAndDown(node *clustermap.Node) bool {
	return node.Down && !node.Removed && !slices.ContainsFunc(s.Map.Partitions, func(p *clustermap.Partition) bool {
		_, assigned := p.Replica(node.ID)
		return assigned
	})
}

func (e *edit) markDormant(member clustermap.Member) {
	if e.Map.Current(member) && e.Census == nil && e.isIdleAndDown(e.Map.Node(member.Node)) {
		e.changeNode(member.Node).Dormant = true
	}
}

func (e *edit) wake(id clustermap.NodeID) {
	if e.Map.Node(id).Dormant {
		node := e.changeNode(id)
		node.Dormant, node.Woke = false, e.Map.Version
		if broken.Rule("R18 a node that wakes counts at once") {
			return
		}
		e.noteNewcomer(id)
	}
}

// withoutDormant leaves out the absentees that were dormant at the census, if the rest share one machine.
// Two machines could be the only ones to know that such a node has returned.
func (d *Director) withoutDormant(absentees []clustermap.NodeID) []clustermap.NodeID {
	m := d.state.Map
	rest := slices.DeleteFunc(slices.Clone(absentees), func(node clustermap.NodeID) bool { return slices.Contains(d.state.Census.Dormant, node) })
	if slices.ContainsFunc(rest, func(node clustermap.NodeID) bool { return m.Node(node).Machine != m.Node(rest[0]).Machine }) {
		return absentees
	}
	return rest
}
