package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Outside the in-sync set, the end of a log does not tell a copy that has only fallen behind from
// one that is being filled. A forced recovery must know, so the controllers note who leaves a set.

// noteLapses precedes a change of p's set to next. A set that a rebuild has made up names every holder, however little it holds.
func (e *edit) noteLapses(p *clustermap.Partition, next []clustermap.Member) {
	lapses := slices.Concat(e.Lapses[p.ID], p.LastServed())
	e.keepLapses(p, slices.DeleteFunc(lapses, func(l clustermap.Member) bool { return holdsNode(next, l.Node) || e.gaveUpCopy(p, l.Node) }))
}

// gaveUpCopy reports whether a member of a rebuilt set has no entry. It may have left the partition since the map was saved.
func (s *State) gaveUpCopy(p *clustermap.Partition, node clustermap.NodeID) bool {
	if p.Former == nil {
		return false
	}
	answer, answered := s.Failovers[p.ID].AnswerFor(node)
	return answered && answer.End == clustermap.Position{}
}

// keepLapses makes p's those whose nodes are still its replicas.
func (e *edit) keepLapses(p *clustermap.Partition, lapses []clustermap.Member) {
	unassigned := func(member clustermap.Member) bool {
		_, assigned := p.Replica(member.Node)
		return !assigned
	}
	if lapses = slices.DeleteFunc(slices.Clone(lapses), unassigned); len(lapses) > 0 {
		if e.Lapses == nil {
			e.Lapses = make(map[clustermap.PartitionID][]clustermap.Member)
		}
		e.Lapses[p.ID] = lapses
	} else if delete(e.Lapses, p.ID); len(e.Lapses) == 0 {
		e.Lapses = nil
	}
}

// Laggards returns the replicas outside each set whose folders still hold all that they had when they left it.
func (s *State) Laggards() map[clustermap.PartitionID][]clustermap.NodeID {
	laggards := make(map[clustermap.PartitionID][]clustermap.NodeID)
	for id, lapses := range s.Lapses {
		for _, lapse := range lapses {
			if s.Map.Current(lapse) || s.Disks[lapse.Node-1].holds(lapse.Incarnation) {
				laggards[id] = append(laggards[id], lapse.Node)
			}
		}
	}
	return laggards
}
