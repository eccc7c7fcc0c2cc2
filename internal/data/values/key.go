package values

import (
	"fmt"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// Key is a handle on one key, valid until its Tx ends. An expired key is absent,
// and a collection that becomes empty is deleted at once, with its expiry.
//
// Hash, Set, List and SortedSet treat an absent key as empty and create it on the
// first addition. They panic on a key of another type, so check Type first.
// Frozen is only recorded here; the commands enforce it.
type Key struct {
	tx        *Tx
	records   *records.Tx // that of tx
	recordKey []byte
	header
	// stored is the header in the key's record as the Tx sees that, even if it has expired.
	stored header
	// lapsed says that stored has expired and is spread, so the next save clears its records.
	lapsed bool
	// committedCount is how many members the generation has outside the change set, unless that has them all.
	committedCount int64
	// packed is a string or a small collection. It is in the cache's memory until
	// it is first changed, and in buffer from then on.
	packed  []byte
	buffer  []byte
	owned   bool
	changed bool
	reaped  bool // see Reap
	effects Effects
	// lastValue is nil unless ExpireAtOnce has kept one.
	lastValue []byte
	// unrecorded says that all of its last change has been saved but its record, which a joint Tx writes as it ends.
	unrecorded bool
	keyCharges
	// sorted is a sorted set that has been opened. A small one works in the memory of packed, and supersedes it.
	sorted *zset.SortedSet
}

// keyCharges is the part of a handle that belongs to one call.
type keyCharges struct {
	used bool
	// opened says that the call has been charged for a sorted set, and wasFull that this took no more members then.
	opened, wasFull bool
	nameCharged     bool
	nameRewritten   bool
	rewrites        keyRewrites
	measured        bool // see mendedSize
	// newVersion is the Version that the call gives the key, from clustermap.Level5.
	newVersion uint64
}

// open reads the committed record: a Tx changes a key only through its one handle.
func (k *Key) open(tx *Tx, name []byte) {
	k.tx, k.records = tx, &tx.records
	if k.records.Area != tx.partition.State().Area { // the Tx has deleted every key
		k.recordKey = k.records.Area.HeaderKey(k.recordKey[:0], name)
		return
	}
	l := tx.getKey(name)
	k.recordKey, k.stored = append(k.recordKey[:0], l.recordKey...), l.header
	if l.expiredAt(tx.records.OwnTime) {
		k.lapsed = l.spread()
	} else {
		k.header, k.packed, k.committedCount = l.header, l.packed, int64(l.storedCount())
	}
	if k.isUnsettledAt(tx.records.OwnTime) {
		k.settle()
	}
}

func (k *Key) store() *Store { return k.tx.partition.store }

func (k *Key) release() { *k = Key{recordKey: reusable(k.recordKey), buffer: reusable(k.buffer)} }

func (k *Key) name() []byte { return records.NameOfHeaderKey(k.recordKey) }

// touch precedes every change, so it is where the key's record is charged.
func (k *Key) touch() {
	k.tx.mustBeWritable()
	if !k.rewrites.hasRecord {
		k.chargeRecord()
	}
	if report := k.tx.partition.KeyChanged; report != nil && !k.exists() {
		report(k.name())
	}
	k.changed, k.effects = true, k.effects|Changed
	k.advanceVersion()
}

func (k *Key) setPacked(packed []byte) {
	k.buffer = append(k.buffer[:0], packed...)
	k.packed, k.owned = k.buffer, true
}

func (k *Key) ownPacked() {
	if !k.owned {
		k.setPacked(k.packed)
	}
}

// save writes a changed key's record, and keeps the partition's lists and totals in step.
// last says that the Tx changes nothing afterwards.
func (k *Key) save(last bool) {
	if !k.changed {
		return
	}
	if k.lapsed {
		k.stored.clearRecords(k.records)
	}
	k.reserveVersions()
	k.saveExpiryListing()
	if k.kind == TypeString && (k.size > longestUncut || !k.owned && k.size > longestWhole) {
		k.cutIntoChunks()
	}
	if k.sorted != nil {
		k.saveSortedSet()
		if k.spread() {
			k.records.NoteWritten(k.generation)
		}
	}
	if k.kind == TypeSortedSet && k.spread() {
		k.noteSavedSet()
	}
	k.saveBigListing()
	if k.unrecorded = last && k.mayPutOffRecord(); !k.unrecorded {
		k.saveRecord(last)
	}
	k.stored.account(k.records.State, k.name(), -1)
	k.account(k.records.State, k.name(), +1)
	k.stored, k.lapsed, k.changed = k.header, false, false
	if report := k.tx.partition.KeyChanged; report != nil {
		report(k.name())
	}
}

func (k *Key) saveRecord(last bool) {
	k.unrecorded = false
	switch {
	case k.exists():
		record := k.appendRecord(k.tx.valueBuffer[:0], k.packed)
		k.tx.valueBuffer = reusable(record)
		if last {
			k.records.PutLast(k.recordKey, records.Present(record))
		} else {
			k.records.Put(k.recordKey, records.Present(record))
		}
	case k.stored.expiredAt(k.records.OwnTime):
		k.records.PutCold(k.recordKey, records.Absent)
	case k.stored.exists():
		k.records.Put(k.recordKey, records.Absent)
	}
	if k.exists() && !k.stored.exists() {
		k.records.Tally(k.recordKey, +1)
	} else if !k.exists() && k.stored.exists() {
		k.records.Tally(k.recordKey, -1)
	}
}

func (k *Key) saveExpiryListing() {
	tx, area := k.tx, k.records.Area
	if old, moment := k.stored.sweepAt(), k.sweepAt(); old != moment {
		if old != 0 {
			k.records.PutListed(tx.keep(area.ExpiryKey(tx.keyBuffer[:0], old, k.name())), records.Absent)
		}
		if moment != 0 {
			k.records.PutListed(tx.keep(area.ExpiryKey(tx.keyBuffer[:0], moment, k.name())), records.Present(nil))
			tx.noteExpiry(moment, old == 0)
		}
	}
}

// Type is TypeNone if the key is absent.
func (k *Key) Type() Type { return k.kind }

// ExpiresAt is the partition time from which the key is absent, or 0 for never.
func (k *Key) ExpiresAt() int64 { return k.records.ToUnixTime(k.expiresAt) }

// SetExpiresAt sets the expiry of a key that exists. 0 removes the expiry, and any
// other time that the partition has reached deletes the key.
func (k *Key) SetExpiresAt(unixMilli int64) {
	k.tx.noteNewDeadline(unixMilli)
	switch moment := k.records.ToOwnTime(unixMilli); {
	case !k.exists() || moment == k.expiresAt:
	case unixMilli != 0 && unixMilli <= k.tx.Time():
		k.Delete()
	default:
		k.touch()
		k.expiresAt = moment
	}
}

// Frozen reports whether the key is marked as closed to writes.
func (k *Key) Frozen() bool { return k.frozen }

// SetFrozen marks or unmarks a key that exists.
func (k *Key) SetFrozen(frozen bool) {
	if k.exists() && k.frozen != frozen {
		k.touch()
		k.frozen = frozen
	}
}

// Len counts a collection's elements, or a string's bytes.
func (k *Key) Len() int {
	if k.kind == TypeString {
		return int(k.size)
	}
	return k.count
}

// Bytes is the size of the value's names, values and scores. For a long list that an
// older build has trimmed it is an estimate, in which replicas differ.
func (k *Key) Bytes() int64 { return k.size }

// Packed reports whether the value is one record. Replicas may differ in this.
func (k *Key) Packed() bool { return !k.spread() }

// Delete removes the key, with its expiry and frozen mark, in constant time. It
// reports whether there was one.
func (k *Key) Delete() bool {
	if !k.exists() {
		return false
	}
	k.tx.Charge(k.deletionCost())
	k.touch()
	switch {
	case !k.spread():
	case k.kind == TypeString:
		k.eraseSlots(0, int64(k.chunks()))
	default:
		k.clearRecords(k.records)
	}
	k.forget()
	return true
}

func (k *Key) forget() {
	k.header, k.packed, k.owned, k.sorted, k.opened, k.wasFull = header{}, nil, false, nil, false, false
	k.tx.meter.disk.rewritten -= k.rewrites.bytes
	k.measured, k.rewrites = false, keyRewrites{hasRecord: true} // whatever takes its place is charged as added data
}

// MoveTo renames the key over another, with its expiry and frozen mark. A spread
// collection's members stay where they are.
func (k *Key) MoveTo(destination *Key) {
	if k == destination {
		return
	}
	destination.Delete()
	if k.exists() {
		k.touch()
		if k.sorted != nil {
			k.saveSortedSet()
		}
		destination.touch() // its version follows its own last, and not that of the value
		destination.header, destination.sorted, destination.committedCount = k.header, k.sorted, k.committedCount
		destination.opened, destination.wasFull = k.opened, k.wasFull
		destination.setPacked(k.packed)
		destination.rewrites, k.rewrites = k.rewrites, keyRewrites{}
		destination.chargeRewrittenName()
		destination.touch()
		k.forget()
		k.buffer = reusable(k.buffer) // or a chain of renames in one Tx would keep a copy for each
	}
}

// CopyTo copies the value and its expiry over another key, which is not frozen afterwards.
func (k *Key) CopyTo(destination *Key) {
	if k == destination {
		return
	}
	destination.Delete()
	if !k.exists() {
		return
	}
	if k.sorted != nil {
		k.saveSortedSet()
	}
	k.chargeCopy()
	k.chargeDiskForCopy(destination)
	if k.hidesFields() && !k.StreamsCopy() && !k.tx.partition.Streams(k.lapsedFields()) {
		k.reclaimFrom(0) // or each copy would write them, and no charge can count them
	}
	destination.touch() // as in MoveTo
	destination.header, destination.frozen = k.header, false
	destination.touch()
	destination.setPacked(k.packed)
	if k.spread() {
		destination.generation, destination.committedCount = k.records.NewGeneration(), int64(k.storedCount())
		k.copyRecords(k.memberSpan(k.records.Area), destination.generation)
		if k.fields != nil {
			k.copyExpiries(destination)
		}
	}
}

func (k *Key) expect(kind Type) {
	if k.exists() && k.kind != kind {
		panic(fmt.Sprintf("values: a %v used as a %v", k.kind, kind))
	}
}

// resize records that a collection gained or lost elements and bytes, which
// creates or deletes the key.
func (k *Key) resize(kind Type, elements, bytes int) {
	k.touch()
	k.kind, k.count, k.size = kind, k.count+elements, max(k.size+int64(bytes), 0)
	if k.count == 0 {
		k.Delete()
	}
}
