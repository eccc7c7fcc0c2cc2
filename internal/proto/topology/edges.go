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

// A Detour sends a client to an edge for a partition, but for its [SparedSlot].
type Detour struct {
	Partition clustermap.PartitionID
	Edge      clustermap.NodeID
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
	return slices.SortedFunc(slices.Values(edges), Preference(lot))
}

// Preference compares two edges as [RankEdges] does.
func Preference(lot uint64) func(a, b clustermap.NodeID) int {
	weight := func(edge clustermap.NodeID) uint64 {
		var bytes [4]byte
		binary.BigEndian.PutUint32(bytes[:], uint32(edge))
		return xxh3.HashSeed(bytes[:], lot)
	}
	return func(a, b clustermap.NodeID) int { return cmp.Compare(weight(a), weight(b)) }
}

// LotOf returns the lot of every stock client on a host.
func LotOf(host string) uint64 { return xxh3.HashString(host) }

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

// SparedSlot returns the slot of a hot partition that stays with its owner, if that would be left with none. It is the last that is not hot.
func SparedSlot(layout *clustermap.Map, id clustermap.PartitionID) (slot clustermap.Slot, isSpared bool) {
	owner := Owner(layout, layout.Partitions[id])
	hasOther := slices.ContainsFunc(layout.Partitions, func(p *clustermap.Partition) bool {
		return Owner(layout, p) == owner && !slices.ContainsFunc(layout.Hot, func(h *clustermap.HotSlot) bool { return layout.PartitionOf(h.Slot) == p })
	})
	first, slot := id.Slots(len(layout.Partitions))
	for slot > first && layout.HotSlot(slot) != nil {
		slot--
	}
	return slot, !hasOther
}

// takeDetours gives partitions to their edges. It takes one range for each partition.
// An edge is its own replica, since a read is best served there too.
func (v *View) takeDetours(partitions []slotRange, detours []Detour) []slotRange {
	ranges := make([]slotRange, 0, len(partitions)+2*len(detours))
	for id, whole := range partitions {
		i := slices.IndexFunc(detours, func(d Detour) bool { return int(d.Partition) == id })
		if i < 0 {
			ranges = append(ranges, whole)
			continue
		}
		giveAway := func(first, last clustermap.Slot) {
			part := slotRange{first: first, last: last, owner: detours[i].Edge}
			if v.shards[part.owner-1].readPort != 0 {
				part.replicas = replicaList{part.owner}
			}
			ranges = append(ranges, part)
		}
		spared, isSpared := SparedSlot(v.layout, detours[i].Partition)
		if !isSpared {
			giveAway(whole.first, whole.last)
			continue
		}
		if spared > whole.first {
			giveAway(whole.first, spared-1)
		}
		ranges = append(ranges, slotRange{spared, spared, whole.owner, whole.replicas})
		if spared < whole.last {
			giveAway(spared+1, whole.last)
		}
	}
	return ranges
}
