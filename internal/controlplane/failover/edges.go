package failover

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file keeps each hot slot's edges at the number that is wanted, and takes them through their stages.

const (
	// firstWordWithin is how long the edges that were added with one wait for its first report, and longestFill for its copies.
	firstWordWithin, longestFill = 5 * time.Second, 5 * time.Minute
	// replaceLameAfter outlasts a restart or a short cut, after which an edge is of more use than a new one.
	replaceLameAfter = 30 * time.Second
)

// A slotWatch is what the director remembers of a slot that is hot, or busy enough to become so.
type slotWatch struct {
	demand
	// staged has the time at which it first saw each edge in its stage.
	staged map[clustermap.Edge]time.Time
	edges  map[clustermap.NodeID]*edgeWatch
}

// An edgePlan is one review of a slot's edges.
type edgePlan struct {
	*Director
	hot       *clustermap.HotSlot
	partition *clustermap.Partition
	watch     *slotWatch
	edges     []clustermap.Edge
}

func (d *Director) reviewEdges(command *Command) {
	m := d.state.Map
	if m.Level < clustermap.Level6 || !m.Created() {
		return
	}
	loads := d.slotLoads()
	for _, slot := range d.watchSlots(loads) {
		w, hot := d.slots[slot], cmp.Or(m.HotSlot(slot), &clustermap.HotSlot{Slot: slot})
		w.noteStages(hot, d.now)
		plan := edgePlan{Director: d, hot: hot, partition: m.PartitionOf(slot), watch: w, edges: slices.Clone(hot.Edges)}
		wanted, load := hot.Wanted, loads[slot]
		if !hot.Manual {
			wanted = w.follow(d.now, hot.Wanted, plan.edgesFor(load), d.Policy.KeepEdges)
		}
		plan.judgeWaits()
		plan.closeFailed()
		plan.recruit(wanted)
		plan.openReady()
		plan.closeSurplus(wanted)
		plan.reviewRests()
		plan.arrangeSources()
		if wanted != hot.Wanted || !slices.Equal(plan.edges, hot.Edges) {
			command.Edges = append(command.Edges, EdgeChange{Slot: slot, Edges: plan.edges, Wanted: wanted, Key: load.Key})
		}
	}
}

func (w *slotWatch) noteStages(hot *clustermap.HotSlot, now time.Time) {
	earlier := w.staged
	w.staged = make(map[clustermap.Edge]time.Time, len(hot.Edges))
	for _, edge := range hot.Edges {
		edge.Source = 0
		w.staged[edge] = cmp.Or(earlier[edge], now)
	}
}

// timeInStage is zero for an edge whose stage this plan has changed.
func (p *edgePlan) timeInStage(edge clustermap.Edge) time.Duration {
	edge.Source = 0
	return p.now.Sub(cmp.Or(p.watch.staged[edge], p.now))
}

// reportOf returns what an edge has said since it entered its stage, or nil.
func (p *edgePlan) reportOf(edge clustermap.Edge) *control.EdgeReport {
	reports := p.nodes[edge.Node-1].edges
	i := slices.IndexFunc(reports, func(r control.EdgeReport) bool { return r.Slot == p.hot.Slot && r.AsOf >= edge.Since })
	if i < 0 || edge.Since == 0 {
		return nil
	}
	return &reports[i]
}

// isLame reports whether an edge can't serve at present.
func (p *edgePlan) isLame(edge clustermap.Edge) bool {
	report := p.reportOf(edge)
	return p.silent(edge.Node) || report != nil && report.CutOff || report == nil && p.timeInStage(edge) >= firstWordWithin
}

// canBeEdge reports whether clients can use a node, and will for a while.
func canBeEdge(node *clustermap.Node) bool {
	return !node.Down && !node.Removed && !node.Draining && !node.Stopping && (node.Bar == clustermap.NoBar || node.Bar.IsLimp())
}

// MostEdgesIn returns how many edges a slot can have at present: every node that works, but its primary.
func MostEdgesIn(m *clustermap.Map, slot clustermap.Slot) (count int) {
	for _, node := range m.Nodes {
		count += demerit(canBeEdge(node) && node.ID != m.PartitionOf(slot).Primary().Node)
	}
	return count
}

