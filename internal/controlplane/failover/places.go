package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// No set is recorded with two members on one machine (R13), so the loss of a machine costs a partition one holder, however many
// nodes it had. The exception is a member that has restarted on another member's machine. A census notes both.

// Place is where a census found a node.
type Place struct {
	Machine string `cbor:"1,keyasint,omitempty"`
	// Crowded says that it shared that machine with another member of some set.
	Crowded bool `cbor:"2,keyasint,omitempty"`
}

func placesIn(m *clustermap.Map) (places []Place) {
	if m.Level < clustermap.Level7 {
		return nil
	}
	for _, node := range m.Nodes {
		places = append(places, Place{Machine: node.Machine})
	}
	for _, p := range m.Partitions {
		for _, member := range p.LastServed() {
			if m.MachineTaken(p.LastServed(), member.Node) {
				places[member.Node-1].Crowded = true
			}
		}
	}
	return places
}

func (c *Census) placeOf(node clustermap.NodeID) (_ Place, known bool) {
	if c == nil || int(node) > len(c.Places) {
		return Place{}, false
	}
	return c.Places[node-1], true
}

// mostInOneSet returns how many of the nodes can have acknowledged the same write.
func (c *Census) mostInOneSet(m *clustermap.Map, nodes []clustermap.NodeID) (most int) {
	crowded := make(map[string]int) // by machine
	for _, id := range nodes {
		machine := m.Node(id).Machine
		place, known := c.placeOf(id)
		crowded[machine] += demerit(slices.Contains(c.Crowded, machine) && (place.Crowded || !known))
	}
	for _, count := range crowded {
		most += max(count, 1)
	}
	return most
}

// beside returns the other members of a set that can't have acknowledged a write together with node.
func (c *Census) beside(node clustermap.NodeID, set []clustermap.Member) (others []clustermap.NodeID) {
	own, known := c.placeOf(node)
	if !known || holdsNode(set, node) {
		return nil
	}
	for _, member := range set {
		if place, _ := c.placeOf(member.Node); place.Machine == own.Machine && (!place.Crowded || !own.Crowded) {
			others = append(others, member.Node)
		}
	}
	return others
}
