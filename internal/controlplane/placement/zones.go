package placement

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// A node takes up to neededZoneShares fair shares, if that lets every partition span one zone more.
	// The bound keeps one mistyped --zone from drawing a whole large cluster's data to a single node.
	neededZoneShares = 3
	// A node takes up to spareZoneShares for the sake of a zone that is too small for that.
	spareZoneShares = 1.5
)

// FullSpread returns how many zones every partition can span on the given nodes, from
// one to three. A zone that is too small for a replica of every partition counts in part.
func FullSpread(nodes []*clustermap.Node) int {
	sizes := make(map[string]int)
	for _, node := range nodes {
		if node.Zone != "" {
			sizes[node.Zone]++
		}
	}
	capacity := 0 // in replicas of each partition, times len(nodes)
	for _, size := range sizes {
		capacity += min(size*clustermap.LeastCopies*neededZoneShares, len(nodes))
	}
	return min(max(capacity/max(len(nodes), 1), 1), clustermap.LeastCopies)
}

// Spread returns how many zones t spans. A node without a zone may be anywhere, so it counts as one more.
func (t Target) Spread(m *clustermap.Map) (zones int) {
	for i, id := range t {
		if !slices.ContainsFunc(t[:i], func(other clustermap.NodeID) bool { return m.Node(id).SharesZone(m.Node(other)) }) {
			zones++
		}
	}
	return zones
}

// zoneClashes counts those who stay that are in h's zone.
func zoneClashes(stay [2]*holder, h *holder) (clashes int) {
	for _, stayer := range stay {
		if stayer.zone == h.zone {
			clashes++
		}
	}
	return clashes
}

// spread returns how many zones t spans.
func (t trio) spread() int {
	zones := 1
	if t[0].zone != t[1].zone {
		zones++
	}
	if zoneClashes([2]*holder{t[0], t[1]}, t[2]) == 0 {
		zones++
	}
	return zones
}

// spreadZones gives every partition its full spread, as far as the disks have room.
func (l *layout) spreadZones() {
	// Three replicas in one zone take two passes.
	for range l.fullSpread - 1 {
		l.separate(func(c *copyset, h *holder) bool {
			return c.members.spread() < l.fullSpread && zoneClashes(c.members.without(h), h) > 0
		}, func(stay [2]*holder, to *holder) bool {
			return zoneClashes(stay, to) == 0
		})
	}
}

// suitsZones refuses to narrow a partition's zones, and to spend a new zone on
// its lone replica when one of a pair could go there.
func suitsZones(stay [2]*holder, from, to *holder) bool {
	if from.zone != to.zone && zoneClashes(stay, from) == 0 && stay[0].zone == stay[1].zone {
		return false
	}
	return zoneClashes(stay, to) <= zoneClashes(stay, from)
}
