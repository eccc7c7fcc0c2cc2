package placement

import (
	"cmp"
	"slices"
)

const (
	// copyingCost is charged for each share that is copied. It makes two nodes
	// even enough when they differ by about this share.
	copyingCost = 0.04
	// The search takes large gains first, and gives up below leastGain.
	firstGain = 0.25
	leastGain = 0.0001
	// A node keeps a third of the mean number of replicas however heavy it is, so
	// that one large key in a young cluster doesn't drive all others away.
	leastReplicasDivisor = 3
)

// spreadBytes shifts replicas for as long as that lowers the cost. Every shift
// does, so the search ends, and a second plan finds nothing to do.
func (l *layout) spreadBytes(movable func(*item, *holder) bool) {
	for wanted := firstGain; ; {
		if !l.shiftWhereGain(wanted, movable) {
			if wanted == leastGain {
				return
			}
			wanted = max(wanted/3, leastGain)
		}
	}
}

func (l *layout) shiftWhereGain(wanted float64, movable func(*item, *holder) bool) (shifted bool) {
	for _, from := range slices.Backward(slices.Clone(l.usable)) {
		if best := l.bestShift(from, wanted, movable); best.to != nil {
			l.carryOut(best, Balance)
			shifted = true
		}
	}
	return shifted
}

// bestShift returns the shift from a node that gains most, if any gains more than
// wanted.
func (l *layout) bestShift(from *holder, wanted float64, movable func(*item, *holder) bool) (best shift) {
	// Only a crowded node can gain by a shift that leaves the bytes no more even.
	relief := -from.crowding(1 - l.copies)
	if gap := from.weight - l.usable[0].weight; l.gain(gap, gap/2)+relief <= wanted {
		return best
	}
	s := shift{from: from}
	mayMove := func(it *item) bool { return movable(it, from) }
	for _, s.source = range from.copysets {
		if !slices.ContainsFunc(s.source.items, mayMove) {
			continue
		}
		stay := s.source.members.without(from)
		for s.to = range l.receivers(s.source, from, 0) {
			gap := from.weight - s.to.weight
			if !suitsZones(stay, from, s.to) || !l.mayPair(stay, s.to) {
				continue
			}
			for _, amount := range []int64{min(s.source.weight, l.band()*3/2), min(gap/2, l.band(), s.source.weight)} {
				amount = min(amount, s.to.room()/2) // a cut may come out larger than was asked
				if amount <= 0 || l.gain(gap, amount)+relief <= wanted {
					continue
				}
				s.cut(amount, mayMove)
				if gain := l.gain(gap, s.weight) - s.crowding(); gain > wanted && l.allows(&s) {
					best, wanted = s.kept(), gain
				}
			}
		}
	}
	return best
}

// gain is how far the cost falls when amount goes to a node that is lighter by gap.
func (l *layout) gain(gap, amount int64) float64 {
	return l.share(amount) * (2*l.share(gap-amount) - copyingCost)
}

func (l *layout) allows(s *shift) bool {
	return len(s.piece) > 0 && s.to.hasRoom(s.weight) && s.from.replicas-int64(len(s.piece)) >= l.meanReplicas/leastReplicasDivisor
}

func (it *item) mayBalance() bool { return !it.Pinned && !it.hot && !it.bulky }

// anyReplica, onlyBackups and onlyUncopied say which of a holder's replicas the balancer may shift.
func anyReplica(it *item, _ *holder) bool   { return it.mayBalance() }
func onlyBackups(it *item, h *holder) bool  { return it.mayBalance() && it.holders[0] != h }
func onlyUncopied(it *item, h *holder) bool { return it.mayBalance() && it.needsCopy(h) }

// spreadWithinPairs is spreadBytes for a layout in which the bound on pairs may stand in the way.
func (l *layout) spreadWithinPairs(movable func(*item, *holder) bool) {
	l.spreadBytes(movable)
	for l.isBounded() && l.spreadWholePartitions(movable) {
		l.spreadBytes(movable)
	}
}

// spreadWholePartitions evens out machines that are too far apart for any shift, by passing partitions from heavy copysets to light ones.
func (l *layout) spreadWholePartitions(movable func(*item, *holder) bool) (moved bool) {
	for {
		all := slices.DeleteFunc(l.copysetsInOrder(), func(c *copyset) bool {
			return !c.members.usable()
		})
		slices.SortStableFunc(all, func(a, b *copyset) int { return cmp.Compare(a.members.weight(), b.members.weight()) })
		passed := false
		for i := 0; i < len(all)/2 && !passed; i++ {
			passed = l.passWhole(all[len(all)-1-i], all[i].members, movable)
		}
		if !passed {
			return moved
		}
		moved = true
	}
}

func (l *layout) passWhole(from *copyset, to group, movable func(*item, *holder) bool) bool {
	gap := (from.members.weight() - to.weight()) / int64(len(to))
	s := shift{source: from}
	s.cut(min(gap/2, l.band()), func(it *item) bool { return it.mayGoTo(to, movable) })
	if l.gain(gap, s.weight) <= leastGain {
		return false
	}
	for _, it := range s.piece {
		l.place(it, it.holders.succeededBy(to), Balance)
	}
	return true
}
