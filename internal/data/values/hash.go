package values

import (
	"iter"
	"slices"
)

// A hash is ordered, and always packed, until it first outgrows these. That is part of its
// logical state: replies depend on it, so it is no option, and snapshots carry it.
const (
	maxOrderedFields = 128
	maxOrderedBytes  = 8 * kibibyte
)

// Hash is a key seen as a hash. A small one keeps its fields in the order of insertion, as
// programs written for Redis expect. Once it has grown they are in canonical order, for good.
type Hash struct{ key *Key }

// Hash returns the key as a hash.
func (k *Key) Hash() Hash {
	k.expect(TypeHash)
	return Hash{k}
}

// Len counts the fields.
func (h Hash) Len() int { return h.key.count }

// Get returns a field's value.
func (h Hash) Get(field []byte) ([]byte, bool) {
	if h.key.hasLapsed(field) {
		return nil, false
	}
	r := h.key.members().get(field)
	if !r.Found {
		return nil, false
	}
	h.key.tx.VisitLong(len(r.Value))
	return r.Value, true
}

// Put sets a field without an expiry, and reports whether it is new.
func (h Hash) Put(field, value []byte) (added bool) {
	h.key.chargeWrite(len(field) + len(value))
	h.key.clearExpiry(field)
	if start := h.key.standIn(value); start != nil {
		added = h.key.members().put(TypeHash, field, start)
	}
	return h.key.members().put(TypeHash, field, value) || added
}

// Remove deletes a field, and reports whether there was one.
func (h Hash) Remove(field []byte) bool {
	h.key.chargeRemoval(len(field))
	h.key.clearExpiry(field)
	return h.key.members().remove(field)
}

// All yields the fields and their values.
func (h Hash) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(field, value []byte) bool) { h.key.walkMembers(0, yield) }
}

// Scan visits about count fields from a cursor, where 0 starts, and returns the next cursor, where 0 ends.
func (h Hash) Scan(cursor Cursor, count int, visit func(field, value []byte)) Cursor {
	return h.key.scanMembers(cursor, count, visit)
}

// View returns the whole hash as it is now.
func (h Hash) View() *View { return h.key.members().view() }

// dropOrderIfFull puts an ordered hash that has grown too large into canonical order.
func (k *Key) dropOrderIfFull() {
	if k.count > maxOrderedFields || k.size > maxOrderedBytes {
		Hash{k}.DropOrder()
	}
}

// DropOrder puts the fields into canonical order for good, as if the hash had grown.
func (h Hash) DropOrder() {
	k := h.key
	if !k.ordered {
		return
	}
	k.touch()
	fields := packedMembers{k}.copies()
	slices.SortFunc(fields.elements, func(a, b Element) int { return CompareNames(a.Member, b.Member) })
	k.ordered, k.buffer = false, k.buffer[:0]
	for _, field := range fields.elements {
		k.buffer = appendElement(k.buffer, TypeHash, field.Member, field.Value)
	}
	k.packed, k.owned = k.buffer, true
}
