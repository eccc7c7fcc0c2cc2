package pubsub

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/topology"
)

// A set has the addresses of some hubs. Most sets are a partition's in-sync set.
type set []string

func parseSet(text string) set { return strings.Fields(text) }

func (s set) String() string { return strings.Join(s, " ") }

func (s set) with(addresses ...string) set {
	for _, address := range addresses {
		if address != "" && !slices.Contains(s, address) {
			s = append(slices.Clip(s), address)
		}
	}
	return s
}

func (s set) count(holds func(address string) bool) (count int) {
	for _, address := range s {
		if holds(address) {
			count++
		}
	}
	return count
}

func (s set) majority() int { return len(s)/2 + 1 }

// A view is what one hub's map says of a group. Views are never ranked, since a map may be old or rolled back: all must be satisfied.
type view struct {
	// hubs are those that are up. The target of a move is among them long before it is in a set.
	hubs set
	// sets has the slot's set or, for patterns, that of each partition of which this hub is a replica.
	sets []set
}

func viewIn(m *clustermap.Map, self clustermap.NodeID, group groupID) view {
	v := view{hubs: hubsIn(m, group)}
	if group != allPatterns {
		v.sets = []set{setIn(m, partitionOf(m, clustermap.Slot(group)))}
		return v
	}
	for _, p := range m.Partitions {
		if _, isReplica := p.Replica(self); isReplica {
			v.sets = append(v.sets, setIn(m, p))
		}
	}
	slices.SortFunc(v.sets, slices.Compare)
	v.sets = slices.CompactFunc(v.sets, slices.Equal)
	return v
}

func (v view) words() []string {
	words := []string{v.hubs.String()}
	for _, s := range v.sets {
		words = append(words, s.String())
	}
	return words
}

func parseView(words []string) view {
	v := view{hubs: parseSet(words[0])}
	for _, word := range words[1:] {
		v.sets = append(v.sets, parseSet(word))
	}
	return v
}

func partitionOf(m *clustermap.Map, slot clustermap.Slot) *clustermap.Partition {
	return m.Partitions[slot.Partition(len(m.Partitions))]
}

func isInSet(p *clustermap.Partition, node clustermap.NodeID) bool { return hasNode(p.InSync, node) }

func hasNode(members []clustermap.Member, node clustermap.NodeID) bool {
	return slices.ContainsFunc(members, func(member clustermap.Member) bool { return member.Node == node })
}

// setIn includes the members that are called down, since they may only be cut off from the controllers.
func setIn(m *clustermap.Map, p *clustermap.Partition) set { return addressesOf(m, p.InSync) }

func addressesOf(m *clustermap.Map, members []clustermap.Member) set {
	s := make(set, 0, len(members))
	for _, member := range members {
		s = append(s, m.Node(member.Node).ClientAddr)
	}
	slices.Sort(s)
	return slices.Compact(s)
}

// HubsIn returns the addresses of a slot's hubs.
func HubsIn(m *clustermap.Map, slot clustermap.Slot) []string {
	if m == nil || !m.Created() {
		return nil
	}
	return hubsIn(m, groupID(slot))
}

// hubsIn puts a slot's owner first.
func hubsIn(m *clustermap.Map, group groupID) (hubs set) {
	add := func(node *clustermap.Node) {
		if !node.Down && !node.Removed && !slices.Contains(hubs, node.ClientAddr) {
			hubs = append(hubs, node.ClientAddr)
		}
	}
	if group == allPatterns {
		for _, node := range m.Nodes {
			add(node)
		}
		return hubs
	}
	p := partitionOf(m, clustermap.Slot(group))
	hubs = append(hubs, m.Node(topology.Owner(m, p)).ClientAddr)
	for _, replica := range p.Replicas {
		add(m.Node(replica.Node))
	}
	return hubs
}
