package records

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
)

// This file reads from the disk, off the core, what a Tx is about to need.

const (
	// readAheadBytes is how much of a collection is read ahead of a walk over it.
	readAheadBytes = mebibyte
	// mostReaders is how many of the loaders share one command's records.
	mostReaders = loaderCount / 4
	// neighbourBytes of adjacent records probably come with one read.
	neighbourBytes = diskBlockBytes / 2
)

// Priority orders loads.
type Priority uint8

const (
	// Usual is for a request.
	Usual Priority = iota
	// Urgent is for a committed entry. It goes first, so that a flood of requests waits outside the log, where it can be refused.
	Urgent
	// Slow is for upkeep, and leaves the loaders to the others.
	Slow
)

// Needs gathers what is not in memory of one key: some records, or one structure that is derived from records.
type Needs struct {
	Priority Priority
	// Bytes is for the caller to note about how much memory it has asked about.
	Bytes      int64
	records    [][]byte
	familySize int64 // of the records
	perRead    int   // how many of the records lie together, if more than one
	// walk is read only to bring its blocks into Pebble's cache. A cached absent
	// record at a key just beside its start, which is never a real one, remembers that.
	walk      Span
	sortedSet Generation
	ranks     Span
	filter    Span
	scanCache Generation
	size      Extent // of the tree, or of the family to be indexed or filtered
	job       *Job   // must end before anything else is asked for
}

// None reports whether everything asked for is in memory.
func (n *Needs) None() bool {
	return len(n.records) == 0 && n.sortedSet == 0 && n.scanCache == 0 && n.ranks.From == nil && n.filter.From == nil && n.job == nil
}

func (n *Needs) onlyRecords() bool {
	rest := Needs{sortedSet: n.sortedSet, scanCache: n.scanCache, ranks: n.ranks, filter: n.filter, job: n.job}
	return rest.None() && n.walk.From == nil
}

// MostJoined bounds the records of joined Needs, and so the time that a Fetch of them takes to start.
const MostJoined = 256

// CanJoin reports whether one Fetch can bring both.
func (n *Needs) CanJoin(other *Needs) bool {
	return len(n.records)+len(other.records) <= MostJoined && n.onlyRecords() && other.onlyRecords() && n.familySize == other.familySize && n.perRead == other.perRead
}

// Join asks for another's records too.
func (n *Needs) Join(other *Needs) { n.records = append(n.records, other.records...) }

// MostLoadedBytes is about the most that is loaded for one call at a time, ahead of its use.
func (s *Store) MostLoadedBytes() int64 { return min(s.budget.leastRecords()/2, 2*mebibyte) }

// Written reports whether no job is writing a generation, and asks for that job's end if one is.
func (n *Needs) Written(p *Partition, g Generation) bool {
	n.job = p.jobOf(g)
	return n.job == nil
}

// jobAhead returns a job that has yet to write some of what is asked for, or nil.
func (n *Needs) jobAhead(p *Partition) *Job {
	if broken.Rule("a fetch does not wait for the job that writes its records") {
		return n.job
	}
	if n.job != nil || !p.HasJobs() {
		return n.job
	}
	for _, key := range append([][]byte{n.ranks.From, n.filter.From}, n.records...) {
		if j := p.jobAt(key); j != nil {
			return j
		}
	}
	return cmp.Or(p.jobOf(n.sortedSet), p.jobOf(n.scanCache))
}

// Record asks for one record. familySize is as for Partition.Peek.
func (n *Needs) Record(p *Partition, key []byte, familySize int64) (known bool) {
	_, known = p.Peek(key, familySize)
	if !known {
		n.records, n.familySize = append(n.records, slices.Clone(key)), familySize
	}
	return known
}

// Adjacent says that the records lie side by side in a collection of some size.
func (n *Needs) Adjacent(size Extent) {
	n.perRead = int(neighbourBytes * int64(size.Count) / (size.Bytes + 1))
}

// Walk asks for the start of a span.
func (n *Needs) Walk(p *Partition, keys Span) {
	known := n.Record(p, keys.After(keys.From).From, Uncounted)
	if !known {
		n.walk = keys
	}
}

// Members asks for the start of a hash or a set, or for all of a small one.
func (n *Needs) Members(p *Partition, g Generation, size Extent) {
	m := p.scanCaches[g]
	switch {
	case m != nil && m.complete:
	case p.store.memory.canGather(size):
		n.scanCache = g
	default:
		n.Walk(p, p.state.Area.Members(g))
	}
}

