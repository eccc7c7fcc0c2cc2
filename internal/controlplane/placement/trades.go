package placement

// Parting and evening out copy replicas between old machines, while partitions that were already
// there have left for new ones. This file lets such partitions trade places.

// tradePlaces swaps the holders of two partitions of like weight wherever that copies less. The copysets
// stay as they are, and with them the pairs of machines, the peers and the spread over zones.
func (l *layout) tradePlaces() {
	for _, it := range l.items {
		if other := l.bestTrade(it); other != nil {
			here, there := it.holders, other.holders
			l.place(it, here.succeededBy(there), Balance)
			l.place(other, there.succeededBy(here), Balance)
		}
	}
}

// bestTrade looks among the partitions on the nodes that an item comes from. It may return nil.
func (l *layout) bestTrade(it *item) (best *item) {
	cost, mostSaved := it.copiedFor(it.holders), int64(0)
	for _, home := range l.groupOf(it.Target) {
		for _, c := range home.copysets {
			gain := cost - it.copiedFor(c.members)
			if gain <= 0 || !it.mayGoTo(c.members, anyReplica) {
				continue
			}
			for _, other := range c.items {
				saved := gain + other.copiedFor(c.members) - other.copiedFor(it.holders)
				alike := max(it.weight, other.weight) <= 2*min(it.weight, other.weight)
				if saved > mostSaved && alike && other.mayGoTo(it.holders, anyReplica) {
					best, mostSaved = other, saved
				}
			}
		}
	}
	return best
}

// copiedFor returns how many replicas must be copied to put an item on g.
func (it *item) copiedFor(g group) (replicas int64) {
	for _, h := range g {
		if it.needsCopy(h) {
			replicas++
		}
	}
	return replicas
}
