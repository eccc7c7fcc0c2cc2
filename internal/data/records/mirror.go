package records

import (
	"bytes"
	"container/list"
	"sync/atomic"
)

// A scan of Pebble costs microseconds to start, and steps over every deleted record that no compaction
// has removed yet. So a collection that is scanned again and again gets a mirror: all its committed
// records in memory, in order. Like the disk, it may keep records of a span that has been cleared.
//
// Scans earn a mirror by what they have cost, and it is filled in steps. So a collection that
// is walked once gets none, and building one neither holds the core long nor costs more than was spent already.
// A small hash or set is the exception: see gather.go.

const (
	// scanStartSteps is the cost of starting a scan, in records passed.
	scanStartSteps = 64
	// A step of filling a mirror reads this much at most.
	mirrorStepRecords = 8192
	mirrorStepBytes   = readAheadBytes
	largestMirror     = 32 * mebibyte
	// mirrorOverhead is the memory of an empty mirror.
	mirrorOverhead = 256
)

type mirrorCache struct {
	recent list.List // of *mirror, most recently read first
	bytes  int64     // the sum over recent, with their overhead
	// viewedBytes is what open readers would keep if their mirrors changed.
	viewedBytes atomic.Int64
}

type mirror struct {
	blocks
	partition  *Partition
	generation Generation
	// Until it is complete, it has the records before next and is not read.
	complete  bool
	next      []byte
	credit    int           // how many records it may be filled with
	place     *list.Element // in mirrorCache.recent
	gathering *gathering    // while a loader reads it
	lap       uint64        // the cache's, when it was last read
}

// mirrorRoom is for all mirrors together. One may take half.
func (m *memory) mirrorRoom() int64 { return max(m.limit-m.sortedSets.bytes, 0) / 4 }

func (m *memory) fitsMirror(size int64) bool { return size <= min(m.mirrorRoom()/2, largestMirror) }

// trimMirrors drops those that don't fit, and those not read for as long as an unused record stays cached.
func (m *memory) trimMirrors() {
	for m.mirrors.recent.Len() > 0 {
		oldest := m.mirrors.recent.Back().Value.(*mirror)
		if m.mirrors.bytes <= m.mirrorRoom() && oldest.lap+1 >= m.cache.laps {
			return
		}
		oldest.drop()
	}
}

// mirrorOf returns the mirror, complete or not, of the generation that a record's key lies in.
func (p *Partition) mirrorOf(key []byte) *mirror {
	if len(p.mirrors) == 0 || spaceOf(key) != spaceMembers {
		return nil
	}
	return p.mirrors[familyOf(key).generation]
}

// mirrorForScan takes a step of filling if one has been earned, and returns the mirror if it is complete.
func (tx *Tx) mirrorForScan(keys Span) *mirror {
	m := tx.partition.mirrorOf(keys.From)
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
func (m *mirror) touch() {
	memory := &m.partition.store.memory
	m.lap = memory.cache.laps
	memory.mirrors.recent.MoveToFront(m.place)
}

// follow takes in a committed change to a record.
func (m *mirror) follow(key []byte, r Record) {
	if m.gathering != nil {
		m.gathering.changes.add(key, r)
	} else if m.complete || bytes.Compare(key, m.next) < 0 {
		before := m.bytes
		m.put(key, r)
		m.account(before)
	}
}

func (m *mirror) account(before int64) {
	memory := &m.partition.store.memory
	memory.mirrors.bytes += m.bytes - before
	if !memory.fitsMirror(m.bytes) {
		m.drop()
	}
}

func (m *mirror) drop() {
	mirrors := &m.partition.store.memory.mirrors
	mirrors.recent.Remove(m.place)
	mirrors.bytes -= m.bytes + mirrorOverhead
	delete(m.partition.mirrors, m.generation)
}

// earnMirror records that a scan of a collection has passed some records on the disk.
func (tx *Tx) earnMirror(keys Span, size Extent, passed int) {
	p, memory := tx.partition, &tx.partition.store.memory
	m := p.mirrorOf(keys.From)
	if m == nil {
		f := familyOf(keys.From)
		if size.Count <= 1 || spaceOf(keys.From) != spaceMembers || tx.isNew(f) || !memory.fitsMirror(mirrorBytes(size)) {
			return
		}
		m = p.addMirror(f.generation)
		m.credit = -size.Count - scanStartSteps
	}
	m.credit += scanStartSteps + passed
}

// mirrorBytes leaves a mirror room to grow, since its blocks are about two thirds full.
func mirrorBytes(size Extent) int64 { return 2 * (size.Bytes + int64(size.Count)*(generationBytes+8)) }

// addMirror starts an empty mirror of a generation that has none.
func (p *Partition) addMirror(g Generation) *mirror {
	memory := &p.store.memory
	if p.mirrors == nil {
		p.mirrors = map[Generation]*mirror{}
	}
	m := &mirror{partition: p, generation: g, lap: memory.cache.laps}
	p.mirrors[g], m.place = m, memory.mirrors.recent.PushFront(m)
	memory.mirrors.bytes += mirrorOverhead
	return m
}

// fill adds the next committed records to a mirror, unless that is dropped while the Tx is paused.
func (tx *Tx) fill(m *mirror) {
	tx.coroutine.LeaveTry() // a try that ended in the scan would have spent the credit for nothing
	p := m.partition
	tx.awaitJob(p.state.Area.Members(m.generation).From)
	rest, start, left := p.state.Area.Members(m.generation), m.bytes, min(m.credit, mirrorStepRecords)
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
		complete = left >= 0 && m.bytes-start <= mirrorStepBytes && m.held()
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

func (m *mirror) held() bool { return m.partition.mirrors[m.generation] == m }