// Filter asks for what spares reads while many names are added to a family of count records.
func (n *Needs) Filter(p *Partition, whole Span, count int) {
	if p.lacksFilter(familyOf(whole.From), int64(count)) {
		n.filter, n.size = whole, Extent{Count: count}
	}
}

// SortedSet asks for a tree, which takes size.Bytes of memory.
func (n *Needs) SortedSet(p *Partition, g Generation, size Extent) {
	if p.ResidentSortedSet(g) == nil {
		n.sortedSet, n.size = g, size
	}
}

// BigSortedSet reports whether a tree is missing that takes a turn of its own to build.
func (n *Needs) BigSortedSet() bool { return n.sortedSet != 0 && buildBytes(n.size) > quickSetBytes }

// Ranks asks for what Tx.VisitRanks needs for a family of count records.
func (n *Needs) Ranks(p *Partition, whole Span, count int) {
	if x := p.suitableRanks(familyOf(whole.From), count); count > UnindexedRecords && (x == nil || !x.complete) {
		n.ranks, n.size = whole, Extent{Count: count}
	}
}

// A fetch is a record being read off the core. No layer had it when the read
// began, so the result is current unless a change to the record is committed meanwhile.
type fetch struct {
	waiting   []func()
	overtaken bool
}

// Fetch brings what is missing into memory, then calls done on the core, never before it has returned.
// If a job has yet to write any of it, Fetch only waits for that job, and the caller must ask again.
func (p *Partition) Fetch(missing Needs, done func()) {
	switch job := missing.jobAhead(p); {
	case missing.None():
		p.store.Later(done)
	case job != nil:
		job.whenEnded(done)
	case missing.sortedSet != 0:
		p.loadSortedSet(missing.sortedSet, missing.size, missing.Priority, done)
	case missing.ranks.From != nil:
		p.loadRanks(missing.ranks, missing.size.Count, done)
	case missing.filter.From != nil:
		p.loadFilter(familyOf(missing.filter.From), int64(missing.size.Count), done)
	case missing.scanCache != 0:
		p.gather(missing.scanCache, done)
	default:
		p.fetchRecords(missing, done)
	}
}

// HasIdleLoaders reports whether more loads, usual or urgent, that nobody waits for yet would hold up the others little.
func (s *Store) HasIdleLoaders(priority Priority) bool {
	const loadsPerLoader = 3
	return s.loaders.ahead(priority) < loadsPerLoader*loaderCount && len(s.memory.sortedSets.queued[priority]) == 0
}

// fetchRecords reads no record that is already on its way. Callers ask again whenever any
// load of their partition ends, so each extra read would bring on more.
func (p *Partition) fetchRecords(missing Needs, done func()) {
	s, left := p.store, len(missing.records)
	arrived := func() {
		left--
		if left == 0 {
			done()
		}
	}
	unasked := slices.DeleteFunc(missing.records, func(key []byte) bool {
		f, underWay := s.fetches[string(key)]
		if !underWay {
			f = &fetch{}
			s.fetches[string(key)] = f
		}
		f.waiting = append(f.waiting, arrived)
		return underWay
	})
	share := max((len(unasked)+mostReaders-1)/mostReaders, missing.perRead, 1)
	if missing.walk.From != nil {
		share = max(share, len(unasked)) // so that it is walked once
	}
	for keys := range slices.Chunk(unasked, share) {
		s.addLoad(missing.Priority, func() {
			records := s.readMissing(keys, missing.walk)
			s.post(func() { p.admit(keys, records, missing.familySize) })
		})
	}
}

func (d *disk) readMissing(keys [][]byte, walk Span) []Record {
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = d.ReadDisk(key)
	}
	if walk.From != nil {
		d.touchBlocks(walk)
	}
	return records
}

// touchBlocks brings the start of a span into Pebble's cache. It runs off the core.
func (d *disk) touchBlocks(keys Span) {
	read := 0
	d.ScanDisk(keys, func(key, value []byte) bool {
		read += len(key) + len(value)
		return read < readAheadBytes
	})
}

func (p *Partition) admit(keys [][]byte, records []Record, familySize int64) {
	s := p.store
	for i, key := range keys {
		if !records[i].Found {
			p.noteWastedRead(key, familySize)
		}
		f := s.fetches[string(key)]
		if !f.overtaken {
			p.remember(key, hashKey(key), records[i])
		}
		delete(s.fetches, string(key))
		callAll(f.waiting)
	}
	s.memory.trimLater()
}
