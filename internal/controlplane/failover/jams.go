package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A partition is jammed when two of its machines run, and yet their peers hardly hear them, as on saturated
// links. Every set then needs one of the two, so no other leader would do better, and each failover adds to
// the traffic. This file makes such failovers ever rarer. One machine's fault is no jam, and a node
// that the controllers don't hear either is replaced as ever.

const (
	// jamMemory is how long a jam, and a run of failed leaders, count after the last sign of them.
	jamMemory = 30 * time.Second
	// The second leader in a run gets firstJamPatience, and each later one four times as much, up to jamMemory.
	firstJamPatience = 4 * time.Second
	// driftAfterJam is how long after a jam the primary stays where it is, unless it is asked to move.
	driftAfterJam = 2 * time.Minute
)

// jamWatch is a partition's recent trouble. It outlasts epochs.
type jamWatch struct {
	jammedAt, troubledAt time.Time
	// patience is what a leader gets while the partition is jammed.
	patience time.Duration
}

// outlastsJam reports whether p's leader, which has been of no use for so long, should be replaced. If so, it counts as replaced.
func (d *Director) outlastsJam(p *clustermap.Partition, j *jamWatch, waited time.Duration) bool {
	if d.now.Sub(j.troubledAt) > jamMemory {
		j.patience = 0
	}
	j.troubledAt = d.now
	if d.isJammed(p) {
		j.jammedAt = d.now
	}
	patience := j.patience
	if p.Phase == clustermap.Active && d.hasOnlyCongestedRivals(p) { // a candidate has yet to show that its network is sound
		patience = jamMemory
	}
	jammed := d.now.Sub(j.jammedAt) <= jamMemory
	if p.Phase != clustermap.Active { // a candidate serves nobody, so it is kept only while no other would do better
		jammed = j.jammedAt.Equal(d.now) && !d.hasBetterHeardRival(p)
	}
	if waited < patience && jammed && d.runs(p.Leader.Node) {
		return false
	}
	j.patience = min(max(4*j.patience, firstJamPatience), jamMemory)
	return true
}

func (d *Director) isJammed(p *clustermap.Partition) bool {
	var machines []string
	for _, replica := range p.Replicas {
		node := d.state.Map.Node(replica.Node)
		accusers, witnesses := d.accusers(p, node.Member())
		unheard := accusers > 1 && accusers == witnesses
		if (unheard && d.runs(node.ID) || d.wasCongested(node.ID)) && !slices.Contains(machines, node.Machine) {
			machines = append(machines, node.Machine)
		}
	}
	return len(machines) > 1
}

// hasBetterHeardRival reports whether fewer machines suspect another running replica than p's leader.
func (d *Director) hasBetterHeardRival(p *clustermap.Partition) bool {
	most, _ := d.accusers(p, p.Leader)
	return slices.ContainsFunc(p.Replicas, func(replica clustermap.Replica) bool {
		accusers, _ := d.accusers(p, d.state.Map.Node(replica.Node).Member())
		return accusers < most && d.runs(replica.Node)
	})
}

// hasOnlyCongestedRivals reports whether p's leader is its only replica with a sound network.
func (d *Director) hasOnlyCongestedRivals(p *clustermap.Partition) bool {
	for _, replica := range p.Replicas {
		if d.wasCongested(replica.Node) == (replica.Node == p.Leader.Node) {
			return false
		}
	}
	return true
}

// runs reports whether the controllers hear node, and its disk works. A congested one's reports come late too.
func (d *Director) runs(node clustermap.NodeID) bool {
	w := &d.nodes[node-1]
	late := d.wasCongested(node) && !w.hungUp && d.now.Sub(w.heard) <= d.Policy.DownAfter
	return !w.diskHung && (late || !d.silent(node))
}

// wasCongested goes by a bar too, since that takes away the load that showed the trouble. But the rest of a long probation says nothing.
func (d *Director) wasCongested(node clustermap.NodeID) bool {
	w := &d.nodes[node-1].limp
	since := d.now.Sub(w.congestedAt)
	return since <= episodeGap || d.state.Map.Node(node).Bar == clustermap.PoorNetwork && min(since, d.now.Sub(w.barredAt)) <= jamMemory
}
