package coordinator

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/twophase"
)

// A hot board is not locked while a block has any other way. So the largest hot board of a block that can have open shares is its
// pivot, and only the others are held. All blocks on the same boards then have the same pivot, in whatever order they name them (G7).
// A slot tells of a hot board by refusing a Prepare, and the client remembers that for its next blocks.

// Boards has what a client has lately learned of which keys are hot boards. It is safe for concurrent use, and the zero value is empty.
type Boards struct {
	mu    sync.RWMutex
	byKey map[string]knownHeat
	// hotUntil is when the last hot one is forgotten.
	hotUntil time.Time
	// votingUntil is set for a while, in Unix milliseconds, when a partition is too old to open a share.
	votingUntil atomic.Int64
}

// A heat is unknown, cold, or else a hot board's size, rounded so that clients agree on it.
type heat uint64

const (
	unknownHeat heat = iota
	cold
	leastHot
)

func heatOf(members uint64) heat {
	const significantBits = 3
	dropped := max(bits.Len64(members)-significantBits, 0)
	return leastHot + heat(members>>dropped<<dropped)
}

type knownHeat struct {
	heat  heat
	until time.Time
}

const heatLife, mostColdBoards = 10 * time.Second, 1024

func (b *Boards) note(key []byte, h heat, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byKey == nil {
		b.byKey = map[string]knownHeat{}
	} else if len(b.byKey) >= mostColdBoards {
		maps.DeleteFunc(b.byKey, func(_ string, known knownHeat) bool { return known.heat < leastHot || known.until.Before(now) })
	}
	if b.byKey[string(key)] = (knownHeat{h, now.Add(heatLife)}); h >= leastHot {
		b.hotUntil = now.Add(heatLife)
	}
}

func (b *Boards) isHot(key []byte, now time.Time) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	known := b.byKey[string(key)]
	return known.heat >= leastHot && known.until.After(now)
}

// mark gives each of an attempt's shares the heat of its hottest key.
func (b *Boards) mark(a *attempt) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.hotUntil.Before(a.began) {
		return
	}
	for _, s := range a.shares {
		for key := range s.namedKeys {
			if known := b.byKey[string(key)]; known.until.After(a.began) {
				s.heat = max(s.heat, known.heat)
			}
		}
	}
}

// forget follows a sign that other clients have chosen another pivot.
func (b *Boards) forget(a *attempt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range a.shares {
		for key := range s.namedKeys {
			delete(b.byKey, string(key))
		}
	}
}

// namedKeys yields them in the order in which a Prepare has them.
func (s *share) namedKeys(yield func([]byte) bool) {
	for _, watch := range s.watches {
		if !yield(watch.Key) {
			return
		}
	}
	for _, key := range s.keys() {
		if !yield(key) {
			return
		}
	}
}

// noteHotBoard takes a vote that is Hot, and reports whether that names one of the share's keys.
func (a *attempt) noteHotBoard(s *share, vote twophase.Answer) bool {
	keys := slices.Collect(s.namedKeys)
	if vote.FailedAt < 0 || vote.FailedAt >= len(keys) {
		return false
	}
	a.Boards.note(keys[vote.FailedAt], heatOf(vote.Restores), a.host.Now())
	return true
}

// bestPivot returns the share that should be the pivot, which is the one with the hottest board.
// Of two hot boards one must be held by an open share, so a hot pivot yields only to one at which the block could open.
func (a *attempt) bestPivot() *share {
	a.Boards.mark(a)
	best := a.pivot()
	isHot := best.heat >= leastHot || best.heat == unknownHeat && a.hasHotPivot
	for _, s := range a.shares[1:] {
		isHotter := cmp.Or(cmp.Compare(s.heat, best.heat), cmp.Compare(best.slot, s.slot)) > 0
		if s.heat >= leastHot && isHotter && (!isHot || a.canOpenAt(s.key)) {
			best = s
		}
	}
	return best
}

// keepsPivot precedes the first votes of an attempt that can open. If it returns false, the attempt has begun to look for another pivot.
func (a *attempt) keepsPivot() bool {
	pivot, hottest := a.pivot(), a.bestPivot()
	switch {
	case hottest.heat < leastHot, hottest != pivot && a.referralsStored >= mostReferrals:
		return true
	case hottest == pivot:
		a.hasHotPivot, a.sparesPivot, pivot.isDeferred = true, true, true
		return true
	case pivot.heat == unknownHeat && !a.hasProbed && a.pivotsOnBoard():
		a.probePivot()
	default:
		a.movePivot(hottest)
	}
	a.hasProbed = a.phase == probing
	return false
}

// probePivot finds out whether the pivot has a hot board, by asking for a lock on its keys.
func (a *attempt) probePivot() {
	pivot := a.pivot()
	probe := &share{attempt: a, slot: pivot.slot, key: pivot.key, era: pivot.era, held: slices.Collect(pivot.namedKeys)}
	a.shares, a.phase = []*share{probe}, probing
	if a.prepare(probe, false); a.refusal != nil {
		a.host.After(0, func() { a.takeProbe(twophase.Answer{}) })
	}
}

func (a *attempt) takeProbe(vote twophase.Answer) {
	if probe := a.pivot(); vote.Outcome == twophase.Hot {
		a.noteHotBoard(probe, vote)
	} else if vote.Outcome == twophase.Agreed {
		a.Boards.note(probe.key, cold, a.host.Now())
	}
	a.abortAlone()
	a.retry(0)
}
