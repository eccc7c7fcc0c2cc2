package values

import (
	"iter"

	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A pop of many members does not remove them one by one. A job writes those that stay.

// A Selection is some ranks of a set, with a bit for each.
type Selection []uint64

// NewSelection returns an empty selection among so many ranks.
func NewSelection(ranks int) Selection { return make(Selection, ranks/64+1) }

// Has reports whether a rank is selected.
func (s Selection) Has(rank int) bool { return s[rank/64]&(1<<(rank%64)) != 0 }

// Add selects a rank.
func (s Selection) Add(rank int) { s[rank/64] |= 1 << (rank % 64) }

// StreamsPop reports whether a job writes what is left when some members of a set are popped.
// It does when that is quicker, or when removing them in memory might pass the limit on a call.
// The answer also decides which members are picked, so no option changes it.
func StreamsPop(whole Size, popped int, settings *clustermap.Settings) bool {
	const copies = 4 // of a member that is removed in memory, and of what that costs beside it
	part := whole.Part(popped)
	inMemory := copies * (part.Bytes + int64(popped)*changeCost)
	many := popped >= usualStreamedElements && popped < whole.Elements
	return many && (popped >= whole.Elements/removalsPerStreamed || inMemory > settings.CallBytes)
}

// Selected yields the members at the selected ranks.
func (s Set) Selected(selection Selection) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		rank := 0
		for member := range s.All() {
			if selection.Has(rank) && !yield(member) {
				return
			}
			rank++
		}
	}
}

// RemoveSelected deletes the members at count selected ranks, which must leave one.
func (s Set) RemoveSelected(selection Selection, count int) {
	k := s.key
	invariant.Check(k.spread(), "a set of so many members is not packed")
	k.tx.visitInJob(k.Size(), k.count) // which choosing the ranks has counted
	expiresAt, source := k.ExpiresAt(), k.records.CaptureForJob(k.memberSpan(k.records.Area))
	k.stream(TypeSet, k.Size().Part(k.count-count), []*records.RangeSnapshot{source}, func(r *result) {
		rank := 0
		r.Read(source, func(key, _ []byte) bool {
			if !selection.Has(rank) {
				r.add(records.NameOfMemberKey(key), 0)
			}
			rank++
			return true
		})
	})
	k.SetExpiresAt(expiresAt)
}
