package records

import (
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/base/invariant"
)

// trimSteps bounds the work of one turn of eviction.
const trimSteps = 256

// memory shares the cache's budget between records and what is derived from them.
// Eviction may run at any time, whatever transactions are open.
type memory struct {
	budget     budget
	limit      int64 // at most budget.cache
	cache      cache
	sortedSets sortedSetCache
	calls      callMemory
	scanCaches scanCacheSet
	ranks      rankCache
	filters    filterCache
	heldBack   int64 // bytes of layers behind jobs
	// areaRound is the areaAllocator's round when the cache was last emptied.
	areaRound uint64
	// patience is how long a big set may lie idle while records want its memory, for each MiB of it and ten more.
	// A command would wait for it to be built again, which takes about a hundredth of that.
	patience time.Duration
	later    func(func())
	trimming bool // a turn of eviction is on its way
}

func (m *memory) start(b budget, later func(func())) {
	m.budget, m.limit, m.cache, m.later = b, b.cache, newCache(b.cache), later
	m.patience = time.Second
	m.sortedSets.buildMemory = semaphore.NewWeighted(b.sortedSets())
}

// LimitCache lowers the memory for records and sorted sets together, or raises it again
// as far as Options.Memory allows. Big sorted sets in use keep their share whatever the limit.
func (s *Store) LimitCache(bytes int64) {
	s.memory.limit = min(bytes, s.budget.cache)
	s.memory.trimLater()
}

// CacheVersion changes whenever a cached record is changed, moved or evicted. It is never 0.
func (s *Store) CacheVersion() uint64 { return s.memory.cache.version }

func (m *memory) recordBytes() int64 {
	return m.cache.bytes() + m.scanCaches.bytes + m.ranks.bytes + m.filters.bytes
}

func (m *memory) usedBytes() int64 {
	return m.recordBytes() + m.sortedSets.bytes + m.calls.bytes + m.heldBack
}

// CacheIsFull reports whether more records would soon evict others.
func (s *Store) CacheIsFull() bool {
	m := &s.memory
	return m.usedBytes() > m.limit-m.limit/16
}

// overBudget reports whether something should and can be evicted.
func (m *memory) overBudget() bool {
	if m.sortedSetsOverflow() && m.oldestEvictable() != nil {
		return true
	}
	canEvict := m.cache.bytes() > m.budget.leastRecords() && m.cache.count() > 1
	return canEvict && m.usedBytes() > m.limit || m.cache.nearlyExhausted()
}

func (m *memory) needsTrim() bool {
	return m.overBudget() || m.cache.tooWasteful() || m.cache.emptyingWaste()
}

// payDebt has each Tx make about as much room as it took, so that no single one pays for many.
func (m *memory) payDebt() {
	steps := m.cache.debt
	m.cache.debt = 0
	m.trim(steps)
	m.trimLater()
}

// trim works towards a cache that fits its budget.
func (m *memory) trim(steps int) {
	m.trimViewed()
	if m.scanCaches.bytes > 0 {
		m.trimScanCaches()
	}
	for steps > 0 && m.needsTrim() {
		if r := m.sortedSetToEvict(); r != nil {
			func() {
				defer r.partition.store.failOnPanic()
				r.partition.forgetSortedSet(r.generation)
				r.noteWarmth()
			}()
			steps--
		} else {
			steps -= m.advanceCache()
		}
	}
}

// advanceCache empties the cache after a panic, since the layers and the disk have all that it held.
// The record that caused it may be on every replica, and would come back with each replay.
func (m *memory) advanceCache() (steps int) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("panic in the cache, which starts empty again", "cause", cause, "stack", string(debug.Stack()))
			m.cache.reset(m.budget.cache)
			steps = 1
		}
	}()
	return m.cache.advance()
}

// trimLater trims in turns of its own until the cache fits.
func (m *memory) trimLater() {
	if !m.trimming && m.overBudget() {
		m.trimming = true
		m.later(func() {
			m.trimming = false
			m.trim(trimSteps)
			m.trimLater()
		})
	}
}

func (m *memory) sortedSetToEvict() *residentSet {
	r := m.oldestSortedSet()
	switch {
	case r == nil || !m.overBudget():
		return nil
	case m.sortedSetsOverflow() && m.oldestEvictable() != nil:
		return r
	case r.bytes <= quickSetBytes && r.lap+1 < m.cache.laps:
		return r
	case r.bytes <= quickSetBytes || r.lap == m.cache.laps:
		return nil
	case r.idleSince.IsZero():
		r.idleSince = time.Now()
	case time.Since(r.idleSince) > m.patience*time.Duration(10+r.bytes/mebibyte):
		return r
	}
	// It stays for now, but must not shield the small ones behind it.
	r.lap = m.cache.laps
	m.sortedSets.recent.MoveToFront(r.place)
	return nil
}

// checkTotals walks everything that is derived from records.
func (m *memory) checkTotals() {
	setBytes := m.sortedSets.buildingBytes
	for e := m.sortedSets.recent.Front(); e != nil; e = e.Next() {
		r := e.Value.(*residentSet)
		invariant.Check(r.partition.sortedSets[r.generation] == r, "a partition knows each of its trees")
		invariant.Check(r.partition.Busy() || r.generation <= r.partition.state.LastGeneration, "a tree that was rolled back is gone")
		setBytes += r.bytes
	}
	var scanCachedBytes, rankBytes, filterBytes int64
	for e := m.scanCaches.recent.Front(); e != nil; e = e.Next() {
		scanCachedBytes += e.Value.(*scanCache).bytes + scanCacheOverhead
	}
	for e := m.ranks.recent.Front(); e != nil; e = e.Next() {
		rankBytes += e.Value.(*rankIndex).bytes()
	}
	for e := m.filters.recent.Front(); e != nil; e = e.Next() {
		filterBytes += e.Value.(*nameFilter).bytes
	}
	invariant.Check(setBytes == m.sortedSets.bytes && scanCachedBytes == m.scanCaches.bytes && rankBytes == m.ranks.bytes && filterBytes == m.filters.bytes,
		"each total of memory is the sum of its parts")
}

// MaxViewBytes is the most that one open view of a tree may remember of later changes.
func (s *Store) MaxViewBytes() int { return int(s.budget.backlog) }
