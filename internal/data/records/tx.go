package records

import (
	"context"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/idtable"
)

// Tx is one reader's or writer's access to a partition. It sees its own writes, and nothing
// else does until Commit. The zero Tx is ready for Begin, and so is one that has ended.
//
// A Tx may stay open for any number of turns, even in the middle of a scan. Other partitions,
// eviction, loads, write-back and snapshots go on meanwhile, and what it has been handed stays valid.
type Tx struct {
	// State is the partition's own for a reader, and the draft for a writer.
	*State
	partition *Partition // nil unless the Tx is open
	began     era
	writable  bool
	coroutine *coroutine.Coroutine // nil unless the Tx may pause
	diskWaits uint32
	// publishing says that some of the changes may have left the Tx, while its state has not.
	publishing bool
	last       lastChange
	draft      State
	changes    changeSet // empty unless writable
	heldMemory heldMemory
	// undo takes back what was changed in place, in the trees and rank indexes.
	undo undoList
	// requestIDs is the table in the draft's Home, if that is not the partition's.
	requestIDs *idtable.Table
	// jobs write generations that began in this Tx, and that are on the disk and not in the change set.
	jobs []*Job
	feed ringFeed
}

// BeginRead opens the Tx for reading.
func (tx *Tx) BeginRead(p *Partition) {
	invariant.Check(!p.Busy() && tx.partition == nil, "a partition has one Tx open at most")
	if tx.changes.layer == nil {
		tx.changes.layer = newLayer()
	}
	tx.partition, tx.State, p.tx = p, &p.state, tx
	p.txCount++
	p.stripe.openTxs++
	tx.began = p.store.memory.cache.borrowers.enter()
}

// Begin opens the Tx for writing.
func (tx *Tx) Begin(p *Partition) {
	tx.BeginRead(p)
	tx.writable, tx.draft, tx.State = true, p.state, &tx.draft
}

// OwnState returns the Tx's state, which even a read may then change for itself.
func (tx *Tx) OwnState() *State {
	if tx.State != &tx.draft {
		tx.draft, tx.State = *tx.State, &tx.draft
	}
	return tx.State
}

// Writable reports whether the Tx is open for writing.
func (tx *Tx) Writable() bool { return tx.writable }

// A lastChange is a record that stays in its writer's memory until the commit, which spares it a copy.
type lastChange struct {
	key    []byte // nil if there is none
	record Record
}

// PutLast is Put for a writer's last change. The key and the record must stay intact until the Tx ends.
func (tx *Tx) PutLast(key []byte, r Record) {
	tx.mustBeWritable()
	tx.last = lastChange{key, r}
}

// MayGoOn reports whether a writer that has prepared for its commit could still change more, since that has needed nothing special.
func (tx *Tx) MayGoOn() bool {
	return tx.last.key == nil && len(tx.jobs) == 0 && tx.heldMemory == heldMemory{} && tx.Area == tx.partition.state.Area && !tx.HasLargeChanges()
}

// Commit ends the Tx. A writer's changes and state take effect together.
func (tx *Tx) Commit() {
	p, wrote, large := tx.partition, tx.writable, tx.changes.sorted != nil
	tx.coroutine = nil
	if wrote {
		tx.publish()
	}
	tx.partition, tx.writable = nil, false
	if wrote {
		p.noteChange()
	}
	if large {
		p.store.cut(p.stripe)
	}
	tx.leave(p)
}

// Open reports whether the Tx can still be abandoned. What follows that in a commit concerns all partitions.
func (tx *Tx) Open() bool { return tx.partition != nil }

func (tx *Tx) publish() {
	p := tx.partition
	tx.publishing = true
	tx.feedRings()
	if tx.Area != p.state.Area {
		p.forgetDerived()
		p.store.reclaimer.abandon(&p.state)
	}
	tx.leaveJobs()
	tx.publishTreeless()
	if tx.changes.sorted != nil {
		tx.publishWhole()
	}
	if len(tx.changes.changes) > 0 || len(tx.changes.cleared) > 0 {
		p.absorb(&tx.changes)
	}
	if key := tx.last.key; key != nil {
		p.commitPut(key, tx.last.record, recordUse{hashKey(key), cacheIt})
		tx.last = lastChange{}
	}
	if tx.Home != p.state.Home {
		p.requestIDs, tx.requestIDs = tx.requestIDs, nil
	}
	p.state, p.held = tx.draft, true
	tx.undo.reset()
	tx.publishing = false
}

