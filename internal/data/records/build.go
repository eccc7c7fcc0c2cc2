package records

import (
	"runtime"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/zset"
)

// This file builds the trees of sorted sets from the disk.

const mostQuickBuilds = loaderCount / 4

// A treeBuild is the making of one tree, off the core.
type treeBuild struct {
	*residentSet
	scores  Span
	count   int
	workers int
	need    int64 // the memory that it takes meanwhile
}

// loadSortedSet builds a tree that is not resident, and then calls done.
func (p *Partition) loadSortedSet(g Generation, size Extent, priority Priority, done func()) {
	s, r := p.store, p.trackSortedSet(g)
	r.waiting = append(r.waiting, done)
	first := len(r.waiting) == 1
	if first {
		s.counters.SortedSetLoads++
		b := &treeBuild{residentSet: r, scores: p.state.Area.Scores(g), count: size.Count, need: min(buildBytes(size), s.budget.sortedSets())}
		if b.need > quickSetBytes {
			r.need, r.contested = b.need, s.memory.displacesLarge(p.memoryOfTree(g, size), 0)
			s.memory.noteIfLarge(r)
			// The live sets are charged to each build, so that several together don't displace them.
			room := min(b.need+s.memory.sortedSets.liveBytes(), s.budget.sortedSets())
			s.background.Go(func() { b.runInTurn(room) })
			return
		}
		r.queued = b
	}
	if r.queued != nil && (first || priority == Urgent) {
		queued := &s.memory.sortedSets.queued[priority]
		*queued = append(*queued, r.queued)
		s.startQuickBuilds()
	}
}

func buildBytes(size Extent) int64 { return size.Bytes + int64(zset.BuildOverhead(size.Count)) }

// startQuickBuilds lets sets in no faster than others make room for them, and leaves most loaders to records.
func (s *Store) startQuickBuilds() {
	sets := &s.memory.sortedSets
	for _, priority := range [...]Priority{Urgent, Usual} {
		for len(sets.queued[priority]) > 0 && sets.quickBuilds < mostQuickBuilds {
			b := takeFirst(&sets.queued[priority])
			if b.queued != b {
				continue
			}
			b.queued = nil
			sets.quickBuilds++
			members := b.begin()
			s.addLoad(priority, func() { b.run(members) })
		}
	}
}

// runInTurn keeps the big sets that are being built within the budget together.
// One that has displaced others then keeps its turn for as long again, so sets that
// don't fit together each get some use between their loads.
func (b *treeBuild) runInTurn(room int64) {
	s := b.partition.store
	sets := &s.memory.sortedSets
	err := sets.buildMemory.Acquire(s.lifetime, room)
	if err != nil {
		return
	}
	defer sets.buildMemory.Release(room)
	var members *RangeSnapshot
	var displaces bool
	s.OnCore(func() {
		displaces = !s.hasMemoryForSortedSet(b.need) && sets.recent.Len() > 0
		members = b.begin()
	})
	began := time.Now()
	b.run(members)
	if displaces {
		untilClosed(s.disk, time.After(time.Since(began)))
	}
}

// begin charges the cache for the set before it exists, so that eviction makes room in time.
func (b *treeBuild) begin() *RangeSnapshot {
	memory := &b.partition.store.memory
	memory.admitGuest(b.residentSet, b.need)
	memory.sortedSets.countBuild(+1, b.need)
	memory.trimLater()
	b.workers = b.partition.store.buildWorkers()
	return b.partition.Capture(b.scores)
}

func (c *sortedSetCache) countBuild(sign int, need int64) {
	c.building += sign
	c.buildingBytes += int64(sign) * need
	c.bytes += int64(sign) * need
}

// run is for use off the core. Unless the set becomes resident meanwhile, or is
// forgotten, the result lacks only what catchUp has for it.
func (b *treeBuild) run(members *RangeSnapshot) {
	p, s := b.partition, b.partition.store
	buffers.MakeRoom(int(b.need))
	set := s.buildSortedSet(members, b.count, b.workers)
	if s.Closing() {
		return
	}
	s.post(func() {
		s.memory.sortedSets.countBuild(-1, b.need)
		if p.sortedSets[b.generation] == b.residentSet && b.set == nil {
			p.holdSortedSet(b.generation, set)
			b.idleSince = time.Now()
			b.noteWarmth()
			s.memory.trim(trimSteps)
			s.memory.trimLater()
		} else if b.set == nil {
			s.memory.sortedSets.forgetLive(b.residentSet)
		}
		callAll(take(&b.waiting))
		if b.need <= quickSetBytes {
			s.memory.sortedSets.quickBuilds--
			s.startQuickBuilds()
		}
	})
}

// buildWorkers leaves the core and its loops half of the processors, and more if they serve a live board.
func (s *Store) buildWorkers() int {
	const fewest, most = 2, 16
	workers := min(runtime.GOMAXPROCS(0), runtime.NumCPU()) / 2
	if s.memory.sortedSets.liveBytes() > 0 {
		workers /= 2
	}
	return min(max(workers, fewest), most)
}

// buildSortedSet consumes members. It returns nil if the store closes meanwhile.
func (d *disk) buildSortedSet(members *RangeSnapshot, count, workers int) *zset.SortedSet {
	defer members.Close()
	set, err := zset.Build(count, workers, func(part, parts int, visit func([]byte, float64) bool) {
		members.Scan(members.keys.parts(HashParts*part/parts, HashParts*(part+1)/parts), func(key, score []byte) bool {
			return visit(NameOfMemberKey(key), ParseScore(score)) && !d.Closing()
		})
	})
	if d.Closing() {
		return nil
	}
	d.Check(err)
	return set
}
