package values

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A field is absent once the partition's time has reached its expiry. Opening a hash settles it, which takes such fields out of
// its count and size. A packed hash loses them then. In a spread one they have lapsed: their records stay, unseen, until the sweep
// reclaims them. Replicas differ in how far they have settled and swept, and no result depends on that.

// never is later than any time that a partition reaches.
const never = math.MaxInt64

// fieldExpiries is part of a hash's header while some fields have an expiry. Headers share it, so only editExpiries may change it.
type fieldExpiries struct {
	// count fields have an expiry, from next through last. In a spread hash those are only bounds, and a field before next has lapsed.
	count      int
	next, last int64
	// packed has a packed hash's fields, each followed by its encoded expiry as if that were its value.
	packed []byte
	// A spread hash has two records for each expiry; see hash_lapsed.go.
	byName, byTime records.Generation
	lapsed         Size
	// sweptTo is no later than the first lapsed field.
	sweptTo timePlace
}

func encodeNumber(number int64) []byte { return wire.AppendUint(nil, uint64(number)) }

func decodeNumber(stored []byte) int64 {
	in := wire.NewReader(stored)
	return int64(in.Uint())
}

func (f *fieldExpiries) appendTo(dst []byte) []byte {
	dst = wire.AppendUint(dst, uint64(f.count), uint64(f.next), uint64(f.last), uint64(f.byName), uint64(f.byTime),
		uint64(f.lapsed.Elements), uint64(f.lapsed.Bytes), uint64(f.sweptTo.moment), uint64(f.sweptTo.cursor))
	return wire.AppendBytes(dst, f.packed)
}

func cutFieldExpiries(record []byte) (_ *fieldExpiries, rest []byte, valid bool) {
	in := wire.NewReader(record)
	f := &fieldExpiries{
		count: int(in.Uint()), next: int64(in.Uint()), last: int64(in.Uint()),
		byName: records.Generation(in.Uint()), byTime: records.Generation(in.Uint()),
		lapsed: Size{int(in.Uint()), int64(in.Uint())}, sweptTo: timePlace{int64(in.Uint()), Cursor(in.Uint())},
		packed: bytes.Clone(in.Bytes()),
	}
	return f, record[len(record)-in.Len():], in.Err() == nil
}

func (f *fieldExpiries) include(moment int64) {
	f.count, f.next, f.last = f.count+1, min(f.next, moment), max(f.last, moment)
}

func (f *fieldExpiries) pack(field []byte, moment int64) {
	f.include(moment)
	f.packed = appendElement(f.packed, TypeHash, field, encodeNumber(moment))
}

func (h *header) editExpiries() *fieldExpiries {
	edited := fieldExpiries{next: never}
	if h.fields != nil {
		edited = *h.fields
		edited.packed = slices.Clip(edited.packed)
	}
	h.fields = &edited
	return h.fields
}

func (h *header) dropEmptyExpiries() {
	if h.fields.count == 0 && h.fields.lapsed.Elements == 0 {
		h.fields = nil
	}
}

// ExpiringFields counts a hash's fields that have an expiry.
func (h *header) ExpiringFields() int {
	if h.fields == nil {
		return 0
	}
	return h.fields.count
}

// mayHaveEmptied reports whether every field may have expired by a time.
func (h *header) mayHaveEmptied(ownTime int64) bool {
	return h.isUnsettledAt(ownTime) && h.fields.count == h.count
}

func (h *header) isUnsettledAt(ownTime int64) bool {
	return h.fields != nil && h.fields.next <= ownTime
}

// sweepAt is the key's place in the partition's list by expiry, or 0.
func (h *header) sweepAt() int64 {
	if h.fields == nil {
		return h.expiresAt
	}
	return earlier(h.expiresAt, h.fields.firstStored().moment)
}

// settle follows the opening of a hash that isUnsettledAt the Tx's time. It is no change, so the version stays.
func (k *Key) settle() {
	now := k.records.OwnTime
	switch {
	case !k.spread():
		k.buffer = k.settlePacked(k.buffer[:0], k.packed, now, k.tx.Settings())
		k.packed, k.owned = k.buffer, true
		k.endSettling()
	case !k.tx.leavesUnsettled:
		k.settleSpread(k.findOverdue(now), k.tx.Settings())
		k.endSettling()
	}
}

// endSettling leaves the rewriting of a packed hash to the sweep, since no charge can count it.
func (k *Key) endSettling() {
	k.changed = k.tx.Logged() && (k.spread() || k.count == 0)
	if k.count == 0 {
		k.lapsed = k.spread()
		k.forget()
		k.rewrites = keyRewrites{} // it is charged as on a replica that has swept it
	}
}

// settlePacked appends what is left of a packed value.
func (h *header) settlePacked(dst, packed []byte, ownTime int64, settings *clustermap.Settings) []byte {
	for field, value := range packedElements(TypeHash, packed) {
		if moment := h.fields.packedExpiry(field); moment != 0 && moment <= ownTime {
			h.count, h.size = h.count-1, h.size-int64(len(field)+len(value))
			h.noteExpired(moment, settings)
		} else {
			dst = appendElement(dst, TypeHash, field, value)
		}
	}
	h.keepPackedExpiries(func(_ []byte, moment int64) bool { return moment > ownTime })
	return dst
}