// isMakeshift reports whether an edge is to stay only until another has taken its place.
func (p *edgePlan) isMakeshift(edge clustermap.Edge) bool {
	hasJustPaused := p.silent(edge.Node) && p.now.Sub(p.nodes[edge.Node-1].heard) < firstWordWithin // its time may have gone on a fill
	isLongLame := (edge.Stage == clustermap.EdgePreparing || isResting(edge)) && p.isLame(edge) && !hasJustPaused && p.timeInStage(edge) >= replaceLameAfter
	return isLongLame || edge.Node == p.partition.Primary().Node
}

// An edge gives way to a node of a lower grade. One that is away from home or limp slows its own clients, but a busy backup slows every write.
const (
	gradeSound = iota
	gradeAway
	gradeLimp
	gradeBackup
)

func (p *edgePlan) grade(node clustermap.NodeID) int {
	if _, isReplica := p.partition.Replica(node); isReplica {
		return gradeBackup
	}
	return max(gradeLimp*demerit(p.isLimp(node)), gradeAway*demerit(p.state.Map.IsAway(node)))
}

// countUpTo counts the edges that are kept, and of some grade or a lower one.
func (p *edgePlan) countUpTo(grade int) int {
	return p.count(func(edge clustermap.Edge) bool { return p.isKept(edge) && p.grade(edge.Node) <= grade })
}

func (p *edgePlan) count(matches func(clustermap.Edge) bool) (count int) {
	for _, edge := range p.edges {
		count += demerit(matches(edge))
	}
	return count
}

func isOpen(edge clustermap.Edge) bool { return edge.Stage == clustermap.EdgeOpen }

// isKept reports whether an edge counts towards those that are wanted.
func (p *edgePlan) isKept(edge clustermap.Edge) bool {
	return edge.Stage != clustermap.EdgeClosing && !p.isMakeshift(edge)
}

// closeFailed sends no more clients to the edges that can't serve. It forgets a closed one once the
// primary knows: that edge then sends its clients to the primary, which would otherwise send them back.
func (p *edgePlan) closeFailed() {
	primary := &p.nodes[p.partition.Primary().Node-1]
	p.edges = slices.DeleteFunc(p.edges, func(edge clustermap.Edge) bool {
		return edge.Stage == clustermap.EdgeClosing && primary.have >= edge.Since
	})
	for i, edge := range p.edges {
		if !canBeEdge(p.state.Map.Node(edge.Node)) || !isOpen(edge) && edge.Node == p.partition.Primary().Node {
			p.edges[i].Stage = clustermap.EdgeClosing
		} else if isOpen(edge) && p.isLame(edge) {
			p.edges[i].Stage = clustermap.EdgePreparing
		}
	}
}

func (p *edgePlan) recruit(wanted int) {
	for p.countUpTo(gradeSound) < wanted {
		candidates := slices.DeleteFunc(p.candidates(), func(node *clustermap.Node) bool { return p.countUpTo(p.grade(node.ID)) >= wanted })
		if len(candidates) == 0 {
			return
		}
		best := slices.MinFunc(candidates, func(a, b *clustermap.Node) int {
			return cmp.Or(slices.Compare(p.drawbacks(a), p.drawbacks(b)), cmp.Compare(p.nodes[b.ID-1].cpu.Idle, p.nodes[a.ID-1].cpu.Idle))
		})
		p.edges = append(p.edges, clustermap.Edge{Node: best.ID})
	}
}

