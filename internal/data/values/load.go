package values

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/records"
)

// HintedMembers is the most members of one collection that are loaded ahead.
const HintedMembers = 1024

// leastRecordBytes is what a record counts for among those that are loaded together, which bounds their number too.
const leastRecordBytes = 2 * kibibyte

// Hint says which parts of a large collection a command will touch.
type Hint struct {
	Members    [][]byte // hash fields or set members
	Runs       []Run    // elements of a list, or bytes of a string
	Pushes     bool     // the runs are ends that will be pushed to, and not read
	Trims      bool     // the runs are what a trim of a list will keep
	Whole      bool     // a walk over the value from its start
	Ranks      bool     // fields or members will be found by rank
	Additions  bool     // many fields or members will be added, which are not named
	FewScores  bool     // a few scores will be set, which can do without a sorted set's order
	HeaderOnly bool     // the contents are not needed, so a sorted set stays on disk
	Priority   records.Priority
	// Sharers is how many other keys are being loaded for the same call. Each gets its share of the memory for that.
	Sharers int
}

// A Run is the indexes from First through Last. Negative ones count from the tail.
type Run struct{ First, Last int }

func (r Run) within(count int) (start, stop int) {
	resolve := func(index int) int {
		if index < 0 {
			return index + count
		}
		return min(index, count)
	}
	return max(resolve(r.First), 0), min(resolve(r.Last)+1, count)
}

func (h Hint) clone() Hint {
	members := make([][]byte, min(len(h.Members), HintedMembers))
	for i := range members {
		members[i] = slices.Clone(h.Members[i])
	}
	h.Members, h.Runs = members, slices.Clone(h.Runs)
	return h
}

// Resident reports whether the key and the hinted parts are in memory.
func (p *Partition) Resident(key []byte, hint Hint) bool {
	var missing records.Needs
	p.findNeeds(&missing, key, &hint)
	return missing.None()
}

// WhollyResident reports whether a key is known to be Resident whatever the hint. It is quicker than that.
func (p *Partition) WhollyResident(key []byte) bool {
	l, known := p.peekKey(key)
	return known && (!l.spread() || l.kind == TypeSortedSet && p.ResidentSortedSet(l.generation) != nil && !p.IsBeingWritten(l.generation))
}

// NeedsOf returns what is not in memory of the key and the hinted parts, as far as that can be told yet.
func (p *Partition) NeedsOf(key []byte, hint Hint) (missing records.Needs) {
	p.findNeeds(&missing, key, &hint)
	return missing
}

// Load reads the key and the hinted parts off the core, then calls done on the
// core, never before it has returned. A Tx is right without it, only slower.
// If it must wait for the header, it leaves out a big sorted set, which the caller may not want to make room for.
func (p *Partition) Load(key []byte, hint Hint, done func()) {
	missing := records.Needs{Priority: hint.Priority}
	complete := p.findNeeds(&missing, key, &hint)
	p.store.counters.Loads++
	if complete {
		p.Fetch(missing, done)
		return
	}
	// Only the header, of a value that is not being copied into, can say what else is needed.
	name, later := slices.Clone(key), hint.clone()
	p.Fetch(missing, func() {
		rest := records.Needs{Priority: later.Priority}
		p.findNeeds(&rest, name, &later)
		if rest.None() || rest.BigSortedSet() {
			done()
		} else {
			p.Fetch(rest, done)
		}
	})
}

// IsArchiveOver reports whether a key in memory is a sorted set that has not been written lately, and takes over some bytes to load.
func (p *Partition) IsArchiveOver(key []byte, bytes int64) bool {
	l, known := p.peekKey(key)
	return known && l.kind == TypeSortedSet && l.spread() && p.IsIdleTreeOver(l.generation, bytes)
}

// KeyRanksNeeds returns what must be fetched for Tx.KeyAt not to scan the partition.
func (p *Partition) KeyRanksNeeds() (missing records.Needs) {
	if !p.SearchesForLiveKey() {
		missing.Ranks(p.Partition, p.State().Area.Headers(), int(p.KeyCount()))
	}
	return missing
}

// NewKeysNeeds returns what must be fetched for a Tx to create many keys without reading the disk.
func (p *Partition) NewKeysNeeds() (missing records.Needs) {
	missing.Filter(p.Partition, p.State().Area.Headers(), int(p.KeyCount()))
	return missing
}

// keep holds on to a key that was built in keyBuffer, so that the buffer can grow.
func (s *Store) keep(key []byte) []byte {
	s.keyBuffer = key
	return key
}

// findNeeds adds what a command would have to read from the disk, as far as that can be told yet.
func (p *Partition) findNeeds(missing *records.Needs, name []byte, hint *Hint) (complete bool) {
	l, known := p.peekKey(name)
	if !known {
		missing.Record(p.Partition, l.recordKey, p.KeyCount())
		missing.Bytes += packedCost / 2
		return false
	}
	if !l.spread() || hint.HeaderOnly || l.expiredAt(p.State().OwnTime) {
		return true
	}
	if !p.isWritten(missing, &l.header) {
		return false
	}
	// What is passed through a function value escapes, so these copies spare the callers an allocation.
	s := p.store
	s.needs, s.hint = *missing, *hint
	types[l.kind].findNeeds(p, &s.needs, &l.header, &s.hint)
	*missing, s.needs, s.hint = s.needs, records.Needs{}, Hint{}
	return true
}

