package values

import (
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// AddUnranked adds members that a large set surely lacks, with their amounts as scores, to its records alone, and drops
// its tree. Building that once from the disk takes a fraction of the time that millions of insertions do.
//
// It does nothing, and returns false, if the set is small or the Tx has used it. Otherwise the Tx must not use
// it again, and pauses no more, since a tree that was built during a pause would lack these members.
func (s SortedSet) AddUnranked(members []zset.Increment) bool {
	k := s.key
	if !k.spread() || k.sorted != nil || k.changed || !k.tx.partition.Streams(k.Size()) {
		return false
	}
	k.tx.RunOn(nil)
	k.records.DropTree(k.generation)
	for _, m := range members {
		k.chargeWrite(len(m.Member))
		k.resize(TypeSortedSet, 1, len(m.Member)+records.ScoreBytes)
		k.records.AddUnrankedScore(s.keyOf(m.Member), m.Amount)
	}
	return true
}
