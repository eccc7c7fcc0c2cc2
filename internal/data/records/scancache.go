package records

import (
	"bytes"
	"container/list"
	"sync/atomic"
)

// A scan of Pebble costs microseconds to start, and steps over every deleted record that no compaction
// has removed yet. So a collection that is scanned again and again gets a scan cache: all its committed
// records in memory, in order. Like the disk, it may keep records of a span that has been cleared.
//
// Scans earn a scan cache by what they have cost, and it is filled in steps. So a collection that
// is walked once gets none, and building one neither holds the core long nor costs more than was spent already.
// A small hash or set is the exception: see gather.go.

const (
	// scanStartSteps is the cost of starting a scan, in records passed.
	scanStartSteps = 64
	// A step of filling a scan cache reads this much at most.
	scanCacheStepRecords = 8192
	scanCacheStepBytes   = readAheadBytes
	largestScanCache     = 32 * mebibyte
	// scanCacheOverhead is the memory of an empty scan cache.
	scanCacheOverhead = 256
)

type scanCacheSet struct {
	recent list.List // of *scanCache, most recently read first
	bytes  int64     // the sum over recent, with their overhead
	// viewedBytes is what open readers would keep if their scan caches changed.
	viewedBytes atomic.Int64
}

type scanCache struct {
	blocks
	partition  *Partition
	generation Generation
	// Until it is complete, it has the records before next and is not read.
	complete  bool
	next      []byte
	credit    int           // how many records it may be filled with
	place     *list.Element // in scanCacheSet.recent
	gathering *gathering    // while a loader reads it
	lap       uint64        // the cache's, when it was last read
}

// scanCacheMemory is for all scan caches together. One may take half.
func (m *memory) scanCacheMemory() int64 { return max(m.limit-m.sortedSets.bytes, 0) / 4 }

func (m *memory) fitsScanCache(size int64) bool {
	return size <= min(m.scanCacheMemory()/2, largestScanCache)
}

// trimScanCaches drops those that don't fit, and those not read for as long as an unused record stays cached.
func (m *memory) trimScanCaches() {
	for m.scanCaches.recent.Len() > 0 {
		oldest := m.scanCaches.recent.Back().Value.(*scanCache)
		if m.scanCaches.bytes <= m.scanCacheMemory() && oldest.lap+1 >= m.cache.laps {
			return
		}
		oldest.drop()
	}
}

// scanCacheOf returns the scan cache, complete or not, of the generation that a record's key lies in.
func (p *Partition) scanCacheOf(key []byte) *scanCache {
	if len(p.scanCaches) == 0 || spaceOf(key) != spaceMembers {
		return nil
	}
	return p.scanCaches[familyOf(key).generation]
}

// scanCacheForScan takes a step of filling if one has been earned, and returns the scan cache if it is complete.
func (tx *Tx) scanCacheForScan(keys Span) *scanCache {
	m := tx.partition.scanCacheOf(keys.From)
	if m == nil {
		return nil
	}
	m.touch()
	if !m.complete && m.credit > 0 && m.gathering == nil {
		tx.fill(m)
	}
	if !m.complete {
		return nil
	}
	return m
}

// touch counts as a use.
func (m *scanCache) touch() {
	memory := &m.partition.store.memory
	m.lap = memory.cache.laps
	memory.scanCaches.recent.MoveToFront(m.place)
}

// follow takes in a committed change to a record.
func (m *scanCache) follow(key []byte, r Record) {
	if m.gathering != nil {
		m.gathering.changes.add(key, r)
	} else if m.complete || bytes.Compare(key, m.next) < 0 {
		before := m.bytes
		m.put(key, r)
		m.account(before)
	}
}

func (m *scanCache) account(before int64) {
	memory := &m.partition.store.memory
	memory.scanCaches.bytes += m.bytes - before
	if !memory.fitsScanCache(m.bytes) {
		m.drop()
	}
}

func (m *scanCache) drop() {
	scanCaches := &m.partition.store.memory.scanCaches
	scanCaches.recent.Remove(m.place)
	scanCaches.bytes -= m.bytes + scanCacheOverhead
	delete(m.partition.scanCaches, m.generation)
}

// earnScanCache records that a scan of a collection has passed some records on the disk.
func (tx *Tx) earnScanCache(keys Span, size Extent, passed int) {
	p, memory := tx.partition, &tx.partition.store.memory
	m := p.scanCacheOf(keys.From)
	if m == nil {
		f := familyOf(keys.From)
		if size.Count <= 1 || spaceOf(keys.From) != spaceMembers || tx.isNew(f) || !memory.fitsScanCache(scanCacheBytes(size)) {
			return
		}
		m = p.addScanCache(f.generation)
		m.credit = -size.Count - scanStartSteps
	}
	m.credit += scanStartSteps + passed
}

// scanCacheBytes leaves a scan cache room to grow, since its blocks are about two thirds full.
func scanCacheBytes(size Extent) int64 {
	return 2 * (size.Bytes + int64(size.Count)*(generationBytes+8))
}

// addScanCache starts an empty scan cache of a generation that has none.
func (p *Partition) addScanCache(g Generation) *scanCache {
	memory := &p.store.memory
	if p.scanCaches == nil {
		p.scanCaches = map[Generation]*scanCache{}
	}
	m := &scanCache{partition: p, generation: g, lap: memory.cache.laps}
	p.scanCaches[g], m.place = m, memory.scanCaches.recent.PushFront(m)
	memory.scanCaches.bytes += scanCacheOverhead
	return m
}

// fill adds the next committed records to a scan cache, unless that is dropped while the Tx is paused.
func (tx *Tx) fill(m *scanCache) {
	tx.coroutine.LeaveTry() // a try that ended in the scan would have spent the credit for nothing
	p := m.partition
	tx.awaitJob(p.state.Area.Members(m.generation).From)
	rest, start, left := p.state.Area.Members(m.generation), m.bytes, min(m.credit, scanCacheStepRecords)
	if m.next != nil {
		rest.From = bytes.Clone(m.next)
	}
	m.credit -= left
	complete := true
	tx.scanUnder(p.unwritten(rest), rest, func(key, value []byte) bool {
		if len(value) > longestCached && m.held() {
			m.drop()
		}
		left--
		complete = left >= 0 && m.bytes-start <= scanCacheStepBytes && m.held()
		if !complete {
			return false
		}
		before := m.bytes
		m.add(key, value)
		m.next = append(append(m.next[:0], key...), 0)
		m.account(before)
		return true
	})
	m.complete = complete
}

func (m *scanCache) held() bool { return m.partition.scanCaches[m.generation] == m }