// isWritten reports whether no job is writing any generation of a spread value, and asks for that job's end if one is.
func (p *Partition) isWritten(missing *records.Needs, h *header) bool {
	return missing.Written(p.Partition, h.generation) &&
		(h.fields == nil || broken.Rule("a fetch does not wait for the job that writes its records") || missing.Written(p.Partition, h.fields.byName) && missing.Written(p.Partition, h.fields.byTime))
}

func (p *Partition) findSortedSet(missing *records.Needs, h *header, hint *Hint) {
	if hint.FewScores && p.KeepsScoresOnDisk(h.generation, h.treeExtent()) {
		return
	}
	missing.SortedSet(p.Partition, h.generation, h.treeExtent())
	missing.Bytes += h.sortedSetMemory()
}

func (p *Partition) findSlots(missing *records.Needs, h *header, hint *Hint) {
	if hint.Pushes && !h.bundled() {
		return
	}
	missing.Adjacent(h.extent())
	if hint.Whole {
		p.findElements(missing, h, Run{0, -1}, hint)
	}
	for _, run := range hint.Runs {
		if hint.Trims {
			p.findTrimmed(missing, h, run, hint)
		} else {
			p.findElements(missing, h, run, hint)
		}
	}
}

// affordable returns how many of count records of some size fit in a key's share of one load, and counts them.
func (p *Partition) affordable(missing *records.Needs, count int, size int64, hint *Hint) int {
	size = max(size, leastRecordBytes)
	left := max(p.store.MostLoadedBytes()/int64(1+hint.Sharers), leastRecordBytes) - missing.Bytes
	if int64(count)*size > left {
		count = int(max(left, 0) / size)
	}
	missing.Bytes += int64(count) * size
	return count
}

func (h *header) elementSize() int64 { return h.size / int64(h.count) }

func (p *Partition) findMembers(missing *records.Needs, h *header, hint *Hint) {
	s, area := p.store, p.State().Area
	count := p.affordable(missing, min(len(hint.Members), HintedMembers), h.elementSize(), hint)
	for _, member := range hint.Members[:count] {
		missing.Record(p.Partition, s.keep(area.MemberKey(s.keyBuffer[:0], h.generation, member)), int64(h.storedCount()))
		p.findExpiry(missing, h, member)
	}
	if hint.Whole || hint.Ranks && h.storedCount() <= records.UnindexedRecords {
		p.findWalk(missing, h, hint)
	}
	if hint.Additions {
		missing.Filter(p.Partition, h.memberSpan(area), h.storedCount())
	}
	if hint.Ranks {
		missing.Ranks(p.Partition, h.memberSpan(area), h.storedCount())
	}
}

// findExpiry adds a field's expiry, unless the field is known to be absent.
func (p *Partition) findExpiry(missing *records.Needs, h *header, field []byte) {
	if h.fields == nil {
		return
	}
	s, area := p.store, p.State().Area
	if r, known := p.Peek(s.keep(area.MemberKey(s.keyBuffer[:0], h.generation, field)), int64(h.storedCount())); r.Found || !known {
		missing.Record(p.Partition, s.keep(area.MemberKey(s.keyBuffer[:0], h.fields.byName, field)), records.Uncounted)
	}
}

func (p *Partition) findWalk(missing *records.Needs, h *header, hint *Hint) {
	const usualWalkBytes = 256 * kibibyte
	if p.affordable(missing, 1, max(min(h.size, usualWalkBytes), h.elementSize()), hint) > 0 {
		missing.Members(p.Partition, h.generation, h.extent())
	}
}

func (p *Partition) findElements(missing *records.Needs, h *header, run Run, hint *Hint) {
	s, area := p.store, p.State().Area
	start, stop := run.within(h.count)
	count := p.affordable(missing, min(max(stop-start, 0), cachedRun), h.elementSize(), hint)
	if stop-start > cachedRun && count > 0 {
		missing.Walk(p.Partition, h.elementSpan(area, start, stop))
		return
	}
	stop = start + count
	if !h.bundled() {
		p.previewElements(h, start, stop)
	}
	nextBundle := h.bundleStart(h.head)
	for index := start; index < stop; index++ {
		place := h.placeOf(index)
		if h.hasEntry(place) && place.slot >= nextBundle {
			missing.Record(p.Partition, s.keep(h.bundleKey(s.keyBuffer[:0], area, place.slot)), records.Uncounted)
			nextBundle = h.bundleStart(place.slot) + h.bundleSlots()
		}
		if h.mayHaveRecord(place) {
			missing.Record(p.Partition, s.keep(h.placeKey(s.keyBuffer[:0], area, place)), records.Uncounted)
		}
	}
}

func (p *Partition) findChunks(missing *records.Needs, h *header, hint *Hint) {
	s, area, runs := p.store, p.State().Area, hint.Runs
	if hint.Whole {
		runs = []Run{{0, -1}}
	}
	for _, run := range runs {
		start, stop := run.within(int(h.size))
		first := start / h.chunkSize()
		count := max((stop+h.chunkSize()-1)/h.chunkSize()-first, 0)
		count = p.affordable(missing, count, int64(h.chunkSize()), hint)
		for index := first; index < first+count; index++ {
			missing.Record(p.Partition, s.keep(area.ElementKey(s.keyBuffer[:0], h.generation, int64(index))), records.Uncounted)
		}
	}
}
