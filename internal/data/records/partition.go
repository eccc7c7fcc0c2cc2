package records

import (
	"slices"

	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Partition is one partition's committed records and state. Its methods never show what an
// open Tx has changed, and the pointer stays valid across Install and Drop.
type Partition struct {
	store  *Store
	id     PartitionID
	stripe *stripe
	// inLayer and inFlush say whether the stripe's lists of those names have the partition.
	inLayer, inFlush bool
	// tx is the open Tx, if any. While there is one, nothing else changes the records or the state.
	tx      *Tx
	txCount uint64 // how many have begun
	// uncaching says that it is taking its changed records out of the cache, so none may be put in.
	uncaching bool
	// afterTx is work that waits for it to end.
	afterTx                   []func()
	countedBytes, countedKeys int64 // its part of the reclaimer's totals
	// jobs have not ended. One that outlives its Tx goes on even if the partition is replaced.
	jobs []*Job
	// lastStreamed is the size of the latest job's result, until Pebble is known to have its entry.
	lastStreamed int64
	contents
}

// contents is what Install and Drop replace.
type contents struct {
	catalogEntry
	held       bool
	durable    Position
	requestIDs *idtable.Table
	sortedSets map[Generation]*residentSet
	scanCaches map[Generation]*scanCache
	ranks      map[family]*rankIndex
	filters    map[family]*nameFilter
	keyFilter  *nameFilter // the one of those for the headers
}

// ID names the partition.
func (p *Partition) ID() PartitionID { return p.id }

// State returns the committed state, which the caller must not change.
func (p *Partition) State() *State { return &p.state }

// Applied is the position of the last entry applied.
func (p *Partition) Applied() Position { return p.state.Applied }

// Durable is an applied position that would survive a crash now. It is zero while
// an Install or a Drop is under way.
func (p *Partition) Durable() Position { return p.durable }

// Time is the partition time in Unix milliseconds.
func (p *Partition) Time() int64 { return p.state.Time() }

// Settings are those that the log last gave the partition.
func (p *Partition) Settings() clustermap.Settings { return p.state.Settings }

// KeyCount counts keys, including expired ones that are not yet swept.
func (p *Partition) KeyCount() int64 { return p.state.KeyCount }

// Bytes is about the size of the partition's names and values, before compression.
func (p *Partition) Bytes() int64 { return p.state.Bytes }

// NextExpiry is no later than the earliest expiry, or 0 if no key has one.
func (p *Partition) NextExpiry() int64 { return p.state.ToUnixTime(p.state.NextExpiry) }

// Busy reports whether a Tx is open. No other may begin then, and Install and Drop must wait.
func (p *Partition) Busy() bool { return p.tx != nil }

// WhenIdle runs work now if no Tx is open, or else in a later turn when none is.
func (p *Partition) WhenIdle(work func()) {
	if p.Busy() {
		p.afterTx = append(p.afterTx, work)
		return
	}
	work()
}

func (p *Partition) resumeWaiting() {
	for _, work := range take(&p.afterTx) {
		p.store.Later(func() { p.WhenIdle(work) })
	}
}

// Uncounted stands for the size of a family whose cached records may include dead ones, as a list's may.
const Uncounted = -1

// Peek returns a committed record if that takes no disk read. It takes the number of committed
// records in its family: the headers of its area, or the members of its generation.
func (p *Partition) Peek(key []byte, familySize int64) (r Record, known bool) {
	return p.peek(key, hashKey(key), familySize)
}

func (p *Partition) peek(key []byte, hash uint32, familySize int64) (r Record, known bool) {
	cache := &p.store.memory.cache
	r, known = cache.get(key, hash)
	if known {
		return r, true
	}
	if cache.found[familyOf(key)] == familySize || familySize != Uncounted && p.filterOf(key).rulesOut(key) {
		return Absent, true
	}
	if m := p.scanCacheOf(key); m != nil && m.complete {
		m.touch()
		return m.get(key), true
	}
	for _, l := range slices.Backward(p.stripe.layers) {
		if number := l.find(key, hash); number >= 0 {
			return p.remember(key, hash, l.record(number)), true
		}
	}
	return Absent, false
}

// noteRead takes in a committed record that has come from the disk.
func (p *Partition) noteRead(key []byte, hash uint32, r Record, familySize int64) Record {
	if !r.Found {
		p.noteWastedRead(key, familySize)
	}
	return p.remember(key, hash, r)
}

// remember caches a committed record, and returns it in memory that stays valid.
func (p *Partition) remember(key []byte, hash uint32, r Record) Record {
	switch {
	case len(r.Value) > longestCached && spaceOf(key) != spaceKeys:
		return r // a layer that holds it is never reused
	case p.uncaching:
		return Record{slices.Clone(r.Value), r.Found}
	}
	return p.store.memory.cache.put(key, hash, r, true)
}

// Condemn marks the data as wrong, and has the mark flushed. Only Install and Drop clear it.
func (p *Partition) Condemn() {
	p.condemned = true
	p.noteChange()
	p.store.Flush(func() {})
}

// Condemned reports whether Condemn was called on this copy, before or since the last start.
func (p *Partition) Condemned() bool { return p.condemned }

// Origin names the node whose data this is a copy of, perhaps through others, and whose errors it would
// share. It is zero if the partition was built here from the log, or has since been confirmed.
func (p *Partition) Origin() clustermap.NodeID { return p.origin }

// Confirm clears the origin.
func (p *Partition) Confirm() {
	if p.origin != 0 {
		p.origin = 0
		p.noteChange()
	}
}

// Drop deletes a partition at once, and calls done on the core when that is durable.
func (s *Store) Drop(id PartitionID, done func()) {
	s.Partition(id).replace(emptyState(s.newArea()), 0, false)
	s.Flush(done)
}

// replace leaves the old area's cached records to age out: see areaAllocator.
func (p *Partition) replace(next State, origin clustermap.NodeID, held bool) {
	invariant.Check(!p.Busy(), "a partition is replaced only while no Tx is open")
	p.forgetDerived()
	p.store.reclaimer.abandon(&p.state)
	l, old := p.openLayer(), &p.state
	if p.held {
		l.cleared = append(l.cleared, old.Home.whole())
	}
	l.freed = append(l.freed, old.Home)
	if old.Area != old.Home {
		l.cleared, l.freed = append(l.cleared, old.Area.whole()), append(l.freed, old.Area)
	}
	p.contents = contents{catalogEntry: catalogEntry{state: next, origin: origin, warm: warmList{unknown: held}}, held: held}
	p.noteChange()
}

// forgetDerived drops the trees, scan caches, filters and rank indexes of all committed records.
func (p *Partition) forgetDerived() {
	for g := range p.sortedSets {
		if g <= p.state.LastGeneration {
			p.forgetSortedSet(g)
		}
	}
	for _, m := range p.scanCaches {
		m.drop()
	}
	for f := range p.filters {
		p.forgetFilter(f)
	}
	for f := range p.ranks {
		if Area(f.area) == p.state.Area {
			p.forgetRanks(f)
		}
	}
}
