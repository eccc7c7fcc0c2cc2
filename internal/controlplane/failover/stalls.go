package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A partition needs two replicas that work together, on separate machines. One that has lost a replica and has no
// such pair left is stalled. Any newcomer makes a set possible, so it gets one without the grace period.

// missing is true a little before a node is marked down, so that a copy in its place has begun by then.
func (d *Director) missing(node *clustermap.Node) bool {
	return node.Down || d.now.Sub(d.nodes[node.ID-1].heard) > d.Policy.DownAfter*2/3
}

func (d *Director) reviewStalls() {
	var stalled []clustermap.PartitionID
	if slices.ContainsFunc(d.state.Map.Nodes, func(node *clustermap.Node) bool { return !node.Removed && d.missing(node) }) {
		for _, p := range d.state.Map.Partitions {
			if d.lacksPair(p) {
				stalled = append(stalled, p.ID)
			}
		}
	}
	if !slices.Equal(stalled, d.stalled) {
		d.stalled, d.stale = stalled, true
	}
}

func (d *Director) isStalled(id clustermap.PartitionID) bool {
	_, stalled := slices.BinarySearch(d.stalled, id)
	return stalled
}

// lacksPair goes by the survivors' word, since nodes that only the controllers cannot hear may be serving well.
func (d *Director) lacksPair(p *clustermap.Partition) bool {
	var present, gone []*clustermap.Node
	for _, replica := range p.Replicas {
		if node := d.state.Map.Node(replica.Node); d.missing(node) {
			gone = append(gone, node)
		} else {
			present = append(present, node)
		}
	}
	unsuspected := func(node *clustermap.Node) bool {
		return !slices.ContainsFunc(present, func(survivor *clustermap.Node) bool { return d.suspects(survivor.Member(), node.Member()) })
	}
	if len(gone) == 0 || slices.ContainsFunc(gone, unsuspected) {
		return false
	}
	for i, node := range present {
		if slices.ContainsFunc(present[:i], func(other *clustermap.Node) bool { return d.mayPair(p, node, other) }) {
			return false
		}
	}
	return true
}

// mayPair reports whether two running replicas could form p's set. While a primary runs, it must be one of them.
func (d *Director) mayPair(p *clustermap.Partition, a, b *clustermap.Node) bool {
	l := linkOf(a.Member(), b.Member())
	led := p.Phase == clustermap.Active && !d.missing(d.state.Map.Node(p.Leader.Node)) && d.state.Map.Current(p.Leader)
	if a.Machine == b.Machine || led && !slices.Contains(l[:], p.Leader) {
		return false
	}
	o := d.outages[l]
	return !d.complains(l[0], l[1]) || o.last.Sub(o.since) < d.Policy.DownAfter/2
}
