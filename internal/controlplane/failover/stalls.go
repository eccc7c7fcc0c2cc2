package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A partition needs a replica that works with a quorum of others, all on separate machines. One that has lost a replica
// and has no such set left is stalled. Newcomers make a set possible, so it gets them without the grace period.

// missing is true a little before a node is marked down, so that a copy in its place has begun by then.
func (d *Director) missing(node *clustermap.Node) bool {
	return node.Down || d.now.Sub(d.nodes[node.ID-1].heard) > d.Policy.DownAfter*2/3
}

func (d *Director) reviewStalls() {
	if broken.Rule("cut survivors that cannot meet wait for the grace period") {
		return
	}
	var stalled []clustermap.PartitionID
	if slices.ContainsFunc(d.state.Map.Nodes, func(node *clustermap.Node) bool { return !node.Removed && d.missing(node) }) {
		for _, p := range d.state.Map.Partitions {
			if d.shortfall(p) > 0 {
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

// shortfall returns how many newcomers p needs. It goes by the survivors' word,
// since nodes that only the controllers cannot hear may be serving well.
func (d *Director) shortfall(p *clustermap.Partition) int {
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
		return 0
	}
	led := p.Phase == clustermap.Active && !d.missing(d.state.Map.Node(p.Leader.Node)) && d.state.Map.Current(p.Leader)
	mostBackups := 0
	for _, leader := range present {
		if !led || leader.Member() == p.Leader {
			mostBackups = max(mostBackups, d.machinesWorkingWith(leader, present))
		}
	}
	return max(d.state.Map.LeastQuorum(p)-mostBackups, 0)
}

// machinesWorkingWith counts the other machines on which one of nodes could be leader's backup.
func (d *Director) machinesWorkingWith(leader *clustermap.Node, nodes []*clustermap.Node) int {
	var machines []string
	for _, node := range nodes {
		l := linkOf(leader.Member(), node.Member())
		isCut := d.complains(l[0], l[1]) && d.outages[l].last.Sub(d.outages[l].since) >= d.Policy.DownAfter/2
		if !isCut && node.Machine != leader.Machine && !slices.Contains(machines, node.Machine) {
			machines = append(machines, node.Machine)
		}
	}
	return len(machines)
}
