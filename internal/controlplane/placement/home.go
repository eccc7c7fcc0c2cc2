package placement

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A home is kept by the order of each target alone: replicas at home come first. Failovers, handovers and the
// return of a preferred node all follow that order. It moves no data, and an operator's pin overrules it.

// markAway tells the nodes outside home, unless all of home is lost. Primaries are then balanced over the rest.
func (l *layout) markAway(home []string) {
	isLeftAtHome := func(h *holder) bool { return !h.Lost && !h.Removed && !clustermap.IsAway(home, h.Node.Node) }
	if !slices.ContainsFunc(l.holders, isLeftAtHome) {
		return
	}
	for _, h := range l.holders {
		h.away = clustermap.IsAway(home, h.Node.Node)
	}
}

// leadFromHome puts the replicas that can lead at home ahead of those that are away. Each item that this changes gets at least that cause.
func (l *layout) leadFromHome(cause Cause) {
	for _, it := range l.items {
		if it.Pinned || !slices.ContainsFunc(it.holders, isAway) {
			continue
		}
		before := it.holders
		if heir := l.heirAtHome(it); heir != nil {
			it.passLead(heir)
		}
		it.holders = it.holders.withBackupsAtHomeFirst()
		if !slices.Equal(before, it.holders) {
			it.cause = max(it.cause, cause)
		}
	}
}

func isAway(h *holder) bool { return h.away }

// heirAtHome returns the holder that should come first in place of the present one, or nil. It spares a handover if it can.
func (l *layout) heirAtHome(it *item) *holder {
	first, isLedAway := it.holders[0], it.Leader != 0 && l.holders[it.Leader-1].away
	able := slices.DeleteFunc(slices.Clone(it.holders), func(h *holder) bool { return !h.mayLead() })
	if len(able) == 0 || !first.away && (first.mayLead() || !isLedAway) {
		return nil
	}
	for _, id := range []clustermap.NodeID{it.Leader, it.Target.Preferred()} {
		if i := slices.IndexFunc(able, func(h *holder) bool { return h.ID == id }); i >= 0 {
			return able[i]
		}
	}
	return slices.MinFunc(able, func(a, b *holder) int { return cmp.Compare(a.pressure(), b.pressure()) })
}

// withBackupsAtHomeFirst returns g with the same primary.
func (g group) withBackupsAtHomeFirst() group {
	atHome := slices.DeleteFunc(slices.Clone(g[1:]), isAway)
	away := slices.DeleteFunc(slices.Clone(g[1:]), func(h *holder) bool { return !h.away })
	return slices.Concat(g[:1], atHome, away)
}
