package values

import (
	"math"

	"lanternfall.example/tallow/internal/data/records"
)

// These stand in for a sorted set's tree while it has no place in memory. Replicas differ
// in when that is, so they must give the same outcomes and charge the meter alike.

func (h *header) treeExtent() records.Extent {
	return records.Extent{Count: h.count, Bytes: h.sortedSetMemory()}
}

func (s SortedSet) keepsScoresOnDisk() bool {
	k := s.key
	return k.sorted == nil && k.spread() && k.records.KeepsScoresOnDisk(k.generation, k.treeExtent())
}

func (s SortedSet) scoreOnDisk(member []byte) (score float64, found bool) {
	return s.key.records.DiskScore(s.keyOf(member), s.key.treeExtent())
}

// changeOnDisk is Increment if adds is set, and otherwise Put.
func (s SortedSet) changeOnDisk(member []byte, score float64, adds bool) (_ float64, existed bool) {
	k := s.key
	old, existed := s.scoreOnDisk(member)
	if adds && existed {
		score += old
	}
	if !math.IsNaN(score) && s.countScore(member, score, old, existed) {
		k.records.PutDiskScore(s.keyOf(member), records.Present(records.AppendScore(nil, score)), old, existed)
		k.refuseGrowthIf(!existed && k.wasFull)
	}
	return score, existed
}

func (s SortedSet) removeOnDisk(member []byte) (existed bool) {
	old, existed := s.scoreOnDisk(member)
	if existed {
		s.key.records.PutDiskScore(s.keyOf(member), records.Absent, old, true)
	}
	return existed
}
