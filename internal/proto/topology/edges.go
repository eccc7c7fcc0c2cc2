package topology

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Each client is shown one edge as the primary of a hot slot. The partition's other slots stay with its true
// primary, so a client that walks the keys of every node still comes to that one.

// maxDetourViews bounds the views that one keeps for its clients' choices of edges.
const maxDetourViews = 2 * clustermap.MostEdges

// A Detour sends a client to an edge for a slot.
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

// takeDetour cuts a slot out of its range. The edge is its own replica, since a read is best served there too.
func (v *View) takeDetour(ranges []slotRange, detour Detour) []slotRange {
	i := slices.IndexFunc(ranges, func(r slotRange) bool { return r.last >= detour.Slot })
	before, after := ranges[i], ranges[i]
	parts := []slotRange{{first: detour.Slot, last: detour.Slot, owner: detour.Edge}}
	if v.shards[detour.Edge-1].readPort != 0 {
		parts[0].replicas = replicaList{detour.Edge}
	}
	if before.first < detour.Slot {
		before.last = detour.Slot - 1
		parts = slices.Insert(parts, 0, before)
	}
	if after.last > detour.Slot {
		after.first = detour.Slot + 1
		parts = append(parts, after)
	}
	return slices.Replace(ranges, i, i+1, parts...)
}
