package placement

import (
	"cmp"
	"slices"
)

// This file gives each partition as many replicas as the cluster keeps.

// addCopies leaves a partition short only if no machine can take another replica of it.
func (l *layout) addCopies() {
	for size := range l.copies {
		for _, c := range l.copysetsInOrder() {
			if len(c.members) == size {
				l.rehouse(eviction{source: c, cause: Drain, movable: anyItem, suits: anyHolder})
			}
		}
	}
}

// dropCopies takes the same member from all of a copyset's partitions, unless it leads them, so it makes few new copysets.
func (l *layout) dropCopies() {
	isLarge := func(it *item) bool { return len(it.holders) > l.copies }
	for slices.ContainsFunc(l.items, isLarge) {
		for _, c := range l.copysetsInOrder() {
			if len(c.members) <= l.copies {
				continue
			}
			leavers := slices.SortedStableFunc(slices.Values(c.members), c.members.leavesBefore)
			for _, it := range slices.Clone(c.items) {
				leaver := leavers[0]
				if leaver == it.holders[0] && leaver.usable() {
					leaver = leavers[1]
				}
				l.place(it, it.holders.inOrderWithout(leaver), Drain)
			}
		}
	}
}

// leavesBefore orders g's members by how little it needs them: those that do not work, those in its fullest zone, the heaviest.
func (g group) leavesBefore(a, b *holder) int {
	if a.usable() != b.usable() {
		if b.usable() {
			return -1
		}
		return +1
	}
	return cmp.Or(cmp.Compare(g.inZoneOf(b), g.inZoneOf(a)), lighter(b, a))
}
