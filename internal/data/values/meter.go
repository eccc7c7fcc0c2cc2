package values

import (
	"bytes"
	"iter"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The meter decides whether a call is too large. All replicas must agree on that, so it counts
// logical sizes only: never caches, encodings, or a list's recorded bytes. It is charged where
// a command meets a value, above the encodings, and for the dearest of them.

// These are about the memory that each thing takes until its call has been written out, beside its own bytes.
const (
	keyCost    = 400
	changeCost = 160
	// packedCost is the most that a value in one record takes while it changes, and listCost what a change to a list rewrites.
	packedCost = 8 * kibibyte
	listCost   = 4 * kibibyte
)

// A Refusal is the panic with which a Tx ends a call that would pass one of its limits. Follow it with RollBack.
type Refusal struct {
	Limit Limit
	Value int64 // of the limit
}

// Limit names one of the limits in clustermap.Settings.
type Limit uint8

const (
	// CallLimit bounds what a call changes and builds.
	CallLimit Limit = iota
	// GrowthLimit bounds one sorted set.
	GrowthLimit
	// OpenLimit bounds the sorted sets that a call opens together.
	OpenLimit
	// VisitLimit bounds the elements that a call looks at.
	VisitLimit
	// DiskLimit bounds what a call adds to the disk.
	DiskLimit
)

// limits are the settings that the meter follows. They are copied twice for each call.
type limits struct {
	CallBytes, CallVisits, SortedSetBytes int64
	LastOldVersion                        uint64
	Level                                 clustermap.Level
}

func (l *limits) set(s *clustermap.Settings) {
	l.CallBytes, l.CallVisits, l.SortedSetBytes, l.LastOldVersion, l.Level = s.CallBytes, s.CallVisits, s.SortedSetBytes, s.LastOldVersion, s.Level
}

type meter struct {
	limits limits // zero if nothing is refused
	// used is what has been charged, and unmetered what is held besides.
	used, unmetered int64
	// changed is the part of used that is for elements written or removed.
	changed int64
	// movedBytes is what the changes have grown by as lists' elements were shifted in memory.
	movedBytes int64
	edits      editMeter
	visits     int64
	opened     openedSets
	// longestRecord is the cost of the longest string of release 0.1 that the call has opened.
	longestRecord int64
	disk          diskMeter
}

// EnforceLimits has the Tx refuse what the partition's settings do not allow, counting what it has been charged already.
func (tx *Tx) EnforceLimits() {
	tx.meter.limits.set(&tx.records.Settings)
	if tx.meter.used > 0 {
		tx.Charge(0)
	}
}

// LiftLimits has the Tx charge as under EnforceLimits, but refuse nothing. It is for where nothing would catch a Refusal.
func (tx *Tx) LiftLimits() {
	limits := &tx.meter.limits
	limits.set(&tx.records.Settings)
	if broken.Rule("a call's limits outlast it") {
		return
	}
	limits.CallBytes, limits.CallVisits, limits.SortedSetBytes = 0, 0, 0
}

// Charged returns the meter's reading, which is the same on every replica.
func (tx *Tx) Charged() int64 {
	m := &tx.meter
	return m.used + m.opened.bytes + m.visits + m.disk.buffered + m.disk.streamed + m.disk.rebuilt + m.disk.rewriteCharge()
}

// Work returns about how long the call has taken, in visits. It is the same on every replica.
func (tx *Tx) Work() int64 { return tx.meter.visits + tx.meter.used/changeCost }

// Charge counts memory that the call is about to hold, and may pause or refuse it.
func (tx *Tx) Charge(bytes int64) {
	m := &tx.meter
	m.used += bytes
	if m.used > m.limits.CallBytes && m.limits.CallBytes != 0 {
		panic(Refusal{CallLimit, m.limits.CallBytes})
	}
	tx.records.NeedMemory(m.used + m.unmetered)
}

// Hold is Charge for memory that has a limit of its own, or in which replicas differ. It refuses nothing.
func (tx *Tx) Hold(bytes int64) {
	tx.meter.unmetered += bytes
	tx.records.NeedMemory(tx.meter.used + tx.meter.unmetered)
}

// release takes back a Hold whose memory is garbage, so that a long call does not add it up.
func (tx *Tx) release(bytes int64) { tx.meter.unmetered -= bytes }

// Visit counts elements that the call looks at, and may pause or refuse it.
func (tx *Tx) Visit(count int) {
	m := &tx.meter
	m.visits += int64(count)
	if m.visits > m.limits.CallVisits && m.limits.CallVisits != 0 {
		panic(Refusal{VisitLimit, m.limits.CallVisits})
	}
	tx.Step(min(count, 1))
}

// IsPastVisitLimit reports whether the call has looked at more than its partition allows, as it can after LiftLimits.
func (tx *Tx) IsPastVisitLimit() bool {
	limit := tx.records.Settings.CallVisits
	return limit != 0 && tx.meter.visits > limit
}

// VisitOne is Visit for one element, which counts for more if it is long.
func (tx *Tx) VisitOne(size int) { tx.Visit(1 + size/kibibyte) }

// VisitLong is VisitOne for an element that counts only if it is long. It must be read whole, however little of it is wanted.
func (tx *Tx) VisitLong(size int) {
	if size >= kibibyte {
		tx.Visit(size / kibibyte)
	}
}

// visitInJob precedes a job that reads sources of some size, of which the caller has counted some visits already.
// Below Level3 nothing more counts. A job syncs a file, so it costs at least what the fewest elements that get one do.
func (tx *Tx) visitInJob(sources Size, counted int) {
	if tx.records.Settings.Level >= sinceJobsAreMetered {
		visits := max(sources.Elements, int(sources.Bytes/kibibyte), tx.partition.store.packing.StreamedElements)
		tx.Visit(max(visits-counted, 0))
	}
}

// Grow is slices.Grow that may pause rather than copy a long list on the core.
func Grow[T any](tx *Tx, list []T, more int) []T { return records.Grow(&tx.records, list, more) }

// Append is append for a list that has the room. It may pause between the pieces of a long text.
func (tx *Tx) Append(list, text []byte) []byte { return tx.records.Append(list, text) }

// Spill keeps pieces on the disk. See records.Tx.Spill.
func (tx *Tx) Spill(size int, pieces iter.Seq[[]byte]) *records.Spill {
	return tx.records.Spill(size, pieces)
}

// Clone is bytes.Clone that may pause.
func (tx *Tx) Clone(text []byte) []byte {
	if !records.IsLong(text) {
		return bytes.Clone(text)
	}
	return tx.Append(Grow[byte](tx, nil, len(text)), text)
}

// get returns a record of the value. It first makes room for one of the usual size, which may have to be read.
func (k *Key) get(key []byte, familySize int64) records.Record {
	if m := &k.tx.meter; k.size > keptBufferBytes*int64(k.count) && k.kind != TypeString {
		k.records.NeedMemory(m.used + m.unmetered + k.size/int64(max(k.count, 1)))
	}
	return k.records.Get(key, familySize)
}

// chargeChange precedes the writing or the removal of one element.
func (k *Key) chargeChange(size int) {
	k.tx.meter.changed += int64(changeCost + size)
	k.tx.Charge(int64(changeCost + size))
}

// chargeWrite is chargeChange for an element that is stored.
func (k *Key) chargeWrite(size int) {
	k.chargeChange(size)
	k.chargeBuffered(Size{1, int64(size)})
}

// ChargeSnapshot precedes a view of a long range, which may have to copy all the call's changes so far.
func (tx *Tx) ChargeSnapshot() { tx.Charge(tx.meter.changed) }

// chargeKey follows the opening of a key, whose record is held as it is read and as it is written.
// However long one string of release 0.1 is, it can be used, so the call's longest is held but not charged.
func (k *Key) chargeKey() {
	m, record := &k.tx.meter, 2*types[k.kind].recordCost(k)
	var exempt int64
	if record > 2*longestUncut && (m.limits.Level >= sinceLongStringsAreExempt || !k.tx.Logged()) {
		exempt = max(record-m.longestRecord, 0)
		m.longestRecord += exempt
		m.unmetered += exempt
	}
	k.tx.Charge(keyCost + int64(2*len(k.name())) + record - exempt)
}

func (k *Key) membersRecordCost() int64 { return min(k.size, packedCost) }

func (k *Key) textRecordCost() int64 {
	if k.size <= longestUncut || k.version <= k.tx.meter.limits.LastOldVersion {
		return k.size
	}
	return 0
}

// chargeOpening precedes the first use of a sorted set's members, which are all in memory from then on.
func (k *Key) chargeOpening() {
	m := &k.tx.meter
	k.opened, k.wasFull = true, k.isFull()
	m.opened.add(k.sortedSetMemory())
	if m.opened.exceed(&m.limits) {
		panic(Refusal{OpenLimit, m.limits.SortedSetBytes})
	}
}

func (k *Key) isFull() bool {
	limit := k.tx.meter.limits.SortedSetBytes
	return limit != 0 && k.kind == TypeSortedSet && k.sortedSetMemory() >= limit
}

// refuseGrowthIf follows the addition of members to a sorted set, or the making of one.
func (k *Key) refuseGrowthIf(full bool) {
	if full {
		panic(Refusal{GrowthLimit, k.tx.meter.limits.SortedSetBytes})
	}
}

// deletionCost covers the chunks of a string, which are deleted one by one unless they are many.
func (k *Key) deletionCost() int64 {
	if k.kind != TypeString || k.size <= longestWhole {
		return 0
	}
	return changeCost * min(k.size/chunkBytes+1, cachedRun)
}

func (k *Key) chargeCopy() { types[k.kind].chargeCopy(k) }

func (k *Key) chargeTextCopy() { k.tx.Charge(k.size) }

func (k *Key) chargeMembersCopy() {
	if k.StreamsCopy() {
		k.tx.Visit(k.count)
		k.tx.visitInJob(k.Size(), k.count)
		return
	}
	k.tx.Charge(k.size + changeCost*int64(k.count+2*k.ExpiringFields()))
}

// chargeListCopy does not use the list's recorded bytes, in which replicas differ.
func (k *Key) chargeListCopy() {
	if k.StreamsCopy() {
		k.tx.Visit(k.count)
		k.tx.visitInJob(Size{Elements: k.count}, k.count)
		return
	}
	for element := range k.List().Range(0, k.count) {
		k.chargeChange(len(element))
	}
}
