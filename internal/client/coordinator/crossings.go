package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/command"
)

// Crossings remembers some pairs of a pivot's key and another, which other blocks have lately seemed to name the other way
// round. The next block with such a pair locks its pivot in turn from the start, or each would hold up all the others while it found that out.
// It is safe for concurrent use. The zero value is empty.
type Crossings struct {
	pairs [64]struct {
		hash  atomic.Uint64
		until atomic.Int64
	}
	// until is the latest of theirs, in Unix microseconds.
	until atomic.Int64
}

const (
	crossingLife = 10 * time.Second
	// A block with more slots whose pivot updates scores is taken for a match. Its board must not be locked on a guess.
	widestCrossing = 4
)

// pairs yields a hash of the pivot's key with each other slot's first.
func (a *attempt) pairs(yield func(uint64) bool) {
	seed := xxh3.Hash(a.pivotKey)
	for _, s := range a.shares[1:] {
		if !yield(xxh3.HashSeed(s.key, seed)) {
			return
		}
	}
}

func (c *Crossings) add(a *attempt) {
	updatesScores := slices.ContainsFunc(a.pivot().calls, func(i int) bool { return a.calls[i].Spec.Is(command.AddsScores) })
	if updatesScores && len(a.shares) > widestCrossing {
		return
	}
	until := a.began.Add(crossingLife).UnixMicro()
	for hash := range a.pairs {
		pair := &c.pairs[hash%uint64(len(c.pairs))]
		pair.hash.Store(hash)
		pair.until.Store(until)
	}
	c.until.Store(until)
}

func (c *Crossings) has(a *attempt) bool {
	now := a.began.UnixMicro()
	if c.until.Load() < now {
		return false
	}
	for hash := range a.pairs {
		if pair := &c.pairs[hash%uint64(len(c.pairs))]; pair.hash.Load() == hash && pair.until.Load() >= now {
			return true
		}
	}
	return false
}
