package records

import (
	"container/list"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

// The disk holds only the score of each member of a sorted set. Order comes from a tree of the
// whole set in memory, which is built when the set is first needed.

// quickSetBytes is the memory up to which a sorted set is about as cheap to load
// again as records of the same size, and so competes with them on equal terms.
const quickSetBytes = mebibyte

type sortedSetCache struct {
	recent list.List // of *residentSet, most recently used first
	// bytes is the sum over recent, plus buildingBytes, which are set aside for the sets being built.
	bytes, buildingBytes int64
	building             int
	// viewed are trees that have left the cache and live on for their open views, oldest first.
	viewed []*zset.SortedSet
	// now is Options.Now.
	now func() time.Time
	// live has the sets in recent that may still be live.
	live []*residentSet
	// large has the sets, in recent or on their way, that may have rivals.
	large    []*residentSet
	lastGone formerSet
	// guest, if set, is being built or is in recent.
	guest *residentSet
	// queued has the quick sets that wait for one of the quickBuilds under way to end, by priority.
	// A set that has become urgent is in both lists.
	queued      [Urgent + 1][]*treeBuild
	quickBuilds int
	// buildMemory is for any goroutine. A big set is built once it has its bytes of it.
	buildMemory *semaphore.Weighted
}

// A residentSet is a tree that is in memory or on its way there. Its members and scores are
// the committed ones, plus the changes of the partition's open Tx.
type residentSet struct {
	partition      *Partition
	generation     Generation
	set            *zset.SortedSet // nil while it loads
	ring           *changes.Ring   // see rings.go
	isPulled       bool            // a copy has read its ring
	waiting        []func()
	usedBy         uint64     // the partition's txCount when a Tx last used it
	queued         *treeBuild // while a quick set waits for its turn
	bytes          int64
	place          *list.Element // in sortedSetCache.recent
	lap            uint64        // the cache's, when the set was last used or found idle
	idleSince      time.Time     // when it was built or first found idle, unless it has been used since
	live           bool          // it is in sortedSetCache.live
	writtenAt      time.Time     // about when the latest of writes came
	stampAtReading int64         // the partition time then
	writes         int           // in a row, without a gap of liveFor
	rivalry
}

// oldestEvictable spares the last set, without which commands could make no progress.
func (m *memory) oldestEvictable() *residentSet {
	if m.sortedSets.recent.Len()+m.sortedSets.building <= 1 {
		return nil
	}
	return m.oldestSortedSet()
}

// oldestSortedSet spares the sets that an open Tx may have changed. It spares the live ones too,
// unless evicting all the others would not be enough, and with them one that has just come.
func (m *memory) oldestSortedSet() *residentSet {
	sets := &m.sortedSets
	spareLive := len(sets.live) > 0 && !m.displacesLive(sets.buildingBytes)
	for e := sets.recent.Back(); e != nil; e = e.Prev() {
		r := e.Value.(*residentSet)
		if spared := spareLive && (r.live || e.Prev() == nil); !spared && !r.inUse() {
			return r
		}
	}
	return nil
}

// MaxSortedSetBytes is the largest tree that the budget holds.
func (s *Store) MaxSortedSetBytes() int64 { return s.budget.sortedSets() }

// LargestResidentSortedSet returns the memory of the partition's largest tree.
func (p *Partition) LargestResidentSortedSet() (bytes int64) {
	for _, r := range p.sortedSets {
		bytes = max(bytes, r.bytes)
	}
	return bytes
}

// hasMemoryForSortedSet reports whether a tree of some size would evict no other.
func (s *Store) hasMemoryForSortedSet(bytes int64) bool {
	return s.memory.sortedSets.bytes+bytes <= s.budget.sortedSets()
}

// findSortedSet tries the most recently used set first, which on a busy board is nearly always the one.
func (p *Partition) findSortedSet(g Generation) *residentSet {
	if first := p.store.memory.sortedSets.recent.Front(); first != nil {
		if r := first.Value.(*residentSet); r.partition == p && r.generation == g {
			return r
		}
	}
	return p.sortedSets[g]
}

// ResidentSortedSet returns a tree if it is in memory, and counts that as a use.
// Outside a Tx it is good only for prefetching.
func (p *Partition) ResidentSortedSet(g Generation) *zset.SortedSet {
	r := p.findSortedSet(g)
	if r == nil || r.set == nil {
		return nil
	}
	memory := &p.store.memory
	r.lap, r.idleSince = memory.cache.laps, time.Time{}
	memory.sortedSets.recent.MoveToFront(r.place)
	return r.set
}

func (p *Partition) trackSortedSet(g Generation) *residentSet {
	r := p.findSortedSet(g)
	if r == nil {
		if p.sortedSets == nil {
			p.sortedSets = map[Generation]*residentSet{}
		}
		r = &residentSet{partition: p, generation: g}
		p.sortedSets[g] = r
	}
	return r
}

// holdSortedSet adds a tree to the cache, or updates its size there.
func (p *Partition) holdSortedSet(g Generation, set *zset.SortedSet) *residentSet {
	memory, r := &p.store.memory, p.trackSortedSet(g)
	if r.set == nil {
		r.set, r.place, r.lap = set, memory.sortedSets.recent.PushFront(r), memory.cache.laps
		r.catchUp()
	}
	size := int64(set.Bytes()) + r.ringBytes()
	memory.sortedSets.bytes += size - r.bytes
	if size >= warmedSetBytes && r.bytes < warmedSetBytes && !slices.Contains(p.warm.trees, g) {
		p.warm.trees = append(p.warm.trees, g)
	}
	r.bytes = size
	memory.noteIfLarge(r)
	return r
}

func (p *Partition) forgetSortedSet(g Generation) {
	r, sets := p.sortedSets[g], &p.store.memory.sortedSets
	if r != nil && r.large {
		sets.large = slices.DeleteFunc(sets.large, func(other *residentSet) bool { return other == r })
		sets.lastGone = formerSet{p, g, r.bytes}
	}
	if r != nil && r.set != nil {
		sets.recent.Remove(r.place)
		sets.bytes -= r.bytes
		sets.keepForViews(r.set)
		p.store.memory.trimViewed()
		sets.forgetLive(r)
	}
	delete(p.sortedSets, g)
	p.warm.remove(g)
}

// SortedSet returns the tree of a generation, which takes size.Bytes of memory, and waits for it if nothing loaded it in time.
// Each change to it must be followed by ChangedScore or RemovedScore, and the last by HoldSortedSet.
func (tx *Tx) SortedSet(g Generation, size Extent) *zset.SortedSet {
	p := tx.partition
	set := p.ResidentSortedSet(g)
	for ; set == nil; set = p.ResidentSortedSet(g) {
		tx.coroutine.LeaveTry()
		p.store.counters.BlockingReads++
		tx.diskWaits++
		tx.awaitJob(tx.Area.Scores(g).From)
		if tx.coroutine != nil && g <= p.state.LastGeneration {
			tx.Await(func(done func()) {
				p.loadSortedSet(g, size, Urgent, done)
				tx.use(g)
			})
		} else {
			tx.buildOwnSortedSet(g, size.Count)
		}
	}
	tx.use(g)
	return set
}

// use keeps a tree in memory until the Tx ends.
func (tx *Tx) use(g Generation) { tx.partition.findSortedSet(g).usedBy = tx.partition.txCount }

func (r *residentSet) inUse() bool { return r.partition.Busy() && r.usedBy == r.partition.txCount }

func (tx *Tx) buildOwnSortedSet(g Generation, count int) {
	s, members := tx.partition.store, tx.Capture(tx.Area.Scores(g))
	var set *zset.SortedSet
	workers := s.buildWorkers()
	tx.OffCore(func(context.Context) { set = s.buildSortedSet(members, count, workers) })
	tx.HoldSortedSet(g, set)
}

// HoldSortedSet gives the cache the tree of a generation, or tells it of the tree's new size.
func (tx *Tx) HoldSortedSet(g Generation, set *zset.SortedSet) {
	if g > tx.partition.state.LastGeneration {
		tx.undo.ownSets = append(tx.undo.ownSets, g)
	}
	tx.partition.holdSortedSet(g, set).usedBy = tx.partition.txCount
}

// AddScore writes a member of a generation that began in this Tx.
func (tx *Tx) AddScore(key []byte, score float64) { tx.ChangedScore(nil, key, score, 0, false) }

// ChangedScore writes a score that has just been set in a tree, and remembers the old one for a rollback.
func (tx *Tx) ChangedScore(set *zset.SortedSet, key []byte, score, old float64, existed bool) {
	var stored [ScoreBytes]byte
	change := tx.putScore(key, Present(AppendScore(stored[:0], score)), !existed)
	tx.rememberScore(key, scoreUndo{set, change, old})
}

// RemovedScore is ChangedScore for a member that has just been removed.
func (tx *Tx) RemovedScore(set *zset.SortedSet, key []byte, old float64) {
	change := tx.putScore(key, Absent, false)
	tx.rememberScore(key, scoreUndo{set, change, old})
}

func (tx *Tx) putScore(key []byte, r Record, added bool) (change int32) {
	tx.mustBeWritable()
	change = tx.changes.append(key, r, recordUse{})
	tx.changes.changes[change].added = added
	return change
}

// rememberScore has nothing to do for a new tree, which a rollback drops.
func (tx *Tx) rememberScore(key []byte, step scoreUndo) {
	if !tx.isNew(familyOf(key)) {
		tx.undo.scores = append(tx.undo.scores, step)
	}
	tx.takeMemoryForChange(len(key) + ScoreBytes) // only now would a rollback mend the tree
}
