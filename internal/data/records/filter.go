package records

import (
	"container/list"
	"math/rand/v2"
)

// Creating a key or a member starts with proving that it is absent, on every replica. Asking Pebble
// costs ten times the rest of the write, so a family that is often asked in vain gets a name filter.
//
// A filter is made by a scan of the family's names, once reads have wasted about what that costs. So it
// needs nothing on disk, and comes back by itself after a restart, a move, an eviction or its overflow.
// journal/cold-data.md compares the alternatives.

const (
	filterBitsPerName = 12
	// leastFilterRoom is how many more names even a small family's filter takes.
	leastFilterRoom = 512
	// namesPerRead can be scanned for the cost of one read, and starting a scan costs readsPerScan.
	namesPerRead = 512
	readsPerScan = 3
	// So can bytesPerRead of values, which lie among the names in a copy that was staged or is of format 1.
	bytesPerRead = 512 * kibibyte
	// leastFilteredMembers is the size from which a hash or a set is worth a filter.
	leastFilteredMembers = 2048
	// filterOverhead is the memory of a filter beside its bits.
	filterOverhead = 192
	// filtersExamined is how many filters in use a search for room passes before it gives up.
	filtersExamined = 8
)

type filterCache struct {
	recent list.List // of *nameFilter, most recently examined first
	bytes  int64     // the sum over recent
}

// A nameFilter has every committed name of a family, and some that have been deleted.
type nameFilter struct {
	names bloomFilter // nil until its first scan has ended
	room  int         // for more names, beyond which it errs ever more often
	used  bool        // since it was last examined
	scan  *filterScan // while it is being made anew

	partition *Partition
	family    family
	bytes     int64
	place     *list.Element // in filterCache.recent
}

type filterScan struct {
	missed  []uint64 // the hashes of names that Pebble may not have had
	waiting []func()
}

// filterOf spares the headers, which every command looks up, a look into the map.
func (p *Partition) filterOf(key []byte) *nameFilter {
	if spaceOf(key) != spaceKeys {
		return p.filters[familyOf(key)]
	}
	if f := p.keyFilter; f != nil && f.family.area == uint64(AreaOf(key)) {
		return f
	}
	return nil
}

func (f *nameFilter) rulesOut(key []byte) bool {
	if f == nil || f.names == nil {
		return false
	}
	f.used = true
	return !f.names.mayHave(bloomHash(key))
}

// add takes in a name that may be new.
func (f *nameFilter) add(key []byte) {
	hash := bloomHash(key)
	if f.scan != nil {
		f.scan.missed = append(f.scan.missed, hash)
	}
	if f.names != nil {
		f.names.add(hash)
		f.room--
	}
}

// lacksFilter reports whether a family of some size should have a filter, and has none or a full one.
func (p *Partition) lacksFilter(f family, size int64) bool {
	if size <= 0 || f.generation != 0 && size < leastFilteredMembers || p.store.memory.cache.found[f] == size {
		return false
	}
	filter := p.filters[f]
	return filter == nil || filter.room <= 0
}

// noteWastedRead follows a disk read that found no record. Chance takes the place of a counter for each family.
func (p *Partition) noteWastedRead(key []byte, familySize int64) {
	p.store.counters.AbsentReads++
	f := familyOf(key)
	scanCost := readsPerScan + familySize/namesPerRead
	if f.generation == 0 {
		scanCost += p.state.Bytes / bytesPerRead
	}
	if p.lacksFilter(f, familySize) && rand.Int64N(scanCost) == 0 {
		p.loadFilter(f, familySize, func() {})
	}
}

// loadFilter makes the filter of a family anew if there is room, and then calls done.
func (p *Partition) loadFilter(f family, size int64, done func()) {
	s, filter := p.store, p.filters[f]
	if filter != nil && filter.scan != nil {
		filter.scan.waiting = append(filter.scan.waiting, done)
		return
	}
	capacity := s.memory.filterCapacity(size)
	blocks := capacity*filterBitsPerName/8/bloomBlockBytes + 1
	filter = p.reserveFilter(f, blocks*bloomBlockBytes+filterOverhead)
	if filter == nil {
		s.Later(done)
		return
	}
	s.counters.FilterLoads++
	filter.scan = &filterScan{waiting: []func(){done}}
	keys := f.span()
	p.mustBeWritten(keys.From)
	for _, run := range p.unwritten(keys) {
		for _, number := range run.rest {
			filter.scan.missed = append(filter.scan.missed, bloomHash(run.key(number)))
		}
	}
	s.slowLoaders.add(func() {
		names := make(bloomFilter, blocks)
		complete := s.scanNames(keys, func(key []byte) { names.add(bloomHash(key)) })
		if complete {
			s.post(func() { filter.finishScan(names, int(capacity-size)) })
		}
	})
}

// filterCapacity leaves more room to grow, and so saves scans, while filters take little memory.
func (m *memory) filterCapacity(size int64) int64 {
	roomy := 4*size + leastFilterRoom
	if m.filters.bytes+roomy*filterBitsPerName/8 < m.budget.filters()/3 {
		return roomy
	}
	return size + size/2 + leastFilterRoom
}

func (f *nameFilter) finishScan(names bloomFilter, room int) {
	scan := f.scan
	for _, hash := range scan.missed {
		names.add(hash)
	}
	f.names, f.room, f.scan = names, max(room-len(scan.missed), room/2), nil
	callAll(scan.waiting)
}

// reserveFilter returns a family's filter, charged with a new size, or nil if those in use leave no room.
func (p *Partition) reserveFilter(f family, bytes int64) *nameFilter {
	memory := &p.store.memory
	if p.changesMuch() || Area(f.area) != p.state.Area || f.generation > p.state.LastGeneration || !memory.freeMemoryForFilter(bytes) {
		return nil
	}
	filter := p.filters[f]
	if filter == nil {
		filter = &nameFilter{partition: p, family: f}
		filter.place = memory.filters.recent.PushFront(filter)
		if p.filters == nil {
			p.filters = map[family]*nameFilter{}
		}
		p.filters[f] = filter
	}
	if f.generation == 0 {
		p.keyFilter = filter
	}
	memory.filters.bytes += bytes - filter.bytes
	filter.bytes, filter.used = bytes, true
	memory.trimLater()
	return filter
}

// freeMemoryForFilter drops only filters that are not in use, or they would keep displacing each other.
func (m *memory) freeMemoryForFilter(bytes int64) (fits bool) {
	room := m.budget.filters() - bytes
	for passed := 0; room >= 0 && m.filters.bytes > room && passed < min(filtersExamined, m.filters.recent.Len()); {
		oldest := m.filters.recent.Back().Value.(*nameFilter)
		if oldest.used || oldest.scan != nil {
			oldest.used = false
			m.filters.recent.MoveToFront(oldest.place)
			passed++
		} else {
			oldest.partition.forgetFilter(oldest.family)
		}
	}
	return m.filters.bytes <= room
}

func (p *Partition) forgetFilter(f family) {
	filter := p.filters[f]
	if filter == nil {
		return
	}
	filters := &p.store.memory.filters
	filters.recent.Remove(filter.place)
	filters.bytes -= filter.bytes
	delete(p.filters, f)
	if p.keyFilter == filter {
		p.keyFilter = nil
	}
}
