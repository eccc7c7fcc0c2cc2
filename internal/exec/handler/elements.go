package handler

import (
	"iter"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/data/values"
)

// elementsOf walks a collection of any type. Members of a plain set score 1. An
// element is valid until the next one.
func (c *run) elementsOf(key *values.Key) iter.Seq[values.Element] {
	return func(visit func(values.Element) bool) {
		unscored := !key.Type().Traits().Shape.Paired()
		key.All(func(element values.Element) bool {
			c.Tx.VisitOne(len(element.Member) + len(element.Value))
			if unscored {
				element.Score = 1
			}
			return visit(element)
		})
	}
}

// detach copies an element out of the store's memory, unless the call has built too much.
func (c *run) detach(element values.Element) values.Element {
	if !c.canHold(len(element.Member) + len(element.Value)) {
		return values.Element{}
	}
	element.Member, element.Value = c.keep(element.Member), c.keep(element.Value)
	return element
}

// keep copies bytes into slabs that grow with the result, since an allocation for each would cost more than the copy.
func (c *run) keep(text []byte) []byte {
	const largestSlab = 64 << 10
	if len(text) == 0 || len(text) > largestSlab/16 {
		return c.Tx.Clone(text)
	}
	if len(text) > cap(c.slab)-len(c.slab) {
		c.slab = make([]byte, 0, min(2*cap(c.slab)+16*len(text), largestSlab))
	}
	c.slab = append(c.slab, text...)
	return slices.Clip(c.slab[len(c.slab)-len(text):])
}

// asString spares a copy of bytes that keep has returned, which nothing changes.
func asString(kept []byte) string { return unsafe.String(unsafe.SliceData(kept), len(kept)) }

// sort orders detached elements.
func (c *run) sort(elements []values.Element, compare func(a, b values.Element) int) {
	c.Tx.Compute(len(elements), func() { slices.SortFunc(elements, compare) })
}

// collect copies a whole collection.
func (c *run) collect(key *values.Key) []values.Element {
	if !c.canBuild(key.Len()) {
		return nil
	}
	all := values.Grow[values.Element](c.Tx, nil, key.Len())
	for element := range c.elementsOf(key) {
		all = append(all, c.detach(element))
		if !c.ok() {
			return nil
		}
	}
	return all
}

// replaceWith makes key a set, list or sorted set of elements, without an
// expiry, and replies with its length. It does nothing if building them failed.
// No member of a set or a sorted set may be repeated.
func (c *run) replaceWith(key *values.Key, kind values.Type, elements []values.Element) {
	if !c.ok() {
		return
	}
	key.Delete()
	switch kind {
	case values.TypeSet:
		key.Set().Fill(elements)
	case values.TypeList:
		key.List().Fill(elements)
	default:
		key.SortedSet().Fill(elements)
	}
	c.count(len(elements))
}