// candidates returns the nodes that could be added. For edges that nobody has asked for, those must have no grave drawback.
func (p *edgePlan) candidates() (nodes []*clustermap.Node) {
	for _, node := range p.state.Map.Nodes {
		isEdge := slices.ContainsFunc(p.edges, func(edge clustermap.Edge) bool { return edge.Node == node.ID })
		isWell := canBeEdge(node) && p.nodes[node.ID-1].reported && !p.silent(node.ID)
		if isWell && !isEdge && node.ID != p.partition.Primary().Node && (p.hot.Manual || p.wouldHelp(node)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// drawbacks lists what speaks against a node, the gravest first.
func (p *edgePlan) drawbacks(node *clustermap.Node) []int {
	m, otherSlots := p.state.Map, 0
	for _, hot := range m.Hot {
		_, isEdge := hot.Edge(node.ID)
		otherSlots += demerit(isEdge)
	}
	return []int{
		p.grade(node.ID),
		demerit(node.Machine == m.Node(p.partition.Primary().Node).Machine),
		demerit(p.sizes[p.partition.ID].needsMemory > node.Memory),
		demerit(p.besideReplica(node)),
		p.count(func(edge clustermap.Edge) bool { return m.Node(edge.Node).Machine == node.Machine }),
		demerit(p.isShortOfPackets(node)),
		otherSlots,
	}
}

func (p *edgePlan) besideReplica(node *clustermap.Node) bool {
	return slices.ContainsFunc(p.partition.Replicas, func(r clustermap.Replica) bool { return p.state.Map.Node(r.Node).Machine == node.Machine })
}

// openReady opens new edges together, since each opening makes some clients move. The first open before their
// copies are whole: relaying already spares the primary most packets. Later ones would only add to its reads.
func (p *edgePlan) openReady() {
	var ready []int
	needsCopies := p.count(isOpen) > 0
	for i, edge := range p.edges {
		old, _ := p.hot.Edge(edge.Node)
		switch report := p.reportOf(edge); {
		case edge.Stage != clustermap.EdgePreparing || isOpen(old) || p.isLame(edge):
		case report == nil, report.Filling && needsCopies && p.timeInStage(edge) < longestFill:
			return
		default:
			ready = append(ready, i)
		}
	}
	for _, i := range ready {
		p.edges[i].Stage = clustermap.EdgeOpen
	}
}

// closeSurplus closes the edges that are of least use first.
func (p *edgePlan) closeSurplus(wanted int) {
	// Among many edges, the others can take one's clients while its replacement fills.
	openKept := func() int { return p.count(func(edge clustermap.Edge) bool { return isOpen(edge) && p.isKept(edge) }) }
	leastOpen := wanted - wanted/4
	for grade := gradeBackup; grade >= gradeSound; grade-- {
		for _, stage := range []clustermap.EdgeStage{clustermap.EdgeResting, clustermap.EdgePreparing, clustermap.EdgeOpen} {
			for i, edge := range slices.Backward(p.edges) {
				isSurplus := edge.Stage == stage && p.isKept(edge) && p.grade(edge.Node) == grade && p.countUpTo(grade) > wanted
				if isSurplus && (!isOpen(edge) || openKept() > leastOpen) {
					p.edges[i].Stage = clustermap.EdgeClosing
				}
			}
		}
	}
	for i, edge := range p.edges {
		if !p.isKept(edge) && (openKept() >= wanted || isOpen(edge) && openKept() >= leastOpen) {
			p.edges[i].Stage = clustermap.EdgeClosing
		}
	}
}

// arrangeSources has the oldest edges that work, and are not slow, feed the rest. A source is always older than those it feeds, so
// none pull in a circle.
func (p *edgePlan) arrangeSources() {
	works := func(edge clustermap.Edge) bool { return edge.Stage != clustermap.EdgeClosing && !p.isLame(edge) }
	isSlow := func(edge clustermap.Edge) bool { return isResting(edge) || p.speedOf(edge).isSlow }
	var sources []clustermap.NodeID
	turn, feeders := 0, max(p.Policy.FedEdges, 1)
	for i, edge := range p.edges {
		switch {
		case !works(edge):
		case len(sources) < feeders && isSlow(edge):
			p.edges[i].Source = 0
		case len(sources) < feeders:
			p.edges[i].Source, sources = 0, append(sources, edge.Node)
		default:
			p.edges[i].Source = sources[turn%feeders]
			turn++
		}
	}
	for i, edge := range p.edges {
		isEarlier := func(other clustermap.Edge) bool { return other.Node == edge.Source }
		if !slices.Contains(sources, edge.Source) || !slices.ContainsFunc(p.edges[:i], isEarlier) {
			p.edges[i].Source = 0
		}
	}
}
