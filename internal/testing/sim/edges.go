package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// The nodes here relay nothing: the fault tests do that. They only report as edges, so that the controllers' part meets every fault.

// FirstEdgeSeed begins the seeds in which an operator keeps changing how many edges a key has.
const FirstEdgeSeed = 2 * FirstRuinSeed

const (
	redirectCircle Check = "redirects in a circle"
	wrongRest      Check = "an edge rests against the rules"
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

// reportEdges draws nothing in a run without them. A node that limps in any way stands for one whose clients wait.
func (n *node) reportEdges(report *control.Report) {
	for _, hot := range n.clusterMap.Hot {
		if _, isEdge := hot.Edge(n.self.Node); isEdge {
			report.Edges = append(report.Edges, control.EdgeReport{
				Slot: hot.Slot, AsOf: n.clusterMap.Version, CutOff: n.striking && n.chance(0.1), Filling: n.striking && n.chance(0.3),
				Wait: time.Millisecond + n.instance.slowness.sync + n.instance.slowness.frame,
			})
			n.checkRestingCircle(hot.Slot)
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

func isResting(edge clustermap.Edge) bool { return edge.Stage == clustermap.EdgeResting }

func edgesOf(m *clustermap.Map, slot clustermap.Slot) []clustermap.Edge {
	return cmp.Or(m.HotSlot(slot), new(clustermap.HotSlot)).Edges
}

// checkRestingCircle requires that no two edges rest, each by its own map, and send their clients to each other.
func (n *node) checkRestingCircle(slot clustermap.Slot) {
	sendsTo := func(from, to *node) bool {
		edges := edgesOf(from.clusterMap, slot)
		return slices.ContainsFunc(edges, func(e clustermap.Edge) bool { return e.Node == from.self.Node && isResting(e) }) &&
			slices.ContainsFunc(edges, func(e clustermap.Edge) bool { return e.Node == to.self.Node && e.Stage == clustermap.EdgeOpen })
	}
	for _, edge := range edgesOf(n.clusterMap, slot) {
		other := n.members[n.clusterMap.Node(edge.Node).Member()]
		if !n.historyLost && other != nil && !other.dead && n.isSteadyEdge(slot, n) && n.isSteadyEdge(slot, other) && sendsTo(n, other) && sendsTo(other, n) {
			n.fail(redirectCircle, "%v rests by map %d, and %v by %d", n.self, n.clusterMap.Version, other.self, other.clusterMap.Version)
		}
	}
}

// isSteadyEdge leaves out one that has been dismissed unawares. It no longer hears the controllers, and so keeps its clients.
func (w *world) isSteadyEdge(slot clustermap.Slot, n *node) bool {
	return slices.ContainsFunc(edgesOf(w.maps.latest, slot), func(e clustermap.Edge) bool {
		return e.Node == n.self.Node && (isResting(e) || e.Stage == clustermap.EdgeOpen)
	})
}

// checkRests requires that edges begin to rest only within the limit, and that none which rests feeds another.
func (w *world) checkRests(m *clustermap.Map) {
	for _, hot := range m.Hot {
		var resting, open int
		var hasBegun bool
		for _, edge := range hot.Edges {
			if source, _ := hot.Edge(edge.Source); isResting(source) {
				w.fail(wrongRest, "it is a source in %v", hot.Edges)
			}
			if isResting(edge) {
				resting, hasBegun = resting+1, hasBegun || edge.Since == m.Version
			} else if edge.Stage == clustermap.EdgeOpen {
				open++
			}
		}
		if !hasBegun {
			continue
		}
		if open == 0 || resting > max((open+resting)/8, 1) || m.Level < clustermap.Level7 {
			w.fail(wrongRest, "the edges are %v at level %d", hot.Edges, m.Level)
		}
	}
}

// longestRest is that of an edge which has relapsed twice.
const longestRest = 160 * time.Second

func (w *world) edgeStillRests() string {
	for _, hot := range w.maps.latest.Hot {
		if slices.ContainsFunc(hot.Edges, isResting) {
			return fmt.Sprintf("an edge of %v rests, though all are well", hot.Edges)
		}
	}
	return ""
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
