package ledger

import (
	"math"
	"sync/atomic"

	"lanternfall.example/tallow/internal/sys/hugepages"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// tally holds, for each kind of write and each subject, how far the value has
// grown since loading. For FriendAdd that is a workload.FriendSet; for the
// rest it is an amount.
type tally [workload.WriteKinds][]atomic.Uint32

func newTally(data workload.Dataset) *tally {
	var t tally
	for kind := range t {
		subjects := data.Players
		if workload.Kind(kind) == workload.ScoreUpdate {
			subjects = data.Members
		}
		t[kind] = make([]atomic.Uint32, subjects)
	}
	return &t
}

// mapPages writes to a new tally's memory. The page faults of 40 million members would otherwise stall a run's first seconds.
func (t *tally) mapPages() {
	for _, cells := range t {
		hugepages.Prefer(cells)
		clear(cells)
	}
}

// apply counts one write.
func (t *tally) apply(op workload.Operation) {
	if op.Kind == workload.FriendAdd {
		t[op.Kind][op.Subject].Or(1 << op.Value)
		return
	}
	t[op.Kind][op.Subject].Add(uint32(amount(op)))
}

// raise notes that a value has grown by at least so much.
func (t *tally) raise(kind workload.Kind, subject workload.ID, growth uint32) {
	cell := &t[kind][subject]
	for old := cell.Load(); old < growth && !cell.CompareAndSwap(old, growth); {
		old = cell.Load()
	}
}

// growthOf returns by how much a value exceeds the loaded one, as far as a tally can hold that.
func growthOf(value, loaded int64) uint32 { return uint32(min(max(value-loaded, 0), math.MaxUint32)) }

// amount is what a write other than FriendAdd adds to the number it returns.
func amount(op workload.Operation) int64 {
	if op.Kind == workload.HistoryPush {
		return 1
	}
	return int64(op.Value)
}

// loaded is that number before any write.
func loaded(data workload.Dataset, kind workload.Kind, subject workload.ID) int64 {
	switch kind {
	case workload.ScoreUpdate:
		return data.LoadedScore(subject)
	case workload.ProfileUpdate:
		return workload.LoadedExperience
	case workload.WalletUpdate:
		return workload.LoadedCoins
	default:
		return int64(data.MatchesOf(subject))
	}
}
