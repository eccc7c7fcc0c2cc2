package placement

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
)

// eviction takes replicas of one copyset off one of its members or, if from is nil, adds one.
type eviction struct {
	source *copyset
	from   *holder
	cause  Cause
	// movable says which partitions are to go, and suits which nodes would do for them.
	movable func(*item) bool
	suits   func(stay group, to *holder) bool
}

func anyItem(*item) bool            { return true }
func anyHolder(group, *holder) bool { return true }

// evacuate rehouses the replicas that cannot stay where they are. Lost nodes go
// first, so that they get whatever room there is.
func (l *layout) evacuate() {
	l.empty(Repair, func(h *holder) bool { return h.Lost }, anyItem)
	// The fewest newcomers that end a stall do so soonest, since they share the source.
	stalled := func(it *item) bool { return len(it.holders.target().Newcomers(it.Target)) < it.Shortfall }
	l.empty(Repair, func(h *holder) bool { return h.Missing }, stalled)
	l.tryUnreachable()
	l.empty(Drain, func(h *holder) bool { return h.Draining && !h.Lost }, anyItem)
	// Members come to share a machine when a node is started again with another --machine.
	// Each pass takes one of them away.
	if broken.Rule("repair replicas that come to share a machine stay") {
		return
	}
	for range l.copies - 1 {
		l.separate(func(c *copyset, h *holder) bool { return onMachineOf(c.members.without(h), h) }, anyHolder)
	}
}

// tryUnreachable gives the place of a dead or futile node to an unreachable one, if the partition would
// otherwise lack a primary and its quorum. The wrong end of a broken link may have been blamed, and only trying shows that.
// For a further copy it takes only a fallback, and only in the place of a dead node.
func (l *layout) tryUnreachable() {
	for _, h := range l.holders {
		if !h.Unreachable || h.Draining {
			continue
		}
		for _, it := range l.items {
			if slices.Contains(it.Futile, h.ID) {
				continue
			}
			standing := slices.DeleteFunc(slices.Clone(it.holders), func(holder *holder) bool { return holder.Lost })
			dead := slices.IndexFunc(it.holders, func(holder *holder) bool {
				return holder.Lost && (!holder.Unreachable || slices.Contains(it.Futile, holder.ID)) && !onMachineOf(it.holders.without(holder), h)
			})
			if dead < 0 || !h.hasRoom(it.weight) {
				continue
			}
			if len(standing) <= l.copies/2 || slices.Contains(it.Fallbacks, h.ID) && !it.holders[dead].Unreachable {
				l.carryOut(shift{from: it.holders[dead], to: h, piece: []*item{it}}, Repair)
			}
		}
	}
}

func (l *layout) empty(cause Cause, mustGo func(*holder) bool, movable func(*item) bool) {
	for _, h := range l.holders {
		if !mustGo(h) {
			continue
		}
		for _, c := range slices.Clone(h.copysets) {
			l.rehouse(eviction{source: c, from: h, cause: cause, movable: movable, suits: anyHolder})
		}
	}
}

// separate replaces one member of each copyset that has members too close together. The
// heavier goes, unless it is the primary of a partition that is pinned or hot.
func (l *layout) separate(tooClose func(*copyset, *holder) bool, suits func(group, *holder) bool) {
	for _, c := range l.copysetsInOrder() {
		members := slices.DeleteFunc(slices.Clone(c.members), func(h *holder) bool { return !tooClose(c, h) })
		slices.SortFunc(members, lighter)
		for _, h := range slices.Backward(members) {
			movable := func(it *item) bool { return it.mayBalance() || it.holders[0] != h }
			l.rehouse(eviction{source: c, from: h, cause: Drain, movable: movable, suits: suits})
		}
	}
}

func (l *layout) copysetsInOrder() (all []*copyset) {
	for _, h := range l.holders {
		for _, c := range h.copysets {
			if c.members[0] == h {
				all = append(all, c)
			}
		}
	}
	return all
}

func (l *layout) rehouse(e eviction) {
	for _, it := range slices.Clone(e.source.items) {
		if spare := l.spareFor(it, e); spare != nil {
			l.carryOut(shift{from: e.from, to: spare, piece: []*item{it}}, e.cause)
		}
	}
	for slices.ContainsFunc(e.source.items, e.movable) {
		best := l.bestRefuge(e)
		if best.to == nil {
			return
		}
		l.carryOut(best, e.cause)
	}
}

func (l *layout) spareFor(it *item, e eviction) *holder {
	stay := it.holders.without(e.from)
	for _, id := range it.Spares {
		h := l.holders[id-1]
		if e.movable(it) && h.usable() && h != e.from && !onMachineOf(stay, h) && e.suits(stay, h) {
			return h
		}
	}
	return nil
}

// bestRefuge chooses between passing the copyset on whole, which makes no new one, and
// passing on a part, which spreads the work. Zones come first, then the cost of each byte.
func (l *layout) bestRefuge(e eviction) (best shift) {
	var bestRank []int
	var bestCost float64
	stay := e.source.members.without(e.from)
	s := shift{source: e.source, from: e.from}
	for i, amount := range []int64{e.source.weight, l.band() / 2, l.band() / 16, 0} {
		if i > 1 && best.to != nil { // the smaller parts are for disks that have no room for more
			break
		}
		s.cut(amount, e.movable)
		for s.to = range l.receivers(e.source, e.from, s.weight) {
			rank := l.zoneRank(stay, s.to)
			cost := l.share(2*s.to.weight+s.weight) + s.crowding()/l.share(s.weight)
			if e.suits(stay, s.to) && (best.to == nil || cmp.Or(slices.Compare(rank, bestRank), cmp.Compare(cost, bestCost)) < 0) {
				best, bestRank, bestCost = s.kept(), rank, cost
			}
		}
	}
	return best
}

// zoneRank orders the nodes that could join those who stay; lower is better. The full
// spread is worth any load, and a wider one is worth some.
func (l *layout) zoneRank(stay group, to *holder) []int {
	clashes := zoneClashes(stay, to)
	if l.share(to.weight) > spareZoneShares {
		clashes = len(stay) + 1
	}
	return []int{max(l.fullSpread-stay.with(to).spread(), 0), clashes}
}
