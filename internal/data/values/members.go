package values

import (
	"bytes"
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
)

// This file holds the two encodings that hashes and sets share: named members in canonical
// order, unless the key is an ordered hash.

type memberEncoding interface {
	get(member []byte) records.Record
	put(kind Type, member, value []byte) (added bool)
	remove(member []byte) bool
	// addNew is put for a member of a set that is being filled, which is known to be absent.
	addNew(member []byte)
	// removePresent is remove for a member of a set that is known to be there.
	removePresent(member []byte)
	// inStepIsCheaper reports whether a walk over all members costs less than getting some.
	inStepIsCheaper(gets int) bool
	view() *View
}

func (k *Key) members() memberEncoding {
	if k.spread() {
		return spreadMembers{k}
	}
	return packedMembers{k}
}

// walkMembers visits members from a cursor on. Through the interface, visit would escape to the heap.
func (k *Key) walkMembers(cursor Cursor, visit func(member, value []byte) bool) {
	if k.spread() {
		spreadMembers{k}.walk(cursor, visit)
	} else {
		packedMembers{k}.walk(cursor, visit)
	}
}

// countPut brings the header up to date for a put, and reports whether the put changes anything.
func (k *Key) countPut(kind Type, member, value []byte, old records.Record) (changes bool) {
	switch {
	case !old.Found:
		k.resize(kind, 1, len(member)+len(value))
	case kind == TypeSet:
		return false
	default:
		k.resize(kind, 0, len(value)-len(old.Value))
	}
	return true
}

// packedMembers is a hash or a set in its key's record. An absent key is an empty one.
type packedMembers struct{ *Key }

// find returns a member's record and the bytes [from, to) that it takes.
func (m packedMembers) find(member []byte) (r records.Record, from, to int) {
	m.stepOverPacked()
	for rest := m.packed; len(rest) > 0; from = to {
		var name, value []byte
		name, value, rest = nextElement(m.kind, rest)
		to = len(m.packed) - len(rest)
		if bytes.Equal(name, member) {
			return records.Present(value), from, to
		}
	}
	return records.Absent, 0, 0
}

// place returns the offset at which a new member belongs.
func (m packedMembers) place(member []byte) int {
	if m.ordered {
		return len(m.packed)
	}
	// A name's place takes a hash to work out, so the elements are listed first, and then searched by halves.
	var usual [256]uint32
	offsets := usual[:0]
	for rest := m.packed; len(rest) > 0; {
		offsets = append(offsets, uint32(len(m.packed)-len(rest)))
		_, _, rest = nextElement(m.kind, rest)
	}
	at, _ := slices.BinarySearchFunc(offsets, placeName(member), func(offset uint32, wanted placedName) int {
		name, _ := wire.SplitBytes(m.packed[offset:])
		return placeName(name).compare(wanted)
	})
	if at == len(offsets) {
		return len(m.packed)
	}
	return int(offsets[at])
}

func (m packedMembers) get(member []byte) records.Record {
	r, _, _ := m.find(member)
	return r
}

func (m packedMembers) put(kind Type, member, value []byte) (added bool) {
	old, from, to := m.find(member)
	if !m.exists() {
		m.ordered = kind == TypeHash && !m.store().packing.UnorderedHashes
	}
	changes := m.countPut(kind, member, value, old)
	if !changes {
		return false
	}
	if !old.Found {
		from = m.place(member)
		to = from
	}
	m.splice(from, to, kind, member, value)
	m.dropOrderIfFull()
	m.spreadIfFull()
	return !old.Found
}

func (m packedMembers) remove(member []byte) bool {
	old, from, to := m.find(member)
	if !old.Found {
		return false
	}
	m.resize(m.kind, -1, -len(member)-len(old.Value))
	if m.exists() {
		m.replacePacked(from, to, nil)
	}
	return true
}

// A placedName is a name with its cursor, which is costly to work out at each comparison.
type placedName struct {
	cursor Cursor
	name   []byte
}

func placeName(name []byte) placedName { return placedName{records.CursorOf(name), name} }

func (a placedName) compare(b placedName) int {
	if a.cursor != b.cursor {
		return cmp.Compare(a.cursor, b.cursor)
	}
	return bytes.Compare(a.name, b.name)
}

// mergeFirst adds as many of some members as may fit a packed set, and returns how many that is.
// It passes over the set once, where adding them one by one would take two passes for each.
func (m packedMembers) mergeFirst(members [][]byte) (taken int) {
	packing := &m.store().packing
	for size := 0; taken < len(members) && taken <= max(packing.Elements, 0) && size <= packing.Bytes; taken++ {
		size += len(members[taken])
	}
	changed := m.merge(members[:taken])
	if changed {
		m.spreadIfFull()
	}
	return taken
}

// merge adds members to a packed set, and leaves it packed.
func (m packedMembers) merge(members [][]byte) (changed bool) {
	var usual [96]placedName
	fresh := appendInOrder(usual[:0], members)

	merged, old, added, addedBytes := m.tx.valueBuffer[:0], m.packed, 0, 0
	for _, member := range fresh {
		before, found := splitAt(old, member)
		merged, old = append(merged, before...), old[len(before):]
		if !found {
			merged = appendElement(merged, TypeSet, member.name, nil)
			added, addedBytes = added+1, addedBytes+len(member.name)
		}
	}
	m.tx.valueBuffer = reusable(merged)
	if added > 0 {
		m.resize(TypeSet, added, addedBytes)
		m.setPacked(append(merged, old...))
	}
	return added > 0
}

