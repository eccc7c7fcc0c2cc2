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

// A partition bears the loss of a zone that has no more than a quorum of its replicas. Its spread
// is how many of its replicas are within that bound. With three copies, that is the number of its zones.

// perZone returns that bound for so many replicas. Four are on their way to or from five.
func perZone(replicas int) int { return replicas / 2 }

// FullSpread returns the spread that every partition can have on the given nodes, from one
// to copies. A zone that is too small for its replicas of every partition counts in part.
func FullSpread(nodes []*clustermap.Node, copies int) int {
	machines := make(map[string][]string) // by zone, one for each node
	for _, node := range nodes {
		if node.Zone != "" {
			machines[node.Zone] = append(machines[node.Zone], node.Machine)
		}
	}
	capacity := 0 // in replicas of each partition, times len(nodes)
	for _, names := range machines {
		size := len(names)
		slices.Sort(names)
		places := min(perZone(copies), len(slices.Compact(names)))
		capacity += min(size*copies*neededZoneShares, places*len(nodes))
	}
	return min(max(capacity/max(len(nodes), 1), 1), copies)
}

// Spread returns that of t. A node without a zone may be anywhere, so it always counts.
func (t Target) Spread(m *clustermap.Map) (spread int) {
	inZone := make(map[string]int)
	for _, id := range t {
		zone := m.Node(id).Zone
		if inZone[zone]++; zone == "" || inZone[zone] <= m.Quorum() {
			spread++
		}
	}
	return spread
}

func (g group) spread() (spread int) {
	for i, h := range g {
		if g[:i].inZoneOf(h) < perZone(len(g)) {
			spread++
		}
	}
	return spread
}

func (g group) inZoneOf(h *holder) (members int) {
	for _, member := range g {
		if member.zone == h.zone {
			members++
		}
	}
	return members
}

// zoneClashes returns by how many h's zone would be over its bound if h joined those who stay.
func zoneClashes(stay group, h *holder) int {
	return max(stay.inZoneOf(h)+1-perZone(len(stay)+1), 0)
}

// fewestClashes returns the lowest zoneClashes of any zone.
func (l *layout) fewestClashes(stay group) int {
	fewest := len(stay)
	for zone := 1; zone <= l.zones && fewest > 0; zone++ {
		fewest = min(fewest, zoneClashes(stay, &holder{zone: zone}))
	}
	return fewest
}

// spreadZones gives every partition its full spread, as far as the disks have room.
func (l *layout) spreadZones() {
	// Each pass moves one replica of a partition.
	for range l.fullSpread - 1 {
		l.separate(func(c *copyset, h *holder) bool {
			return c.members.spread() < l.fullSpread && zoneClashes(c.members.without(h), h) > 0
		}, func(stay group, to *holder) bool {
			return zoneClashes(stay, to) == 0
		})
	}
}

// suitsZones refuses to narrow a partition's spread, and to spend a new zone on
// a replica that is well placed when one from a crowded zone could go there.
func suitsZones(stay group, from, to *holder) bool {
	isCrowded := func(h *holder) bool { return stay.inZoneOf(h) > perZone(len(stay)+1) }
	if from.zone != to.zone && zoneClashes(stay, from) == 0 && slices.ContainsFunc(stay, isCrowded) {
		return false
	}
	return zoneClashes(stay, to) <= zoneClashes(stay, from)
}
