package sim

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// mapHistory checks that each version of the map means one thing, wherever it is seen.
type mapHistory struct {
	*world
	digests map[clustermap.Stamp]uint64
	latest  *clustermap.Map
}

// observe is told whenever a process goes from one map to another.
func (h *mapHistory) observe(previous, next *clustermap.Map) {
	if previous != nil && next.Version < previous.Version {
		h.fail(mapFell, "a process goes from map %d to %d", previous.Version, next.Version)
	}
	digest, key := digestMap(next), clustermap.Stamp{Version: next.Version}
	if h.historyLost {
		key = next.Stamp()
	}
	if known, ok := h.digests[key]; ok && known != digest {
		h.fail(mapForked, "there are two maps of version %d", next.Version)
	}
	h.digests[key] = digest
	if h.historyLost && next.Stamp().Era != h.latest.Stamp().Era {
		return
	}
	if before := h.latest; next.Version > before.Version {
		h.latest = next
		h.excuseErrors(next)
		h.checkRests(next)
		h.standbyChanged(before, next)
		for i, old := range before.Partitions {
			if p := next.Partitions[i]; p.Changed != old.Changed {
				h.partitionChanged(old, p)
			}
		}
	}
}

// followLeader goes over to a new era, which need not follow from the last once history has been lost.
func (h *mapHistory) followLeader(m *clustermap.Map) {
	if !m.Created() {
		return
	}
	if rebuiltAt(m) {
		h.saw(mapRebuilt)
	} else if m.Stamp().Era == h.latest.Stamp().Era {
		return
	}
	h.tracef("a leader has map %+v", m.Stamp())
	h.latest = m
}

func digestMap(m *clustermap.Map) uint64 {
	digest := mix(uint64(m.Cluster), uint64(m.Clock.Epoch), uint64(m.RollCall.Changed), uint64(m.Copies()))
	for _, n := range m.Nodes {
		digest = mix(digest, uint64(n.Changed), uint64(n.Incarnation))
	}
	for _, p := range m.Partitions {
		digest = mix(digest, uint64(p.Changed), uint64(p.Epoch), uint64(p.Phase), uint64(p.Leader.Incarnation), uint64(p.Successor), uint64(p.Quorum()))
		for _, member := range p.InSync {
			digest = mix(digest, uint64(member.Incarnation))
		}
		for _, replica := range p.Replicas {
			digest = mix(digest, uint64(replica.Node), uint64(replica.Since))
		}
	}
	for _, hot := range m.Hot {
		for _, edge := range hot.Edges {
			digest = mix(digest, uint64(edge.Node), uint64(edge.Since), uint64(edge.Source))
		}
	}
	return digest
}

func (h *mapHistory) partitionChanged(old, p *clustermap.Partition) {
	h.tracef("map %d: %+v", h.latest.Version, *p)
	if p.Epoch < old.Epoch {
		h.fail(mapFell, "partition %d goes from epoch %d to %d", p.ID, old.Epoch, p.Epoch)
	}
	switch active := p.Phase == clustermap.Active; {
	case p.Phase == clustermap.Following && old.Phase != clustermap.Following: // nothing is asked of it until it is promoted
		h.histories[p.ID].rewrite(p.Epoch | (1<<32 - 1))
	case p.Epoch.Generation() > old.Epoch.Generation():
		h.saw(recoveryForced)
		// The controllers may forget a new generation before any node has acted on it.
		// Ones on old folders may repeat a promotion, which no node then acts on.
		if !h.plan.amnesia || p.Epoch.Generation() <= h.histories[p.ID].since.Generation() && old.Phase != clustermap.Following {
			h.histories[p.ID].rewrite(p.Epoch)
		}
	case p.Epoch > old.Epoch && old.Phase == clustermap.Levelling:
		h.saw(candidateFailed)
	case p.Epoch > old.Epoch && old.Successor != 0:
		h.saw(handedOver)
	case p.Quorum() > old.Quorum():
		h.saw(quorumRose)
	case p.Quorum() < old.Quorum():
		h.saw(quorumFell)
	case active && old.Phase != clustermap.Active:
		h.saw(failedOver)
	case active && len(p.InSync) < len(old.InSync):
		h.saw(backupDropped)
	case active && !slices.Equal(p.InSync, old.InSync):
		h.saw(backupAdmitted)
	}
	h.histories[p.ID].checkDurable()
	if h.striking {
		h.burstSoon(p.ID)
		h.provoke(h.instanceOf(pick(h.random, p.Replicas...).Node))
	}
}

// rebuiltAt reports whether m is the first map of a rebuild, whose only earlier era is that of the versions that it skipped.
func rebuiltAt(m *clustermap.Map) bool {
	return len(m.Eras) == 2 && m.Eras[1].From == m.Version && m.Eras[0].ID == ^m.Eras[1].ID
}
