package stream

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"lanternfall.example/tallow/internal/base/wire"
)

// A page is a node of a tree. Its items ascend by name, and each end counts from the start of the first.
//
//	page   height(1) count(2) end(2)*count item*count
//	item   varint(name length) name value
//
// A leaf has height 0. In a branch, a value is a child's number, and the name is the lowest that the child may hold.
// The first child also takes any lower name.
type page []byte

const pageHeaderBytes, endBytes = 3, 2

var emptyLeaf = page{0, 0, 0}

func (p page) isLeaf() bool { return p[0] == 0 }

func (p page) count() int { return int(binary.BigEndian.Uint16(p[1:])) }

func endAt(i int) int { return pageHeaderBytes + endBytes*i }

// offset is where an item starts among the items.
func (p page) offset(i int) int {
	if i == 0 {
		return 0
	}
	return int(binary.BigEndian.Uint16(p[endAt(i-1):]))
}

func (p page) item(i int) (name, value []byte) {
	return wire.SplitBytes(p[endAt(p.count()):][p.offset(i):p.offset(i+1)])
}

func (p page) name(i int) []byte {
	name, _ := p.item(i)
	return name
}

func (p page) value(i int) []byte {
	_, value := p.item(i)
	return value
}

func (p page) child(i int) uint64 { return binary.BigEndian.Uint64(p.value(i)) }

// search returns the place of a name in a leaf, or the child that it belongs to in a branch.
func (p page) search(name []byte) (at int, found bool) {
	if p.isLeaf() {
		return p.searchFrom(0, name)
	}
	if at, found = p.searchFrom(1, name); !found {
		at--
	}
	return at, false
}

// searchFrom looks at the two ends first, where a queue is busy.
func (p page) searchFrom(first int, name []byte) (at int, found bool) {
	count := p.count()
	if first == count || bytes.Compare(name, p.name(count-1)) > 0 {
		return count, false
	}
	if order := bytes.Compare(name, p.name(first)); order <= 0 {
		return first, order == 0
	}
	at, found = sort.Find(count-first, func(i int) int { return bytes.Compare(name, p.name(first+i)) })
	return first + at, found
}

func (p *page) insert(at int, name, value []byte) {
	var buffer [binary.MaxVarintLen16]byte
	length := binary.AppendUvarint(buffer[:0], uint64(len(name)))
	size, count, offset := len(length)+len(name)+len(value), p.count(), p.offset(at)
	start := endAt(count) + offset

	grown := slices.Grow(*p, endBytes+size)[:len(*p)+endBytes+size]
	copy(grown[start+endBytes+size:], grown[start:])
	copy(grown[endAt(at+1):], grown[endAt(at):start])
	_ = append(append(append(grown[:start+endBytes], length...), name...), value...)
	binary.BigEndian.PutUint16(grown[endAt(at):], uint16(offset))
	grown.recount(count+1, at, size)
	*p = grown
}

func (p *page) remove(from, to int) {
	count, start, stop := p.count(), p.offset(from), p.offset(to)
	*p = slices.Delete(*p, endAt(count)+start, endAt(count)+stop)
	*p = slices.Delete(*p, endAt(from), endAt(to))
	p.recount(count-(to-from), from, start-stop)
}

// recount sets the count, and moves the ends from one item on.
func (p page) recount(count, from, shift int) {
	binary.BigEndian.PutUint16(p[1:], uint16(count))
	for i := from; i < count; i++ {
		binary.BigEndian.PutUint16(p[endAt(i):], uint16(p.offset(i+1)+shift))
	}
}

// moveTail gives the items from one on to an empty page.
func (p *page) moveTail(from int, to *page) {
	(*to)[0] = (*p)[0]
	for i := from; i < p.count(); i++ {
		name, value := p.item(i)
		to.insert(i-from, name, value)
	}
	p.remove(from, p.count())
}

// Numbers have eight bytes each, so that removing something never lengthens a page.
func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

func numberAt(stored []byte, i int) uint64 { return binary.BigEndian.Uint64(stored[8*i:]) }
