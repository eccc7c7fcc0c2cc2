package engine

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file has rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.

// stackAtLevel5 is stack for the entries of release 0.4, in which a whole stack of provisional pops runs at the time of its first.
// A later pop can then find a key that has expired. So this release logs no stack below level 6.
func (x *execution) stackAtLevel5(under []*twophase.Lock, lock *twophase.Lock) (isSure bool) {
	lock.OwnTime, lock.SetBack, lock.Clock = under[0].OwnTime, under[0].SetBack, under[0].Clock
	if !slices.ContainsFunc(under, func(other *twophase.Lock) bool { return other.OwnTime != lock.OwnTime }) {
		lock.Work, isSure = x.rehearse(under, lock)
	}
	return isSure
}
