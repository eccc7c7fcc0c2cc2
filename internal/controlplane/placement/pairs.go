package placement

import (
	"math"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// With three copies, two machines that fail together stop the partitions that they share. This file
// bounds how many pairs of machines share any. The machines of such a pair are neighbours.

const (
	// Balancing keeps within pairedShare of all pairs, or leastPairs, which sixteen machines have. Fewer would slow repairs.
	pairedShare = 0.115
	leastPairs  = 120
	// Repairs and drains may go beyond that by this part, so that they can spread their work.
	repairPairs = 0.2
	// A machine counts as new while a node of it has under this share.
	newcomerShare = 0.5
)

func pairsOf(machines int) int { return machines * (machines - 1) / 2 }

// mostPairs returns the bound. Five copies need none, since they bear the loss of any pair.
func mostPairs(machines, copies int) int {
	if copies > clustermap.LeastCopies {
		return pairsOf(machines)
	}
	return max(leastPairs, int(pairedShare*float64(pairsOf(machines))))
}

func (l *layout) boundPairs() {
	for _, m := range l.hosts {
		if slices.ContainsFunc(m.nodes, (*holder).usable) {
			l.machines++
		}
	}
	l.mostPairs = mostPairs(l.machines, l.copies)
}

// countPairs notes that a copyset has come or gone. Members that are on their way out don't count.
func (l *layout) countPairs(members group, change int) {
	for i, h := range members {
		for _, other := range members[:i] {
			if h.host != other.host && h.usable() && other.usable() {
				l.pairs -= len(h.host.neighbours)
				h.host.neighbours.count(other.host, change)
				other.host.neighbours.count(h.host, change)
				l.pairs += len(h.host.neighbours)
			}
		}
	}
}

// newPairs counts the machines of those who stay that are not yet h's neighbours.
func newPairs(stay group, h *holder) (pairs int) {
	for _, other := range stay {
		if other.usable() && h.host.neighbours.shares(other.host) == 0 {
			pairs++
		}
	}
	return pairs
}

// mayPair reports whether balancing may put h with those who stay.
func (l *layout) mayPair(stay group, h *holder) bool {
	added := newPairs(stay, h)
	return added == 0 || l.pairs+added <= l.mostPairs || len(h.host.neighbours)+added <= h.host.owedNeighbours
}

// fillNewMachines lets each have the mean number of neighbours, even beyond the bound, and then parts others.
func (l *layout) fillNewMachines() {
	for _, h := range l.usable {
		if l.share(h.weight) < newcomerShare {
			h.host.owedNeighbours = 2*l.mostPairs/l.machines + 1
		}
	}
	l.spreadBytes(anyReplica)
	for _, m := range l.hosts {
		m.owedNeighbours = 0
	}
	if l.pairs > l.mostPairs {
		l.partSurplusPairs()
	}
}

// partSurplusPairs parts half of them at a time, and evens out what that upsets by the means that copy least.
func (l *layout) partSurplusPairs() {
	for surplus := l.pairs - l.mostPairs; surplus > 0; {
		surplus /= 2
		l.limitPairs(l.mostPairs+surplus, anyReplica)
		l.spreadWithinPairs(onlyUncopied)
		l.tradePlaces()
	}
	l.spreadWholePartitions(anyReplica)
	l.tradePlaces()
	l.spreadWithinPairs(onlyUncopied)
	l.spreadWithinPairs(anyReplica)
	l.tradePlaces()
}

// gatherRefugees puts the replicas that the plan has placed on fewer new pairs. There were so many before
// it. It leaves a fifth of the pairs that are left for repairs, since another may follow before a round of balancing.
func (l *layout) gatherRefugees(before int) {
	most := l.mostPairs + int(repairPairs*float64(l.mostPairs))
	l.limitPairs(max(most-max(most-before, 0)/5, l.mostPairs), (*item).needsCopy)
}

// needsCopy reports whether h has yet to get its copy, which therefore costs no more anywhere else.
func (it *item) needsCopy(h *holder) bool {
	return !slices.Contains(it.Target, h.ID) && !slices.Contains(it.Spares, h.ID)
}

type pair struct{ a, b *host }

// limitPairs parts neighbours until there are only so many pairs, or none can be parted by moving what is movable.
func (l *layout) limitPairs(most int, movable func(*item, *holder) bool) {
	tried := make(map[pair]bool)
	for l.pairs > most {
		best, bestCost := pair{}, math.Inf(1)
		for _, a := range l.hosts {
			for _, neighbour := range a.neighbours {
				p := pair{a, neighbour.with}
				if p.a.index > p.b.index || tried[p] {
					continue
				}
				if cost := p.costOfParting(movable); cost < bestCost {
					best, bestCost = p, cost
				}
			}
		}
		if best.a == nil {
			return
		}
		tried[best] = true
		l.part(best, movable)
	}
}

// items returns the partitions that are on both machines.
func (p pair) items(yield func(*item) bool) {
	for _, h := range p.a.nodes {
		for _, c := range h.copysets {
			if c.members.on(p.b) == nil {
				continue
			}
			for _, it := range c.items {
				if !yield(it) {
					return
				}
			}
		}
	}
}

// costOfParting grows with the bytes to move. It spares a pair with many common neighbours, among
// which replicas can shift freely, and a machine that has few neighbours left.
func (p pair) costOfParting(movable func(*item, *holder) bool) float64 {
	var weight, common int64
	for it := range p.items {
		if !movable(it, it.holders.on(p.a)) && !movable(it, it.holders.on(p.b)) {
			return math.Inf(1)
		}
		weight += it.weight
	}
	for _, neighbour := range p.a.neighbours {
		common += int64(min(p.b.neighbours.shares(neighbour.with), 1))
	}
	fewest := min(len(p.a.neighbours), len(p.b.neighbours))
	return float64(weight*common) / float64(fewest*fewest)
}

// part takes each partition that two machines share off one of them, and makes no new pair.
func (l *layout) part(p pair, movable func(*item, *holder) bool) {
	for _, it := range slices.Collect(p.items) {
		var best group
		var bestCost float64
		for _, next := range it.placesNear() {
			together := next.on(p.a) != nil && next.on(p.b) != nil
			if together || !it.mayGoTo(next, movable) {
				continue
			}
			if cost := l.costOfPlacing(it, next); best == nil || cost < bestCost {
				best, bestCost = next, cost
			}
		}
		if best != nil {
			l.place(it, it.holders.succeededBy(best), Balance)
		}
	}
}

// commonNeighbours returns the lightest usable node of each machine that could join g without making a new pair.
func (g group) commonNeighbours() (nodes []*holder) {
	for _, neighbour := range g[0].host.neighbours {
		if first := neighbour.with.nodes[0]; onMachineOf(g, first) || newPairs(g, first) > 0 {
			continue
		}
		var lightest *holder
		for _, h := range neighbour.with.nodes {
			if h.usable() && (lightest == nil || h.weight < lightest.weight) {
				lightest = h
			}
		}
		nodes = append(nodes, lightest)
	}
	return nodes
}

// placesNear returns the groups that make no new pair and keep one of an item's holders: its own with one replaced, and its holders' copysets.
func (it *item) placesNear() (places []group) {
	for _, leaver := range it.holders {
		stay := it.holders.without(leaver)
		for _, h := range stay.commonNeighbours() {
			places = append(places, stay.with(h))
		}
		for _, c := range leaver.copysets {
			places = append(places, c.members)
		}
	}
	return places
}

func (it *item) mayGoTo(next group, movable func(*item, *holder) bool) bool {
	isStuck := func(h *holder) bool { return !slices.Contains(next, h) && !movable(it, h) }
	return len(next) == len(it.holders) && !slices.ContainsFunc(it.holders, isStuck) && next.spread() >= it.holders.spread() && it.fitsOn(next)
}

// isBounded reports whether the bound on pairs stands in the way of some shifts.
func (l *layout) isBounded() bool {
	return l.mostPairs < pairsOf(l.machines) && l.pairs+l.copies-1 > l.mostPairs
}
