package values

import (
	"iter"
	"math"

	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// SortedSet is a key seen as a sorted set. Ranks ascend from 0, and a range is
// [start, stop). A score must not be NaN.
type SortedSet struct{ key *Key }

// SortedSet returns the key as a sorted set.
func (k *Key) SortedSet() SortedSet {
	k.expect(TypeSortedSet)
	if !k.opened {
		k.chargeOpening()
	}
	return SortedSet{k}
}

func (s SortedSet) members() *zset.SortedSet {
	k := s.key
	k.records.Step(1)
	switch {
	case k.sorted != nil:
	case k.spread():
		k.sorted = k.records.SortedSet(k.generation, k.treeExtent())
	case k.exists():
		k.sorted = zset.OverPacked(k.packed, k.count)
	default:
		return zset.NewSortedSet()
	}
	return k.sorted
}

// mutable is members for a change, before which a small set must leave the cache's memory.
func (s SortedSet) mutable() *zset.SortedSet {
	s.key.tx.mustBeWritable()
	if k := s.key; !k.spread() && !k.owned {
		k.ownPacked()
		k.sorted = nil
	}
	return s.members()
}

func (s *Store) unpackSortedSet(packed []byte) *zset.SortedSet {
	set, err := zset.FromPacked(packed)
	s.Check(err)
	return set
}

// saveSortedSet brings the packed value, or the cache's account, up to date with an opened set.
func (k *Key) saveSortedSet() {
	if k.spread() {
		if invariant.Costly {
			invariant.Check(k.sorted.Len() == k.count, "a tree has as many members as its header says")
		}
		k.records.HoldSortedSet(k.generation, k.sorted)
	} else {
		k.buffer = k.sorted.AppendPacked(k.buffer[:0])
		k.packed, k.owned, k.sorted = k.buffer, true, nil
	}
}

// Len counts the members.
func (s SortedSet) Len() int { return s.key.count }

// Bytes estimates the memory that the set takes. It is the same on every replica.
func (s SortedSet) Bytes() int64 { return s.key.sortedSetMemory() }

// Score returns a member's score.
func (s SortedSet) Score(member []byte) (float64, bool) {
	if s.keepsScoresOnDisk() {
		return s.scoreOnDisk(member)
	}
	return s.members().Score(member)
}

// Prefetch speeds up the coming changes to some members, and changes nothing.
func (s SortedSet) Prefetch(changes []zset.Increment) {
	if s.key.spread() {
		s.members().Prefetch(changes)
	}
}

// Rank returns a member's rank and score.
func (s SortedSet) Rank(member []byte) (int, float64, bool) { return s.members().Rank(member) }

// CountBelowScore counts the members whose score is below, or with orEqual at, a score.
func (s SortedSet) CountBelowScore(score float64, orEqual bool) int {
	if s.staysOnDisk() {
		return s.countOnDisk(score, orEqual)
	}
	return s.members().CountBelowScore(score, orEqual)
}

// CountBelowMember does the same by name, for a set whose scores are all equal.
func (s SortedSet) CountBelowMember(member []byte, orEqual bool) int {
	return s.members().CountBelowMember(member, orEqual)
}

// Increment adds to a member's score, from 0 if it is absent. If the sum is NaN, ok is false and nothing changes.
func (s SortedSet) Increment(member []byte, amount float64) (score float64, ok bool) {
	s.key.chargeWrite(len(member))
	if s.keepsScoresOnDisk() {
		score, _ = s.changeOnDisk(member, amount, true)
		return score, !math.IsNaN(score)
	}
	set := s.mutable()
	old, existed := set.Increment(member, amount)
	score = amount
	if existed {
		score += old
	}
	if math.IsNaN(score) {
		return 0, false
	}
	s.noteScore(set, member, score, old, existed)
	return score, true
}

// Put sets a member's score, and reports whether the member is new. An equal score changes nothing.
func (s SortedSet) Put(member []byte, score float64) (added bool) {
	s.key.chargeWrite(len(member))
	if s.keepsScoresOnDisk() {
		_, existed := s.changeOnDisk(member, score, false)
		return !existed
	}
	set := s.mutable()
	old, existed := set.Set(member, score)
	s.noteScore(set, member, score, old, existed)
	return !existed
}

// noteScore follows a change to the set in memory.
func (s SortedSet) noteScore(set *zset.SortedSet, member []byte, score, old float64, existed bool) {
	k := s.key
	if !existed {
		k.sorted = set
	}
	if !s.countScore(member, score, old, existed) {
		return
	}
	if k.spread() {
		k.records.ChangedScore(set, s.keyOf(member), score, old, existed)
	} else if _, small := set.Packed(); !small || !k.store().packing.fits(&k.header) {
		s.spreadOut()
	}
	k.refuseGrowthIf(!existed && k.wasFull)
}

// countScore brings the header up to date with a member's new score.
func (s SortedSet) countScore(member []byte, score, old float64, existed bool) (changed bool) {
	switch {
	case !existed:
		s.key.resize(TypeSortedSet, 1, len(member)+records.ScoreBytes)
	case old == score:
		return false
	default:
		s.key.touch()
	}
	return true
}

func (s SortedSet) keyOf(member []byte) []byte {
	k := s.key
	return k.tx.keep(k.records.Area.ScoreKey(k.tx.keyBuffer[:0], k.generation, member))
}

func (s SortedSet) spreadOut() {
	k := s.key
	k.generation, k.packed, k.owned = k.records.NewGeneration(), nil, false
	k.buffer = nil // the set may live in it, and now outlives the Tx
	for member, score := range k.sorted.Ascend(0) {
		k.records.AddScore(s.keyOf(member), score)
	}
}

// Fill makes the sorted set of some distinct members and their scores under an absent key.
func (s SortedSet) Fill(elements []Element) {
	if len(elements) <= zset.DefaultLimits.PackedMembers {
		for _, e := range elements {
			s.Put(e.Member, e.Score)
		}
	} else {
		s.build(elements)
	}
	s.key.refuseGrowthIf(s.key.isFull())
}

func (s SortedSet) build(elements []Element) {
	k, size := s.key, 0
	for _, e := range elements {
		k.records.Step(1)
		k.chargeChange(2 * len(e.Member))
		size += len(e.Member) + records.ScoreBytes
	}
	k.chargeBuffered(Size{len(elements), int64(size)})
	var set *zset.SortedSet
	k.tx.Compute(len(elements), func() { set = buildSortedSet(elements) })
	k.sorted = set
	k.resize(TypeSortedSet, len(elements), size)
	s.spreadOut()
}

func buildSortedSet(elements []Element) *zset.SortedSet {
	set, err := zset.Build(len(elements), 1, func(_, _ int, visit func([]byte, float64) bool) {
		for _, e := range elements {
			if !visit(e.Member, e.Score) {
				return
			}
		}
	})
	if err != nil {
		panic(err) // the caller's bug, which must cost no more than the entry
	}
	return set
}

// Remove deletes a member, and reports whether there was one.
func (s SortedSet) Remove(member []byte) (existed bool) {
	s.key.chargeRemoval(len(member))
	if s.keepsScoresOnDisk() {
		existed = s.removeOnDisk(member)
	} else {
		existed = s.removeInMemory(member)
	}
	if existed {
		s.key.resize(TypeSortedSet, -1, -len(member)-records.ScoreBytes)
	}
	return existed
}

func (s SortedSet) removeInMemory(member []byte) bool {
	k, set := s.key, s.mutable()
	// The member may point into the set, so its name is copied before the set changes.
	key := s.keyOf(member)
	old, existed := set.Remove(records.NameOfMemberKey(key))
	if existed && k.spread() {
		k.records.RemovedScore(set, key, old)
	}
	return existed
}

// RemoveRange deletes the members with a range of ranks.
func (s SortedSet) RemoveRange(start, stop int) {
	k := s.key
	streams := k.spread() && k.tx.partition.StreamsRemoval(k.Size(), stop-start, k.tx.Rules())
	if streams || s.Len()-(stop-start) < stop-start {
		expiresAt, frozen := k.ExpiresAt(), k.frozen
		if streams {
			s.filter(start, stop, false, k)
		} else {
			s.rebuildWithout(start, stop)
		}
		k.SetExpiresAt(expiresAt)
		k.SetFrozen(frozen)
		return
	}
	for range stop - start {
		member, _ := s.members().At(start)
		s.Remove(member)
	}
}

// rebuildWithout costs what it keeps, so cutting a huge board down to its top is quick.
func (s SortedSet) rebuildWithout(start, stop int) {
	k := s.key
	var kept elementBuffer
	for _, ranks := range [...][2]int{{0, start}, {stop, s.Len()}} {
		for member, score := range s.Range(ranks[0], ranks[1], false) {
			k.chargeChange(len(member))
			kept.add(Element{Member: member, Score: score})
		}
	}
	k.Delete()
	for _, e := range kept.elements {
		s.Put(e.Member, e.Score)
	}
}

// Range yields a range of ranks, from its last one if reverse.
func (s SortedSet) Range(start, stop int, reverse bool) iter.Seq2[[]byte, float64] {
	return func(yield func([]byte, float64) bool) { s.walk(start, stop, reverse, yield) }
}

func (s SortedSet) walk(start, stop int, reverse bool, yield func([]byte, float64) bool) {
	left := stop - start
	visit := func(member []byte, score float64) bool {
		left--
		s.key.records.StepOver(len(member))
		return yield(member, score) && left > 0
	}
	switch {
	case left <= 0:
	case reverse:
		s.members().Walk(stop-1, -1, visit)
	default:
		s.members().Walk(start, 1, visit)
	}
}

// Scan visits about count members from a cursor, where 0 starts, and returns the next cursor, where 0 ends.
func (s SortedSet) Scan(cursor Cursor, count int, visit func(member []byte, score float64)) Cursor {
	page := s.key.memberPage(count)
	for member, score := range s.members().ByHash(uint32(cursor)) {
		s.key.records.StepOver(len(member))
		if !page.admits(member, 0) {
			break
		}
		visit(member, score)
	}
	return page.next
}
