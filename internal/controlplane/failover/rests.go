package failover

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file rests the edges whose clients wait much longer than those of the others. It goes by the waits alone, so it needs
// no list of causes, and nothing moves when the primary or every machine is slow. journal/resting-edges.md has the figures.

const (
	// A wait stands out above waitRatio times the median edge's, plus waitMargin.
	waitRatio, waitMargin = 3, 10 * time.Millisecond
	// An edge's mean wait follows its reports within about meanSpan, and its worst mean fades within worstSpan.
	meanSpan, worstSpan = 2 * time.Second, 30 * time.Second
	// An edge that has lost its copy counts as having this wait at least. It passes all reads on, and spends its CPU on a fill.
	refillWait = time.Second

	// Evidence is the time in which an edge's wait stood out. It fades evidenceFading times slower, so that stalls add up if they recur.
	// An edge is slow from slowFrom on, until the evidence is gone. One report adds mostPerReport at most, so one pause is not enough.
	slowFrom, evidenceFading = time.Second, 4
	mostPerReport            = control.HeartbeatInterval * 3 / 2

	// A restingDivisor-th of the edges may rest, or else one, so that the others can carry their clients.
	restingDivisor = 8
	// An edge may seem well only for want of clients. So it must be well for shortestRest, and four times as long for each relapse.
	shortestRest, mostEdgeRelapses = 10 * time.Second, 2
	// One that has rested for replaceRestedAfter gives way to a spare node. That takes a fill, so it is not worth it sooner.
	replaceRestedAfter = time.Minute
)

// An edgeWatch is what the director knows of one edge's speed.
type edgeWatch struct {
	// latest is from its last report, which counted until weighedAt.
	latest, mean, worst time.Duration
	weighedAt           time.Time
	hasHadCopy          bool

	evidence time.Duration
	isSlow   bool
	slowAt   time.Time
	// source is the one that it had while the evidence was gathered.
	source clustermap.NodeID

	relapses int
	wokenAt  time.Time
}

// judgeWaits takes in the reports that have come since the last review.
func (p *edgePlan) judgeWaits() {
	if p.watch.edges == nil {
		p.watch.edges = map[clustermap.NodeID]*edgeWatch{}
	}
	// One that is closed is remembered for a while, since it may only have paused.
	maps.DeleteFunc(p.watch.edges, func(_ clustermap.NodeID, w *edgeWatch) bool { return p.now.Sub(w.weighedAt) > replaceRestedAfter })
	spans := make([]time.Duration, len(p.edges))
	for i, edge := range p.edges {
		w, node := p.speedOf(edge), &p.nodes[edge.Node-1]
		p.watch.edges[edge.Node] = w
		if at := slices.IndexFunc(node.edges, func(r control.EdgeReport) bool { return r.Slot == p.hot.Slot }); at >= 0 && node.edges[at].Wait > 0 {
			spans[i] = w.hear(&node.edges[at], node.heard)
		}
	}
	for i, edge := range p.edges { // sources come first
		if spans[i] == 0 {
			continue
		}
		w := p.watch.edges[edge.Node]
		usual, isKnown := p.usualWait(edge.Node)
		w.weigh(spans[i], isKnown && standsOut(min(w.latest, w.mean), usual), p.now)
		if source := p.watch.edges[edge.Source]; isOpen(edge) && (edge.Source != w.source || source != nil && source.evidence*2 > slowFrom) {
			w.evidence, w.isSlow, w.source = 0, false, edge.Source // its source may be to blame
		}
	}
}

func standsOut(wait, usual time.Duration) bool {
	return wait > waitRatio*usual+waitMargin
}

// hear returns the time for which a report stands, which is zero for one that it has had.
func (w *edgeWatch) hear(report *control.EdgeReport, at time.Time) (span time.Duration) {
	silence := at.Sub(cmp.Or(w.weighedAt, at.Add(-mostPerReport)))
	if silence == 0 {
		return 0
	}
	span, w.weighedAt, w.latest = min(silence, mostPerReport), at, report.Wait
	if silence > silentAfter { // a client might have waited for all of it
		w.latest = max(w.latest, silence)
	}
	if report.Filling && w.hasHadCopy {
		w.latest = max(w.latest, refillWait)
	}
	w.hasHadCopy = w.hasHadCopy || !report.Filling
	w.mean = approach(cmp.Or(w.mean, w.latest), w.latest, span, meanSpan)
	w.worst = max(approach(w.worst, w.mean, span, worstSpan), w.mean)
	return span
}

// approach is one step of an exponential moving average.
func approach(mean, sample, step, span time.Duration) time.Duration {
	return sample + time.Duration(float64(mean-sample)*math.Exp(-step.Seconds()/span.Seconds()))
}

func (w *edgeWatch) weigh(span time.Duration, standsOut bool, now time.Time) {
	if standsOut {
		w.evidence, w.slowAt = min(w.evidence+span, slowFrom), now
	} else {
		w.evidence = max(w.evidence-span/evidenceFading, 0)
	}
	w.isSlow = w.evidence == slowFrom || w.isSlow && w.evidence > 0
}

