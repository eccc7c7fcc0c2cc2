package server

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/topology"
)

// shownSlots says for which slots the node appears in a host's table, as their primary or their edge.
type shownSlots struct {
	self           clustermap.NodeID
	partitionCount int
	own            []clustermap.PartitionID
	hot            hotPartitions
}

func (s shownSlots) has(host string, slot clustermap.Slot) bool {
	id := slot.Partition(s.partitionCount)
	if i := s.hot.find(id); i >= 0 && s.hot[i].covers(slot) {
		return s.hot[i].edgeOf(host) == s.self
	}
	return slices.Contains(s.own, id)
}

// followShare tells the shard subscriptions of the slots that have left. Its caller holds the lock of reach.
func (s *Server) followShare(layout *clustermap.Map, hot hotPartitions) {
	self := s.backend.Self()
	before, now := s.reach.shown, shownSlots{self, len(layout.Partitions), topology.PartitionsOf(layout, self), hot}
	s.reach.shown = now
	showsSame := func(a, b hotPartition) bool {
		return a.id == b.id && a.hasSpared == b.hasSpared && a.spared == b.spared && slices.Equal(a.open, b.open)
	}
	if !slices.Equal(before.own, now.own) || !slices.EqualFunc(before.hot, now.hot, showsSame) {
		s.NoteDepartures(func(host string, slot clustermap.Slot) bool { return before.has(host, slot) && !now.has(host, slot) })
	}
}
