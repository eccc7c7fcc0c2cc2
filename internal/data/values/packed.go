package values

import (
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
)

// A packed hash, set or list is a run of strings, each after its length as a
// varint. A hash alternates fields and values. Hashes and sets are in canonical order,
// but for an ordered hash.

// nextElement splits the first element off a packed value. Only a hash and a stream have values.
func nextElement(kind Type, packed []byte) (member, value, rest []byte) {
	member, rest = wire.SplitBytes(packed)
	if kind == TypeHash || kind == TypeStream {
		value, rest = wire.SplitBytes(rest)
	}
	return member, value, rest
}

func appendElement(dst []byte, kind Type, member, value []byte) []byte {
	dst = wire.AppendBytes(dst, member)
	if kind == TypeHash || kind == TypeStream {
		return wire.AppendBytes(dst, value)
	}
	return dst
}

// packedElements yields the elements of a packed hash, set or list.
func packedElements(kind Type, packed []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(member, value []byte) bool) {
		for rest := packed; len(rest) > 0; {
			var member, value []byte
			member, value, rest = nextElement(kind, rest)
			if !yield(member, value) {
				return
			}
		}
	}
}

// stepOverPacked counts a pass over the elements of a packed value.
func (k *Key) stepOverPacked() {
	const elementsPerStep = 32
	k.records.Step(1 + k.count/elementsPerStep)
}

// splice replaces the bytes [from, to) of the packed value with one element.
func (k *Key) splice(from, to int, kind Type, member, value []byte) {
	element := appendElement(k.tx.valueBuffer[:0], kind, member, value)
	k.replacePacked(from, to, element)
	k.tx.valueBuffer = reusable(element)
}

func (k *Key) replacePacked(from, to int, with []byte) {
	k.ownPacked()
	k.buffer = slices.Replace(k.packed, from, to, with...)
	k.packed = k.buffer
}

// standIn returns the start of an element that is too long to copy at once, or else nil. Packing the start
// spreads the collection, and the element then takes its place without passing through the packed value.
func (k *Key) standIn(element []byte) []byte {
	if k.spread() || !records.IsLong(element) {
		return nil
	}
	return element[:min(max(k.store().packing.Bytes, maxOrderedBytes)+1, len(element))]
}

// spreadIfFull gives the elements of a packed hash, set or list records of their own once they
// no longer fit in one. A collection that shrinks again stays spread.
func (k *Key) spreadIfFull() {
	if k.store().packing.fits(&k.header) {
		return
	}
	k.generation = k.records.NewGeneration()
	if k.kind == TypeList {
		spreadList{k}.spreadPacked()
	} else {
		for member, value := range packedElements(k.kind, k.packed) {
			k.records.Put(k.tx.keep(k.memberKey(k.tx.keyBuffer[:0], k.records.Area, member)), records.Present(value))
		}
	}
	if k.fields != nil {
		k.spreadExpiries()
	}
	k.packed, k.owned = nil, false
}

// memberKey names the record of a member of a spread hash, set or sorted set.
func (h *header) memberKey(dst []byte, a records.Area, member []byte) []byte {
	if h.kind == TypeSortedSet {
		return a.ScoreKey(dst, h.generation, member)
	}
	return a.MemberKey(dst, h.generation, member)
}

// eraseSlots deletes the records in a range of slots, which hold a list's elements or a string's chunks.
func (k *Key) eraseSlots(from, to int64) {
	if to-from > cachedRun {
		k.clearSlots(from, to)
		return
	}
	for slot := from; slot < to; slot++ {
		k.records.PutCold(k.slotKey(slot), records.Absent)
	}
}

func (k *Key) clearSlots(from, to int64) {
	area := k.records.Area
	k.records.Clear(records.Span{From: area.ElementKey(nil, k.generation, from), To: area.ElementKey(nil, k.generation, to)})
}

func (k *Key) slotKey(slot int64) []byte {
	return k.tx.keep(k.records.Area.ElementKey(k.tx.keyBuffer[:0], k.generation, slot))
}

// mustGet returns a list's element or bundle, or a string's chunk.
func (k *Key) mustGet(key []byte) []byte {
	r := k.get(key, records.Uncounted)
	if !r.Found {
		panic(records.ErrMissingElements)
	}
	return r.Value
}
