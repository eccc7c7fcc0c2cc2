package topology

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Each client is shown one edge as the primary of a hot slot's whole partition, since only one connection keeps a partition's order.
// But the true primary must keep some slot, so that a client that walks the keys of every node still comes to that one.

// maxDetourViews bounds the views that one keeps for its clients' choices of edges.
const maxDetourViews = 2 * clustermap.MostEdges

// A Detour sends a client to an edge for a hot slot. The first in a partition takes the slot's [Neighbours] along.
type Detour struct {
	Slot clustermap.Slot
	Edge clustermap.NodeID
}

// OpenEdges returns those to which the node self may send clients.
func OpenEdges(layout *clustermap.Map, hot *clustermap.HotSlot, self clustermap.NodeID) (open []clustermap.NodeID) {
	for _, edge := range hot.Edges {
		node := layout.Node(edge.Node)
		if edge.Stage == clustermap.EdgeOpen && !node.Down && !node.Removed && !node.Stopping && !layout.Hides(self, node.ID) {
			open = append(open, node.ID)
		}
	}
	return open
}

// RankEdges puts edges in the order in which the client with some lot prefers them. This is rendezvous
// hashing: all nodes agree, and an edge that comes or goes changes the first choice of no other's clients.
func RankEdges(edges []clustermap.NodeID, lot uint64) []clustermap.NodeID {
	weight := func(edge clustermap.NodeID) uint64 {
		var bytes [4]byte
		binary.BigEndian.PutUint32(bytes[:], uint32(edge))
		return xxh3.HashSeed(bytes[:], lot)
	}
	return slices.SortedFunc(slices.Values(edges), func(a, b clustermap.NodeID) int { return cmp.Compare(weight(a), weight(b)) })
}

// WithDetours returns the same view, except that Slots, Shards and Nodes give some slots to their edges.
func (v *View) WithDetours(detours []Detour) *View {
	if len(detours) == 0 {
		return v
	}
	name := fmt.Sprint(detours)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.detoured[name] == nil {
		if v.detoured == nil || len(v.detoured) == maxDetourViews {
			v.detoured = map[string]*View{}
		}
		v.detoured[name] = newView(v.layout, v.self, v.listsBackups, detours)
	}
	return v.detoured[name]
}

// Neighbours returns the range of slots that go to the edges of a hot one. That is its partition, but for one slot if its owner would be left with none.
func Neighbours(layout *clustermap.Map, hot clustermap.Slot) (first, last clustermap.Slot) {
	own := layout.PartitionOf(hot)
	first, last = own.ID.Slots(len(layout.Partitions))
	owner := Owner(layout, own)
	hasOther := slices.ContainsFunc(layout.Partitions, func(p *clustermap.Partition) bool {
		return Owner(layout, p) == owner && !slices.ContainsFunc(layout.Hot, func(h *clustermap.HotSlot) bool { return layout.PartitionOf(h.Slot) == p })
	})
	switch {
	case hasOther:
		return first, last
	case layout.HotSlot(last) == nil:
		return first, last - 1
	case layout.HotSlot(first) == nil:
		return first + 1, last
	}
	return hot, hot
}

// takeDetours cuts slots out of their ranges. An edge is its own replica, since a read is best served there too.
func (v *View) takeDetours(ranges []slotRange, detours []Detour) []slotRange {
	for at, detour := range detours {
		cut := slotRange{first: detour.Slot, last: detour.Slot, owner: detour.Edge}
		if !slices.ContainsFunc(detours[:at], func(d Detour) bool { return v.layout.PartitionOf(d.Slot) == v.layout.PartitionOf(detour.Slot) }) {
			cut.first, cut.last = Neighbours(v.layout, detour.Slot)
		}
		if v.shards[detour.Edge-1].readPort != 0 {
			cut.replicas = replicaList{detour.Edge}
		}
		i := slices.IndexFunc(ranges, func(r slotRange) bool { return r.last >= detour.Slot })
		before, after, parts := ranges[i], ranges[i], []slotRange{cut}
		if before.first < cut.first {
			before.last = cut.first - 1
			parts = slices.Insert(parts, 0, before)
		}
		if after.last > cut.last {
			after.first = cut.last + 1
			parts = append(parts, after)
		}
		ranges = slices.Replace(ranges, i, i+1, parts...)
	}
	return ranges
}