// appendInOrder appends each distinct name once, in canonical order. Sorting plain numbers is several times quicker than comparing names.
func appendInOrder(placed []placedName, names [][]byte) []placedName {
	var usual [96]uint64
	order := slices.Grow(usual[:0], len(names))
	for i, name := range names {
		order = append(order, uint64(records.CursorOf(name))<<32|uint64(i))
	}
	slices.Sort(order)
	tied := false
	placed = slices.Grow(placed, len(names))
	for i, key := range order {
		placed = append(placed, placedName{Cursor(key >> 32), names[uint32(key)]})
		tied = tied || i > 0 && order[i-1]>>32 == key>>32
	}
	if !tied {
		return placed
	}
	slices.SortFunc(placed, placedName.compare)
	return slices.CompactFunc(placed, func(a, b placedName) bool { return a.compare(b) == 0 })
}

// splitAt returns the part of a packed set that comes before a member, and whether that member is next.
func splitAt(packed []byte, member placedName) (before []byte, found bool) {
	for rest := packed; len(rest) > 0; {
		name, following := wire.SplitBytes(rest)
		if order := placeName(name).compare(member); order >= 0 {
			return packed[:len(packed)-len(rest)], order == 0
		}
		rest = following
	}
	return packed, false
}

func (m packedMembers) addNew(member []byte) { m.put(TypeSet, member, nil) }

func (m packedMembers) removePresent(member []byte) { m.remove(member) }

func (packedMembers) inStepIsCheaper(int) bool { return false }

func (m packedMembers) walk(cursor Cursor, visit func(member, value []byte) bool) {
	m.stepOverPacked()
	for rest := m.packed; len(rest) > 0; {
		var member, value []byte
		member, value, rest = nextElement(m.kind, rest)
		if (cursor == 0 || records.CursorOf(member) >= cursor) && !visit(member, value) {
			return
		}
	}
}

func (m packedMembers) view() *View { return viewOf(m.copies()) }

func (m packedMembers) copies() (copies elementBuffer) {
	m.walk(0, func(member, value []byte) bool {
		copies.add(Element{Member: member, Value: value})
		return true
	})
	return copies
}

// spreadMembers is a hash or a set with a record for each member.
type spreadMembers struct{ *Key }

func (m spreadMembers) keyOf(member []byte) []byte {
	return m.tx.keep(m.records.Area.MemberKey(m.tx.keyBuffer[:0], m.generation, member))
}

func (m spreadMembers) get(member []byte) records.Record {
	return m.Key.get(m.keyOf(member), m.committedCount)
}

func (m spreadMembers) put(kind Type, member, value []byte) (added bool) {
	key := m.keyOf(member)
	old := m.Key.get(key, m.committedCount)
	changes := m.countPut(kind, member, value, old)
	if changes {
		m.records.Put(key, records.Present(value))
		m.noteListed(key, true)
	}
	if !old.Found {
		m.noteAdded(key)
	}
	return !old.Found
}

func (m spreadMembers) addNew(member []byte) {
	key := m.keyOf(member)
	m.resize(TypeSet, 1, len(member))
	m.records.PutNew(key, nil)
	m.noteCounted(key, +1)
	m.noteListed(key, true)
}

func (m spreadMembers) noteAdded(key []byte) {
	m.records.Tally(key, +1)
	m.noteCounted(key, +1)
	if m.count == records.ManyRecords {
		m.records.PrepareRanks(m.memberSpan(m.records.Area))
	}
}

func (m spreadMembers) remove(member []byte) bool {
	key := m.keyOf(member)
	old := m.Key.get(key, m.committedCount)
	if old.Found {
		m.records.Put(key, records.Absent)
		m.noteRemoved(key, len(member)+len(old.Value))
	}
	return old.Found
}

func (m spreadMembers) removePresent(member []byte) {
	key := m.keyOf(member)
	m.records.PutCold(key, records.Absent)
	m.noteRemoved(key, len(member))
}

func (m spreadMembers) noteRemoved(key []byte, size int) {
	m.records.Tally(key, -1)
	m.noteCounted(key, -1)
	m.noteListed(key, false)
	m.tx.live.removed++
	m.resize(m.kind, -1, -size)
}

func (m spreadMembers) inStepIsCheaper(gets int) bool {
	const stepsPerGet = 16
	return m.count/stepsPerGet <= gets
}

func (m spreadMembers) walk(cursor Cursor, visit func(member, value []byte) bool) {
	if list := m.listForWalk(); list != nil {
		list.walk(m.Key, cursor, visit)
	} else {
		m.walkRecords(m.memberSpan(m.records.Area).StartingAt(cursor), visit)
	}
}

func (m spreadMembers) walkRecords(keys records.Span, visit func(member, value []byte) bool) {
	if m.hidesFields() {
		m.walkLive(keys, visit)
		return
	}
	m.records.ScanCollection(keys, m.extent(), func(key, value []byte) bool {
		return visit(records.NameOfMemberKey(key), value)
	})
}

func (m spreadMembers) view() *View {
	if m.hidesFields() {
		return m.viewLive(m.count, always)
	}
	return m.viewRecords(m.memberSpan(m.records.Area), m.count, func(into *elementBuffer, key, value []byte) {
		into.add(Element{Member: records.NameOfMemberKey(key), Value: value})
	})
}