// usualWait returns the median of the mean waits at the open edges but one, or the higher of the two in the middle.
func (p *edgePlan) usualWait(but clustermap.NodeID) (_ time.Duration, isKnown bool) {
	waits := make([]time.Duration, 0, len(p.hot.Edges))
	for _, edge := range p.hot.Edges {
		if mean := p.speedOf(edge).mean; isOpen(edge) && edge.Node != but && mean > 0 {
			waits = append(waits, mean)
		}
	}
	if len(waits) == 0 {
		return 0, false
	}
	slices.Sort(waits)
	return waits[len(waits)/2], true
}

func (p *edgePlan) speedOf(edge clustermap.Edge) *edgeWatch {
	if w := p.watch.edges[edge.Node]; w != nil {
		return w
	}
	return new(edgeWatch)
}

// isLimp goes by an edge's waits where they are known, since a node may be barred for what its clients do not notice.
func (p *edgePlan) isLimp(node clustermap.NodeID) bool {
	if edge, isEdge := p.hot.Edge(node); isEdge && p.speedOf(edge).mean > 0 && len(p.hot.Edges) > 1 {
		return isResting(edge) && p.timeInStage(edge) >= replaceRestedAfter
	}
	return p.state.Map.Node(node).Bar.IsLimp()
}

func isResting(edge clustermap.Edge) bool { return edge.Stage == clustermap.EdgeResting }

// mostResting returns how many edges may rest, of some that are open or rest.
func mostResting(edges int) int { return min(max(edges/restingDivisor, 1), max(edges-1, 0)) }

// reviewRests either wakes one edge or rests some. Each waits until the edges that it concerns know of the other's last step, so
// that no two rest by their own maps and send a client to each other.
func (p *edgePlan) reviewRests() {
	if p.state.Map.Level < clustermap.Level7 {
		return
	}
	var slow []int
	resting := p.count(isResting)
	room := mostResting(resting+p.count(isOpen)) - resting
	for i, edge := range p.edges {
		old, _ := p.hot.Edge(edge.Node)
		if w := p.speedOf(edge); isOpen(edge) && (w.evidence == slowFrom || w.isSlow && !isOpen(old)) {
			slow = append(slow, i)
		}
	}
	slices.SortStableFunc(slow, func(a, b int) int { return cmp.Compare(p.speedOf(p.edges[b]).mean, p.speedOf(p.edges[a]).mean) })
	worst := slow[:min(len(slow), max(room, 0))]
	if p.wakeOne(room, slow) || !p.othersKnowTheyAreOpen(worst) {
		return
	}
	for _, i := range worst {
		w := p.speedOf(p.edges[i])
		p.edges[i].Stage, w.worst = clustermap.EdgeResting, w.mean
		w.relapses = min(w.relapses+1, mostEdgeRelapses) * demerit(p.now.Sub(w.wokenAt) < limpMemory)
	}
}

// wakeOne opens the best of the resting edges that have recovered or are needed, and reports whether there is any.
func (p *edgePlan) wakeOne(room int, slow []int) bool {
	// One is needed if clients elsewhere suffer several times more than its own did: most of them, or those whose edge can't rest.
	suffered, _ := p.usualWait(0)
	if room == 0 && len(slow) > 0 {
		suffered = p.speedOf(p.edges[slow[0]]).mean
	}
	best, lastRest := -1, clustermap.Version(0)
	for _, edge := range p.edges {
		lastRest = max(lastRest, edge.Since*clustermap.Version(demerit(isResting(edge))))
	}
	for i, edge := range p.edges {
		if !isResting(edge) || p.isLame(edge) || p.nodes[edge.Node-1].have < lastRest {
			continue
		}
		w := p.speedOf(edge)
		wellFor := min(p.now.Sub(w.slowAt), p.timeInStage(edge))
		hasRecovered := wellFor >= shortestRest<<(2*w.relapses)
		isNeeded := room < 0 || w.worst > 0 && standsOut(suffered, w.worst)
		if (hasRecovered || isNeeded) && (best < 0 || w.worst < p.speedOf(p.edges[best]).worst) {
			best = i
		}
	}
	if best >= 0 {
		p.edges[best].Stage, p.speedOf(p.edges[best]).wokenAt = clustermap.EdgeOpen, p.now
	}
	return best >= 0
}

// othersKnowTheyAreOpen reports whether no open edge, but for some, may still rest by its own map.
func (p *edgePlan) othersKnowTheyAreOpen(but []int) bool {
	for i, edge := range p.edges {
		if old, _ := p.hot.Edge(edge.Node); isOpen(old) && isOpen(edge) && p.nodes[edge.Node-1].have < edge.Since && !slices.Contains(but, i) {
			return false
		}
	}
	return true
}
