package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file bars the nodes that report being much slower than their peers, and lets them lead again.

const (
	// A barred node must be well for probation before it leads again. Each relapse within
	// limpMemory of its release makes that four times as long, up to maxRelapses times.
	probation   = 30 * time.Second
	limpMemory  = 10 * time.Minute
	maxRelapses = 3
	// shortProbation is enough when a primary that limps has nobody else to hand over to.
	shortProbation = 2 * time.Second
	// releaseGrace keeps a node from being barred again at once. A limp that has ended takes a moment to fade.
	releaseGrace = 5 * time.Second

	// A limp has ended when it has not been reported for episodeGap.
	episodeGap = 10 * time.Second
	// A node that limps within inheritWithin of taking over from one that did may only have inherited its load.
	// It has if the other recovers within settleWithin, which allows for a backlog. That then stands for limpMemory.
	inheritWithin = 6 * time.Second
	settleWithin  = 15 * time.Second
	// What it took over must be an inheritedDivisor-th of its load at least.
	inheritedDivisor = 20
	// A primary whose link is saturated by such a load is replaced only when its backups have not heard it for saturatedPatience.
	saturatedPatience = 10 * time.Second

	// Limping is widespread if it has struck leastStruck other machines within struckMemory, and a
	// struckDivisor-th of all. A node is then barred only after lastingLimp.
	leastStruck, struckDivisor = 3, 20
	struckMemory               = 2 * time.Minute
	lastingLimp                = 10 * time.Second
)

// limpWatch is what the director knows of one node's slowness.
type limpWatch struct {
	reported clustermap.Bar
	// limpingSince is when it was last well. The reason last changed at reasonSince.
	limpingSince, reasonSince time.Time
	// lastSeen is when it last reported a limp, and congestedAt when that was for its network.
	lastSeen, congestedAt time.Time
	// predecessor is a node that limped in the same way just before, at heirSince.
	predecessor clustermap.NodeID
	heirSince   time.Time
	// inherited says that this limp came with the load, so that moving the load on would not cure it.
	inherited bool

	barred               bool
	barredAt, releasedAt time.Time
	relapses             int
}

func (d *Director) hearLimp(node clustermap.NodeID, limp clustermap.Bar) {
	w := &d.nodes[node-1].limp
	changed := limp != w.reported
	if w.reported == clustermap.NoBar {
		w.limpingSince = d.now
	}
	w.reported = limp
	if changed {
		d.nextReview, w.reasonSince = time.Time{}, d.now
	}
	if limp == clustermap.NoBar {
		return
	}
	if d.now.Sub(w.lastSeen) > episodeGap || w.inherited && d.now.Sub(w.heirSince) > limpMemory {
		w.predecessor, w.inherited = 0, false
	}
	w.lastSeen = d.now
	if limp == clustermap.PoorNetwork {
		w.congestedAt = d.now
	}
	if changed {
		d.findPredecessor(d.state.Map.Node(node))
	}
}

// trackLimpBars notes the bars that have been set or lifted, whether by this director, an earlier one or an operator.
func (d *Director) trackLimpBars() {
	for i, node := range d.state.Map.Nodes {
		w := &d.nodes[i].limp
		d.settleInheritance(w)
		switch {
		case w.barred == node.Bar.IsLimp():
		case w.barred:
			w.barred, w.releasedAt = false, d.now
		case d.now.Sub(w.releasedAt) < limpMemory:
			w.barred, w.barredAt, w.relapses = true, d.now, min(w.relapses+1, maxRelapses)
		default:
			w.barred, w.barredAt, w.relapses = true, d.now, 0
		}
	}
}

// limpBar returns the bar that node should have for its slowness.
func (d *Director) limpBar(node *clustermap.Node) clustermap.Bar {
	w := &d.nodes[node.ID-1].limp
	switch {
	case w.barred && d.limps(node.ID) && d.now.Sub(w.reasonSince) >= lastingLimp:
		return w.reported
	case w.barred && !d.hasRecovered(node):
		return node.Bar
	case !d.isToBlame(node.ID) || d.now.Sub(w.releasedAt) < releaseGrace || d.mayPassSoon(node):
		return clustermap.NoBar
	}
	return w.reported
}

