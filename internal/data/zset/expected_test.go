package zset

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// Leaves split, merge and go between a prefetch and its increment, and some increments are not as announced.
func TestIncrementsKeepTheirOrderWhateverWasPrefetched(t *testing.T) {
	limits := DefaultLimits
	limits.LeafEntries = 6
	set, scores, random := limits.NewSortedSet(), map[string]float64{}, rand.New(rand.NewPCG(1, 1))
	anyIncrement := func() Increment {
		return Increment{[]byte(strconv.Itoa(random.IntN(4 * leastExpecting))), float64(random.IntN(41) - 20)}
	}
	for range 300 {
		batch := make([]Increment, 200)
		for i := range batch {
			batch[i] = anyIncrement()
		}
		set.Prefetch(batch)
		for _, next := range batch {
			switch random.IntN(4) {
			case 0:
				set.Remove(next.Member)
				delete(scores, string(next.Member))
				continue
			case 1:
				next.Amount = anyIncrement().Amount
			}
			set.Increment(next.Member, next.Amount)
			scores[string(next.Member)] += next.Amount
		}
	}
	var want model
	for name, score := range scores {
		want = append(want, pair{name, score})
	}
	slices.SortFunc(want, comparePairs)
	checkWhole(t, set, want)
	equal(t, "leaves were expected", set.form.(*indexed).tree.expected != nil, true)
}
