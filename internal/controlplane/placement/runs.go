package placement

import (
	"cmp"
	"math"
	"slices"
)

// CLUSTER SLOTS has a range for each run of neighbouring partitions with one primary, and stock
// clients fetch it whenever a primary changes. Moves cut runs, so this file joins them again.
const (
	// Above mostRunsPerNode on average, runs are joined until there are joinedRunsPerNode.
	mostRunsPerNode   = 4.5
	joinedRunsPerNode = 3
	// Joining leaves the leaders of neighbouring runs within this part of the mean pressure of each other.
	borderTolerance = 0.025
)

// leadRun is a stretch of neighbouring partitions with one primary.
type leadRun []*item

func (r leadRun) leader() *holder { return r[0].holders[0] }

// leadRuns passes over the partitions that are not the balancer's to move.
func (l *layout) leadRuns() (runs []leadRun) {
	for _, it := range l.items {
		switch last := len(runs) - 1; {
		case !it.mayBalance() || !it.holders.usable():
		case last >= 0 && runs[last].leader() == it.holders[0]:
			runs[last] = append(runs[last], it)
		default:
			runs = append(runs, leadRun{it})
		}
	}
	return runs
}

func (l *layout) fragmented() bool {
	return float64(len(l.leadRuns())) > mostRunsPerNode*float64(len(l.usable))
}

// joinRuns gives short runs to their neighbours, and evens out the load again by moving borders.
func (l *layout) joinRuns() {
	for l.mergeRuns() {
	}
	for l.moveBorders() {
	}
}

// merger gives a run to the leader of its neighbour, the heir. Both are indexes of runs.
type merger struct {
	run, heir int
	cost      float64
}

// costOfMerger charges for the partitions that would have to be copied, and for the load that
// would be put out of balance. One that the plan copies anyway can as well go to the heir.
func (l *layout) costOfMerger(r leadRun, heir *holder) float64 {
	var copied, lead int64
	for _, it := range r {
		lead += it.lead
		if !slices.Contains(it.holders, heir) && len(it.holders.target().Newcomers(it.Target)) == 0 {
			copied += it.lead
		}
	}
	gap := (heir.pressure() - r.leader().pressure() + float64(lead)*(1+heir.host.contention())) / l.meanPressure()
	return float64(copied) + float64(lead)*(0.5+2*gap)
}

// mergeRuns makes the cheapest mergers, and reports whether that lowered the number of runs. Each node keeps one.
func (l *layout) mergeRuns() bool {
	runs := l.leadRuns()
	excess := max(len(runs)-joinedRunsPerNode*len(l.usable), 0)
	led := make(map[*holder]int)
	var mergers []merger
	for i, r := range runs {
		led[r.leader()]++
		for _, heir := range []int{i - 1, i + 1} {
			if heir >= 0 && heir < len(runs) {
				mergers = append(mergers, merger{i, heir, l.costOfMerger(r, runs[heir].leader())})
			}
		}
	}
	slices.SortStableFunc(mergers, func(a, b merger) int { return cmp.Compare(a.cost, b.cost) })
	// A run that has changed is looked at again in the next pass.
	changed := make([]bool, len(runs))
	for _, m := range mergers[:(excess+1)/2] {
		from, to := runs[m.run].leader(), runs[m.heir].leader()
		if changed[m.run] || changed[m.heir] || led[from] == 1 {
			continue
		}
		for _, it := range runs[m.run] {
			l.giveLead(it, to)
		}
		led[from]--
		changed[m.run], changed[m.heir] = true, true
	}
	return len(l.leadRuns()) < len(runs)
}

// moveBorders reports whether it changed anything. Every change brings two loads closer, so that ends.
func (l *layout) moveBorders() (moved bool) {
	tolerance := l.meanPressure() * borderTolerance
	runs := l.leadRuns()
	for i := 1; i < len(runs); i++ {
		left, right := &runs[i-1], &runs[i]
		a, b := left.leader(), right.leader()
		if math.Abs(a.pressure()-b.pressure()) <= tolerance {
			continue
		}
		for last := len(*left) - 1; last > 0 && l.easeLead((*left)[last], b); last-- {
			moved = true
		}
		for len(*right) > 1 && l.easeLead((*right)[0], a) {
			*right, moved = (*right)[1:], true
		}
	}
	return moved
}

// easeLead gives a partition to another leader if that brings the two loads closer.
func (l *layout) easeLead(it *item, to *holder) bool {
	return it.holders[0].easedBy(it.lead, to) && l.giveLead(it, to)
}

// giveLead makes a node the primary of a partition, in place of another replica if it has none.
// It reports whether the machines, the zones and the disks allow that.
func (l *layout) giveLead(it *item, to *holder) bool {
	var best group
	var bestCost float64
	for _, next := range it.groupsWith(to) {
		if !it.mayGoTo(next, anyReplica) || !l.mayPair(next[1:], to) {
			continue
		}
		if cost := l.costOfPlacing(it, next); best == nil || cost < bestCost {
			best, bestCost = next, cost
		}
	}
	if best != nil {
		l.place(it, best, Balance)
	}
	return best != nil
}

// groupsWith returns the places for an item that are led by h: its own with h in it, and h's copysets.
func (it *item) groupsWith(h *holder) (groups []group) {
	if slices.Contains(it.holders, h) {
		return []group{it.holders.without(h).ledBy(h)}
	}
	for _, leaver := range it.holders {
		groups = append(groups, it.holders.without(leaver).ledBy(h))
	}
	for _, c := range h.copysets {
		groups = append(groups, c.members.without(h).ledBy(h))
	}
	return groups
}

func (it *item) fitsOn(t group) bool {
	return !slices.ContainsFunc(t, func(h *holder) bool {
		return !h.usable() || onMachineOf(t.without(h), h) || !slices.Contains(it.holders, h) && !h.hasRoom(it.weight)
	})
}

// costOfPlacing counts the copies that must be made, and the pairs that would add to a crowded
// node's peers. Between equals it prefers the lighter nodes.
func (l *layout) costOfPlacing(it *item, t group) (cost float64) {
	const crowdedPairCost = 1.5
	for i, h := range t {
		if !slices.Contains(it.Target, h.ID) {
			cost++
		}
		for _, other := range t[:i] {
			if h.shares(other) == 0 && max(len(h.peers), len(other.peers)) >= h.wantedPeers {
				cost += crowdedPairCost
			}
		}
		cost += l.share(h.weight)
	}
	return cost
}