func (f *fieldExpiries) packedExpiry(field []byte) int64 {
	for name, stored := range packedElements(TypeHash, f.packed) {
		if bytes.Equal(name, field) {
			return decodeNumber(stored)
		}
	}
	return 0
}

// nextAfter is no later than the first expiry after a time, or 0. For a spread hash that is
// unsettled it has passed, which sends a read through the log, where the settling is saved.
func (f *fieldExpiries) nextAfter(ownTime int64) (next int64) {
	if f.next > ownTime || len(f.packed) == 0 {
		return f.next
	}
	for _, stored := range packedElements(TypeHash, f.packed) {
		if moment := decodeNumber(stored); moment > ownTime {
			next = earlier(next, moment)
		}
	}
	return next
}

func (h *header) keepPackedExpiries(keep func(field []byte, moment int64) bool) {
	old := h.fields.packed
	h.fields = &fieldExpiries{next: never, packed: make([]byte, 0, len(old))}
	for field, stored := range packedElements(TypeHash, old) {
		if moment := decodeNumber(stored); keep(field, moment) {
			h.fields.include(moment)
			h.fields.packed = appendElement(h.fields.packed, TypeHash, field, stored)
		}
	}
	h.dropEmptyExpiries()
}

// storedExpiry returns a field's, in the partition's own time, even if it has lapsed.
func (k *Key) storedExpiry(field []byte) int64 {
	switch {
	case k.fields == nil:
		return 0
	case !k.spread():
		return k.fields.packedExpiry(field)
	case !k.members().get(field).Found: // which is likelier to be known without the disk
		return 0
	}
	key := k.tx.keep(k.records.Area.MemberKey(k.tx.keyBuffer[:0], k.fields.byName, field))
	return decodeNumber(k.records.Get(key, records.Uncounted).Value)
}

// ExpiresAt returns the expiry of a field that exists, or 0 for never.
func (h Hash) ExpiresAt(field []byte) int64 {
	return h.key.records.ToUnixTime(h.key.storedExpiry(field))
}

// SetExpiresAt is Key.SetExpiresAt for a field that exists.
func (h Hash) SetExpiresAt(field []byte, unixMilli int64) {
	h.key.clearExpiry(field)
	h.addExpiry(field, unixMilli)
}

// PutUntil is Put followed by SetExpiresAt.
func (h Hash) PutUntil(field, value []byte, unixMilli int64) {
	h.Put(field, value)
	h.addExpiry(field, unixMilli)
}

// Update is Put that keeps the field's expiry.
func (h Hash) Update(field, value []byte) {
	if h.key.hasLapsed(field) {
		h.Put(field, value)
	} else {
		h.PutUntil(field, value, h.ExpiresAt(field))
	}
}

// expirySize is what the records of some expiries take, given the bytes of their fields' names.
func expirySize(count, nameBytes int) Size {
	const momentBytes = 8
	return Size{2 * count, 2 * int64(nameBytes+count*momentBytes)}
}

func (k *Key) chargeExpiry(field []byte) {
	k.chargeChange(len(field))
	k.chargeChange(len(field))
}

func (h Hash) addExpiry(field []byte, unixMilli int64) {
	k := h.key
	if unixMilli == 0 {
		return
	}
	k.tx.noteNewDeadline(unixMilli)
	if unixMilli <= k.tx.Time() {
		h.Remove(field)
		return
	}
	k.chargeExpiry(field)
	k.chargeBuffered(expirySize(1, len(field)))
	k.touch()
	moment := k.records.ToOwnTime(unixMilli)
	if !k.spread() {
		k.editExpiries().pack(field, moment)
		return
	}
	if k.tx.lags() {
		k.reclaimFrom(moment)
	}
	size := len(field) + len(k.members().get(field).Value)
	k.tx.partition.sweep.noteWork()
	k.editExpiries().include(moment)
	k.putExpiry(listedField{field, moment, int64(size)})
	if c := k.tx.partition.countOf(&k.header); c != nil && (len(c.waiting) > 0 || moment < c.calmUntil) {
		c.added++
	}
}

// clearExpiry precedes the writing or removal of a field, in a hash that may have expiries. One that has lapsed is gone afterwards.
func (k *Key) clearExpiry(field []byte) {
	moment := k.storedExpiry(field)
	if moment == 0 {
		return
	}
	if moment < k.fields.next {
		k.reclaimEarly(listedField{field, moment, int64(len(field) + len(k.members().get(field).Value))})
		return
	}
	k.chargeExpiry(field)
	k.touch()
	if !k.spread() {
		k.keepPackedExpiries(func(name []byte, _ int64) bool { return !bytes.Equal(name, field) })
		return
	}
	k.eraseExpiry(field, moment)
	k.editExpiries().count--
	k.dropEmptyExpiries()
}

// Expiries yields the fields that have one, in canonical order.
func (h Hash) Expiries() iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		k := h.key
		switch {
		case k.fields == nil:
		case k.spread():
			k.records.Scan(k.records.Area.Members(k.fields.byName), func(key, stored []byte) bool {
				moment := decodeNumber(stored)
				return moment < k.fields.next || yield(records.NameOfMemberKey(key), k.records.ToUnixTime(moment))
			})
		default:
			var fields [][]byte
			for field := range packedElements(TypeHash, k.fields.packed) {
				fields = append(fields, field)
			}
			slices.SortFunc(fields, CompareNames)
			for _, field := range fields {
				if !yield(field, h.ExpiresAt(field)) {
					return
				}
			}
		}
	}
}