// abandonPublished follows a panic that has left the partition half changed. The cache
// is emptied too, since other partitions must not meet what the panic left of it.
func (tx *Tx) abandonPublished() {
	p := tx.partition
	tx.publishing, tx.changes = false, changeSet{layer: newLayer()}
	tx.dropUndone()
	tx.undo.areas = nil // the layer may have records of them
	p.store.memory.cache.reset(p.store.budget.cache)
	p.Condemn()
}

// RollBack takes back all that a writer has changed, its state included. The Tx stays open.
func (tx *Tx) RollBack() {
	tx.mustBeWritable()
	if len(tx.jobs) > 0 {
		tx.undoJobs()
	}
	tx.undoInPlace()
	tx.undo.reset()
	tx.changes.discard()
	tx.feed.reset()
	tx.draft, tx.requestIDs, tx.last = tx.partition.state, nil, lastChange{}
}

// Abandon ends the Tx without effect. It cannot pause, so after many changes it evicts the partition's trees.
// If it follows a panic in the middle of Commit, it condemns the partition's copy.
func (tx *Tx) Abandon() {
	defer tx.partition.store.failOnPanic()
	tx.coroutine = nil
	if tx.publishing {
		tx.abandonPublished()
	}
	if len(tx.undo.scores)+len(tx.undo.tallies) >= undoneAtOnce {
		tx.dropUndone()
	}
	if tx.writable {
		tx.RollBack()
	}
	p := tx.partition
	tx.partition, tx.writable = nil, false
	tx.leave(p)
}

// leave frees the partition for the next Tx.
func (tx *Tx) leave(p *Partition) {
	p.tx, p.uncaching = nil, false
	if tx.heldMemory != (heldMemory{}) {
		p.store.release(&tx.heldMemory)
	}
	if p.afterTx != nil {
		p.resumeWaiting()
	}
	memory := &p.store.memory
	memory.cache.borrowers.leave(tx.began)
	p.stripe.openTxs--
	memory.payDebt()
	if invariant.Costly {
		memory.checkTotals()
	}
}

func (tx *Tx) mustBeWritable() { invariant.Check(tx.writable, "only a writable Tx changes records") }

// isNew reports whether a family began in this Tx. The change set then has all its records, unless a job wrote it.
func (tx *Tx) isNew(f family) bool {
	committed := &tx.partition.state
	return Area(f.area) != committed.Area || f.generation > committed.LastGeneration
}

// Get returns a record, and waits for the disk if it must. familySize is as for Partition.Peek,
// so it leaves out this Tx's changes.
func (tx *Tx) Get(key []byte, familySize int64) Record {
	tx.StepOver(len(key))
	hash := hashKey(key)
	if tx.writable {
		if number := tx.changes.find(key, hash); number >= 0 {
			return tx.changes.record(number)
		}
		if f := familyOf(key); tx.isNew(f) && jobFor(tx.jobs, f) == nil {
			return Absent
		}
	}
	r, known := tx.partition.peek(key, hash, familySize)
	if known {
		return r
	}
	tx.awaitJob(key)
	return tx.loadRecord(key, hash, familySize)
}

func (tx *Tx) put(key []byte, r Record, how caching) {
	tx.mustBeWritable()
	use := recordUse{hashKey(key), how}
	if IsLong(r.Value) {
		tx.takeMemoryForChange(len(key))
		tx.fillLong(tx.changes.put(key, Present(nil), use), r.Value)
		return
	}
	tx.takeMemoryForChange(len(key) + len(r.Value))
	tx.changes.put(key, r, use)
}

// Put changes a record, which its commit caches. The first records of a collection are left out of
// a full cache, where a bulk load would otherwise spend most of its effort replacing what is in use.
func (tx *Tx) Put(key []byte, r Record) {
	how := cacheIt
	if len(tx.jobs) == 0 && spaceOf(key) != spaceKeys && tx.isNew(familyOf(key)) && tx.partition.store.CacheIsFull() {
		how = notCached
	}
	tx.put(key, r, how)
}

// PutCold changes a record that is unlikely to be read soon.
func (tx *Tx) PutCold(key []byte, r Record) { tx.put(key, r, uncacheIt) }

// PutNew is PutCold for a record of a generation that began in this Tx.
func (tx *Tx) PutNew(key, value []byte) { tx.put(key, Present(value), notCached) }

