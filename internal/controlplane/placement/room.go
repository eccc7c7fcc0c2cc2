package placement

import (
	"cmp"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file places the few partitions that need more than an average node has: cores for a hot one, and memory for a large sorted set.

const (
	// roomMargin is the gain in spare cores for which a hot replica moves. It is well above the noise in that figure.
	roomMargin = 0.75
	// hotCopiesAtOnce is how many of a hot partition's replicas one move replaces: its primary and the likely successor.
	hotCopiesAtOnce = 2
	// A sorted set moves to a node with largerBy times the memory, once it is a crampedDivisor-th of what its
	// node allows. That leaves time for the copy while it grows.
	crampedDivisor = 3
	largerBy       = 1.1
)

// findRoom gives each hot partition the machines with the most cores to spare, the hottest first.
func (l *layout) findRoom() {
	hot := slices.DeleteFunc(slices.Clone(l.items), func(it *item) bool { return !it.hot || !it.Steady || it.Pinned || it.cause != 0 })
	slices.SortStableFunc(hot, func(a, b *item) int { return cmp.Compare(b.OpsPerSecond, a.OpsPerSecond) })
	for _, it := range hot {
		it.bear(-1) // so that each machine's room is judged without it
		next := l.roomiestPlace(it)
		it.bear(+1)
		if !slices.Equal(next, it.holders) {
			l.place(it, next, Balance)
		}
	}
}

// roomiestPlace chooses the primary first, whatever the backups are, so that a second plan agrees.
func (l *layout) roomiestPlace(it *item) group {
	t := slices.Clone(it.holders)
	if slices.ContainsFunc(t, func(h *holder) bool { return h.usable() && !h.host.measured }) {
		return t
	}
	copies := 0
	if it.Rested && t.usable() {
		copies = hotCopiesAtOnce
	}
	asPrimary := func(h *holder) float64 { return h.host.room(0) }
	t.promote(0, asPrimary)
	if copies > 0 && l.replaceMostCrowded(it, t, 0, asPrimary, asPrimary(t[0])) {
		t.promote(0, asPrimary)
		copies--
	}
	// A machine that shares most partitions with the primary's must take its other primaries, and cannot pass on its own.
	overlap := t[0].host.overlaps()
	asBackup := func(h *holder) float64 { return h.host.room(overlap[h.host]) }
	for copies > 0 && l.replaceMostCrowded(it, t, 1, asBackup, math.Inf(-1)) {
		copies--
	}
	t.promote(1, asBackup)
	return t
}

// suitsHot reports whether h may take that place among a hot partition's holders. Only the first must be at home.
func (h *holder) suitsHot(place int) bool {
	return h.sound() && h.hotPrimaries == 0 && (place > 0 || !h.away)
}

// promote gives a place to a later holder that has clearly more room.
func (t group) promote(place int, room func(*holder) float64) {
	for other := place + 1; other < len(t); other++ {
		if h := t[other]; h.suitsHot(place) && room(h) >= room(t[place])+roomMargin {
			t[place], t[other] = h, t[place]
		}
	}
}

// replaceMostCrowded replaces one holder, from the given place on, by a node with clearly more room than
// it has and than floor. Among equals the last goes, since the primary makes the copy.
func (l *layout) replaceMostCrowded(it *item, t group, from int, room func(*holder) float64, floor float64) bool {
	var places []int
	for place := len(t) - 1; place >= from; place-- {
		places = append(places, place)
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(room(t[a]), room(t[b])) })
	for _, place := range places {
		wanted := max(room(t[place]), floor) + roomMargin
		best := l.bestInPlaceOf(it, t, place, func(h *holder) (float64, bool) {
			return room(h), room(h) >= wanted && h.host.measured && h.suitsHot(from) && !it.cramps(h)
		})
		if best != nil {
			t[place] = best
			return true
		}
	}
	return false
}

// bestInPlaceOf returns the node with the highest merit that suits and could take a place in t, the lightest among equals, or nil.
func (l *layout) bestInPlaceOf(it *item, t group, place int, judge func(*holder) (merit float64, suits bool)) (best *holder) {
	var bestMerit float64
	for _, h := range l.usable {
		merit, suits := judge(h)
		if !suits || best != nil && merit <= bestMerit || slices.Contains(t, h) {
			continue
		}
		next := slices.Clone(t)
		next[place] = h
		if !onMachineOf(next.without(h), h) && h.hasRoom(it.weight) && next.spread() >= min(t.spread(), l.fullSpread) {
			best, bestMerit = h, merit
		}
	}
	return best
}

// Cramps reports whether a partition that needs so much memory is on its way to outgrowing a node.
func Cramps(needsMemory int64, node *clustermap.Node) bool {
	return needsMemory*crampedDivisor > node.Memory
}

func (it *item) cramps(h *holder) bool { return Cramps(it.NeedsMemory, h.Node.Node) }

// TooSmall reports whether a node cannot take a partition whose smallest replica now has least memory. A set may be
// a little past its limit, so a node of about that size always can.
func TooSmall(node *clustermap.Node, needsMemory, least int64) bool {
	return needsMemory > node.Memory && larger(least, node.Memory)
}

func larger(memory, than int64) bool { return float64(memory) > largerBy*float64(than) }

func byMemory(a, b *holder) int { return cmp.Compare(a.Memory, b.Memory) }

// markBulky finds the partitions that would cramp a node while others are larger. Balancing leaves those to findMemory.
func (l *layout) markBulky() {
	smallest, largest := slices.MinFunc(l.usable, byMemory), slices.MaxFunc(l.usable, byMemory)
	for _, it := range l.items {
		it.bulky = it.cramps(smallest) && larger(largest.Memory, smallest.Memory)
	}
}

// findMemory moves replicas off the nodes that they cramp: all such replicas, or only those that the plan has just placed.
// A replica that fits nowhere stays where it was.
func (l *layout) findMemory(all bool) {
	for _, it := range l.items {
		if !it.bulky {
			continue
		}
		next := slices.Clone(it.holders)
		for place, h := range it.holders {
			placed := !slices.Contains(it.Target, h.ID)
			if !it.cramps(h) || !h.usable() || !placed && (!all || it.Pinned && place == 0) {
				continue
			}
			refuge := l.bestInPlaceOf(it, next, place, func(other *holder) (float64, bool) {
				return float64(other.Memory), larger(other.Memory, h.Memory)
			})
			next[place] = cmp.Or(refuge, h)
		}
		old := l.groupOf(it.Target)
		least := slices.MinFunc(old, byMemory).Memory
		if slices.ContainsFunc(next, func(h *holder) bool { return TooSmall(h.Node.Node, it.NeedsMemory, least) }) {
			next = old
		}
		if !slices.Equal(next, it.holders) {
			l.place(it, next, Balance)
		}
	}
}