// mayPassSoon reports whether node has just begun to limp, as many machines do in turns. Its heirs would be next.
// The reasons count as one, since a host that withholds CPU delays syncs and packets too.
func (d *Director) mayPassSoon(node *clustermap.Node) bool {
	if d.now.Sub(d.nodes[node.ID-1].limp.limpingSince) >= lastingLimp {
		return false
	}
	machines, struck := make(map[string]bool), make(map[string]bool)
	for i, other := range d.state.Map.Nodes {
		machines[other.Machine] = true
		if other.Machine != node.Machine && d.now.Sub(d.nodes[i].limp.lastSeen) <= struckMemory {
			struck[other.Machine] = true
		}
	}
	return len(struck) >= max(leastStruck, len(machines)/struckDivisor)
}

func (d *Director) limps(node clustermap.NodeID) bool {
	return d.nodes[node-1].limp.reported != clustermap.NoBar && !d.silent(node)
}

func (d *Director) hasRecovered(node *clustermap.Node) bool {
	w := &d.nodes[node.ID-1]
	if w.limp.reported != clustermap.NoBar || d.silent(node.ID) {
		return false
	}
	wellFor := min(d.now.Sub(w.limp.lastSeen), d.now.Sub(w.limp.barredAt))
	return wellFor >= broken.If("a node that has limped leads again at once", 0, probation<<(2*w.limp.relapses)) || wellFor >= shortProbation && d.isLastResort(node)
}

// isLastResort reports whether node is a backup of a primary that limps, and whose other backups can't take over either.
func (d *Director) isLastResort(node *clustermap.Node) bool {
	return slices.ContainsFunc(d.state.Map.Partitions, func(p *clustermap.Partition) bool {
		return p.Phase == clustermap.Active && d.nodes[p.Leader.Node-1].limp.barred && d.isToBlame(p.Leader.Node) &&
			slices.Contains(p.Backups(), node.Member()) && d.state.successorFor(p) == 0
	})
}

// findPredecessor looks for a node that limped in the same way, and has just handed this one enough load to explain its limp.
func (d *Director) findPredecessor(node *clustermap.Node) {
	var predecessor clustermap.NodeID
	var led, inherited int64
	w := &d.nodes[node.ID-1].limp
	for _, p := range d.state.Map.Partitions {
		partition := d.watch(p)
		if p.Phase != clustermap.Active || p.Leader.Node != node.ID {
			continue
		}
		led += d.sizes[p.ID].ops
		former := d.state.Map.Node(partition.formerPrimary)
		if d.now.Sub(partition.since) <= inheritWithin && former != nil && former.Bar == w.reported && former.Machine != node.Machine {
			predecessor, inherited = former.ID, inherited+d.sizes[p.ID].ops
		}
	}
	if predecessor != 0 && inherited*inheritedDivisor >= led {
		w.predecessor, w.heirSince = predecessor, d.now
	}
}

// settleInheritance blames the load once the predecessor has recovered without it.
func (d *Director) settleInheritance(w *limpWatch) {
	if w.predecessor != 0 && !d.limps(w.predecessor) && d.now.Sub(w.heirSince) < settleWithin {
		w.inherited = true
	}
}

// isToBlame reports whether node limps by a fault of its own. A load that no machine can
// carry, such as one that saturates its network, must not be handed round in circles.
func (d *Director) isToBlame(node clustermap.NodeID) bool {
	return d.limps(node) && !d.mayHaveInherited(node)
}

func (d *Director) mayHaveInherited(node clustermap.NodeID) bool {
	w := &d.nodes[node-1].limp
	return w.inherited || w.predecessor != 0 && d.now.Sub(w.heirSince) < settleWithin
}

// isSaturated reports whether node is alive behind a link that its load fills. Its peers then
// go seconds without hearing it, as they would with any successor.
func (d *Director) isSaturated(node clustermap.NodeID) bool {
	return d.wasCongested(node) && d.runs(node) && d.mayHaveInherited(node)
}

// endProbation lets an operator's move overrule a bar for slowness. If the node still limps, it is barred again.
func (e *edit) endProbation(r Retarget) {
	if node := r.Goal.Target.Preferred(); e.Map.Node(node).Bar.IsLimp() {
		e.changeNode(node).Bar = clustermap.NoBar
	}
}
