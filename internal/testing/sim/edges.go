package sim

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// The nodes here relay nothing: the fault tests do that. They only report as edges, so that the controllers' part meets every fault.

// FirstEdgeSeed begins the seeds in which an operator keeps changing how many edges a key has.
const FirstEdgeSeed = 2 * FirstRuinSeed

const (
	redirectCircle Check = "redirects in a circle"
	edgeOpened     Event = "edge opened"
)

const hotKey = "board"

func (p *plan) allowEdges() {
	p.faults = append(p.faults, slices.Repeat([]fault{{"order: edges", (*world).orderEdges, always}}, 1+len(p.faults)/4)...)
}

func (w *world) orderEdges(*instance) (cancel func()) {
	w.order(failover.Order{Hot: &failover.HotOrder{Key: []byte(hotKey), Edges: w.random.IntN(w.plan.nodes)}})
	return nil
}

// reportEdges draws nothing in a run without them.
func (n *node) reportEdges(report *control.Report) {
	for _, hot := range n.clusterMap.Hot {
		if _, isEdge := hot.Edge(n.self.Node); isEdge {
			report.Edges = append(report.Edges, control.EdgeReport{
				Slot: hot.Slot, AsOf: n.clusterMap.Version, CutOff: n.striking && n.chance(0.1), Filling: n.striking && n.chance(0.3),
			})
		}
		if !n.historyLost && n.maps.latest.Created() && n.maps.latest.Current(n.self) && n.maps.latest.PartitionOf(hot.Slot).Primary() == n.self {
			n.checkDetours(hot)
		}
	}
}

// checkDetours requires that the edges to which a primary sends its clients do not send them back.
// A process that has been superseded does not count, since the edges send clients to its successor.
func (n *node) checkDetours(hot *clustermap.HotSlot) {
	for _, edge := range hot.Edges {
		other := n.members[n.maps.latest.Node(edge.Node).Member()]
		if edge.Stage != clustermap.EdgeOpen || other == nil || other.dead {
			continue
		}
		n.saw(edgeOpened)
		if theirs := other.clusterMap.HotSlot(hot.Slot); theirs == nil || !slices.ContainsFunc(theirs.Edges, func(e clustermap.Edge) bool { return e.Node == edge.Node }) {
			n.fail(redirectCircle, "%v has map %d, and its edge %v has %d", n.self, n.clusterMap.Version, other.self, other.clusterMap.Version)
		}
	}
}

// lacksEdges requires that each hot slot has as many open edges as it is to have, or as there are nodes for.
func (w *world) lacksEdges() string {
	m := w.maps.latest
	for _, hot := range m.Hot {
		isUnsettled := slices.ContainsFunc(hot.Edges, func(edge clustermap.Edge) bool { return edge.Stage != clustermap.EdgeOpen })
		if isUnsettled || len(hot.Edges) > hot.Wanted || len(hot.Edges) < min(hot.Wanted, failover.MostEdgesIn(m, hot.Slot)) {
			return fmt.Sprintf("a slot that is to have %d edges has %v", hot.Wanted, hot.Edges)
		}
	}
	return ""
}