// PutListed changes a record of a kind that only scans read.
func (tx *Tx) PutListed(key []byte, r Record) {
	tx.mustBeWritable()
	tx.takeMemoryForChange(len(key) + len(r.Value))
	tx.changes.append(key, r, recordUse{})
}

// Clear deletes a span within one generation, in constant time. None of its records may be
// read again before being written again.
func (tx *Tx) Clear(keys Span) {
	tx.mustBeWritable()
	tx.changes.cleared = append(tx.changes.cleared, keys)
}

// ReplaceArea deletes every record but the request IDs and the outbox, in constant time, by moving to an empty area.
func (tx *Tx) ReplaceArea() {
	tx.Clear(Span{tx.Area.whole().From, tx.Area.RequestIDs().From})
	if tx.Area != tx.Home {
		tx.changes.freed = append(tx.changes.freed, tx.Area)
	}
	tx.forgetOwnDerived()
	tx.Area = tx.partition.store.newArea()
	tx.undo.areas = append(tx.undo.areas, tx.Area)
	tx.KeyCount, tx.BigKeys, tx.Bytes, tx.NextExpiry = 0, 0, 0, 0
}

// ReplaceHome is ReplaceArea that also starts an empty request-ID table.
func (tx *Tx) ReplaceHome() {
	tx.ReplaceArea()
	tx.Clear(tx.Home.RequestIDs())
	tx.changes.freed = append(tx.changes.freed, tx.Home)
	tx.Home, tx.requestIDs = tx.Area, tx.partition.store.mustOpenRequestIDs(tx.Area)
}

// RequestIDs returns the request-ID table that the partition will have after this Tx. See Partition.RequestIDs.
func (tx *Tx) RequestIDs() *idtable.Table {
	if tx.requestIDs != nil {
		return tx.requestIDs
	}
	return tx.partition.RequestIDs()
}

// Copy writes a span of one collection's records again, under a generation that began in this Tx.
func (tx *Tx) Copy(keys Span, size Extent, to Generation) {
	kind := spaceOf(keys.From)
	copied := tx.Area.generationPrefix(nil, kind, to)
	tx.ScanCollection(keys, size, func(key, value []byte) bool {
		copied = append(copied[:generationBytes], key[generationBytes:]...)
		if kind == spaceScores {
			tx.takeMemoryForChange(len(copied) + len(value))
			tx.putScore(copied, Present(value), true)
		} else {
			tx.PutNew(copied, value)
		}
		return true
	})
}

// sortedOnCore is the most changes that a scan sorts itself.
const sortedOnCore = 2048

// ownChanges adds this Tx's changes to a span to some older ones.
func (tx *Tx) ownChanges(older runs, keys Span) runs {
	if len(tx.changes.changes) == 0 {
		return older
	}
	l := tx.changes.layer
	if l.unsorted(keys) >= sortedOnCore {
		span := keys.clone()
		tx.changes.lent = true
		tx.OffCore(func(context.Context) { l.within(span) })
	}
	tx.Step(len(l.changes) / bytesPerStep) // merging may move them all
	return older.with(l, keys)
}

// Scan visits the records of a span within one group, in order, until visit returns false.
// visit must not change the group.
func (tx *Tx) Scan(keys Span, visit func(key, value []byte) bool) {
	tx.awaitJob(keys.From)
	tx.scanUnder(tx.ownChanges(tx.partition.unwritten(keys), keys), keys, visit)
}

// scanUnder lays changes over the disk.
func (tx *Tx) scanUnder(changes runs, keys Span, visit func(key, value []byte) bool) {
	o := newOverlay(changes)
	counted := func(key, value []byte) bool {
		tx.StepOver(len(key) + len(value))
		return visit(key, value)
	}
	tx.scanInBatches(keys, func(key, value []byte) bool {
		tx.Step(1) // a change may hide the record
		return o.offer(key, value, counted)
	})
	o.finish(counted)
}

// Capture returns a span within one group as this Tx sees it now. It outlives the Tx.
func (tx *Tx) Capture(keys Span) *RangeSnapshot {
	tx.coroutine.LeaveTry() // the snapshot must be closed
	tx.awaitJob(keys.From)
	return tx.partition.store.capture(tx.ownChanges(tx.partition.unwrittenToCapture(keys), keys), keys, tx)
}
