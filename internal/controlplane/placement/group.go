package placement

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// group is the holders of a partition, or some of them. One that an item or a copyset has is never changed in place.
type group []*holder

// groupKey names a group, whatever its order.
type groupKey [clustermap.MostCopies]*holder

func (l *layout) groupOf(target Target) group {
	g := make(group, len(target))
	for place, node := range target {
		g[place] = l.holders[node-1]
	}
	return g
}

func (g group) target() Target {
	target := make(Target, len(g))
	for place, h := range g {
		target[place] = h.ID
	}
	return target
}

func (g group) key() (key groupKey) {
	slices.SortFunc(key[:copy(key[:], g)], func(a, b *holder) int { return cmp.Compare(a.ID, b.ID) })
	return key
}

// without returns the members other than h, from the one after it round to the one before it. h may be nil.
func (g group) without(h *holder) group {
	i := slices.Index(g, h)
	if i < 0 {
		return g
	}
	return slices.Concat(g[i+1:], g[:i])
}

func (g group) inOrderWithout(h *holder) group {
	return slices.DeleteFunc(slices.Clone(g), func(other *holder) bool { return other == h })
}

// ledBy puts h before the members, of which it is none.
func (g group) ledBy(h *holder) group { return slices.Concat(group{h}, g) }

func (g group) with(h *holder) group { return slices.Concat(g, group{h}) }

func onMachineOf(stay group, h *holder) bool {
	return slices.ContainsFunc(stay, func(other *holder) bool { return other.host == h.host })
}

// on returns the member on a machine, or nil.
func (g group) on(m *host) *holder {
	if i := slices.IndexFunc(g, func(h *holder) bool { return h.host == m }); i >= 0 {
		return g[i]
	}
	return nil
}

// succeededBy returns next in the order of g, each newcomer in the place of a leaver.
func (g group) succeededBy(next group) group {
	newcomers := slices.DeleteFunc(slices.Clone(next), func(h *holder) bool { return slices.Contains(g, h) })
	ordered := slices.Clone(g)
	for place, h := range g {
		if !slices.Contains(next, h) {
			ordered[place], newcomers = newcomers[0], newcomers[1:]
		}
	}
	return ordered
}

func (g group) weight() (weight int64) {
	for _, h := range g {
		weight += h.weight
	}
	return weight
}

func (g group) usable() bool {
	return !slices.ContainsFunc(g, func(h *holder) bool { return !h.usable() })
}
