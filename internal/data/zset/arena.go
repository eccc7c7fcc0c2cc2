package zset

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// A record holds one member:
//
//	| leaf 4 | name |
//
// A page holds names of one length. One of longName bytes or more has a page to itself.
const (
	recordHeaderBytes = 4
	longName          = 255
	pageRecords       = 256
	maxPages          = 1<<32/pageRecords - 1
)

// ref names a record: its page's number times pageRecords, plus its place in the page. It is never 0.
type ref uint32

type pageID uint32

func makeRef(id pageID, index int) ref { return ref(id)*pageRecords + ref(index) }
func (r ref) page() pageID             { return pageID(r / pageRecords) }

type page struct {
	records  []byte
	stride   uint32
	previous pageID // the page of the same stride that filled up before this one
}

func (p *page) len() int { return len(p.records) / int(p.stride) }

func (p *page) nameBytes() uint32 { return p.stride - recordHeaderBytes }

// nameArena stores the names of a large set. Only the newest page of each size has room, since a
// removal fills its hole with that page's last record. So churn cannot fragment the arena.
type nameArena struct {
	pages       registry[pageID, page]
	newest      [longName]pageID // by the length of the names
	recordBytes int
}

func (a *nameArena) bytes() int { return a.recordBytes + a.pages.bytes() }

func (a *nameArena) record(r ref) []byte {
	p := a.pages.at(r.page())
	start := uint32(r%pageRecords) * p.stride
	return p.records[start : start+p.stride : start+p.stride]
}

func (a *nameArena) name(r ref) []byte { return a.record(r)[recordHeaderBytes:] }

func (a *nameArena) leaf(r ref) nodeID { return nodeID(binary.LittleEndian.Uint32(a.record(r))) }

func (a *nameArena) setLeaf(r ref, leaf nodeID) {
	binary.LittleEndian.PutUint32(a.record(r), uint32(leaf))
}

func (a *nameArena) add(name []byte) ref {
	id := a.pageFor(name)
	p := a.pages.at(id)
	index, start := p.len(), len(p.records)
	a.recordBytes -= cap(p.records)
	p.records = slices.Grow(p.records, int(p.stride))[:start+int(p.stride)]
	a.recordBytes += cap(p.records)
	copy(p.records[start+recordHeaderBytes:], name)
	return makeRef(id, index)
}

// rest returns the memory for the page after a full one, if its slab has that.
func (p *page) rest() []byte {
	if size := pageRecords * int(p.stride); cap(p.records) >= 2*size {
		return p.records[size:size]
	}
	return nil
}

// roomAfter returns the memory of a new page. The first of a size gets none, and grows gradually,
// because a modest set may have names of many sizes. So may a large one, and each size has a slab in use.
func (a *nameArena) roomAfter(previous pageID) []byte {
	if previous == 0 {
		return nil
	}
	p := a.pages.at(previous)
	room := p.rest()
	if room == nil {
		size := pageRecords * int(p.stride)
		room = slices.Grow(room, max(min(a.recordBytes/longName, mostSlabBytes)/size, 1)*size)
		a.recordBytes += cap(room)
	}
	return room
}

// ownBytes returns the size of a page's slab if the page is its first, and otherwise 0.
func (a *nameArena) ownBytes(p *page) int {
	if p.previous != 0 && unsafe.SliceData(a.pages.at(p.previous).rest()) == unsafe.SliceData(p.records) {
		return 0
	}
	return cap(p.records)
}

// pageFor returns a page with room for the name.
func (a *nameArena) pageFor(name []byte) pageID {
	size := uint32(recordHeaderBytes + len(name))
	if len(name) >= longName {
		return a.addPage(page{stride: size})
	}
	newest := &a.newest[len(name)]
	if *newest == 0 || a.pages.at(*newest).len() == pageRecords {
		*newest = a.addPage(page{records: a.roomAfter(*newest), stride: size, previous: *newest})
	}
	return *newest
}

// addPage runs out of numbers only past 4 billion short names or 16 million long ones.
func (a *nameArena) addPage(p page) pageID {
	if a.pages.len() == maxPages {
		panic("collection: too many members in one sorted set")
	}
	return a.pages.add(p)
}

// remove frees a record. It returns the former ref of the record that now lies at r, or r itself
// if none moved.
func (a *nameArena) remove(r ref) (moved ref) {
	length := a.pages.at(r.page()).nameBytes()
	if length >= longName {
		a.removePage(r.page())
		return r
	}
	newest := &a.newest[length]
	id := *newest
	p := a.pages.at(id)
	moved = makeRef(id, p.len()-1)
	copy(a.record(r), a.record(moved))
	if p.records = p.records[:len(p.records)-int(p.stride)]; len(p.records) == 0 {
		*newest = p.previous
		a.removePage(id)
	}
	return moved
}

func (a *nameArena) removePage(id pageID) {
	a.recordBytes -= a.ownBytes(a.pages.at(id))
	a.pages.remove(id)
}

// all visits the records of an arena from which none has been removed.
func (a *nameArena) all(visit func(ref, []byte) bool) {
	for id := pageID(1); id <= a.pages.last; id++ {
		for index := range a.pages.at(id).len() {
			if r := makeRef(id, index); !visit(r, a.name(r)) {
				return
			}
		}
	}
}

// adopt shares another arena's pages, and returns what must be added to its refs. Neither may have had a removal.
// This one's newest pages keep their room, which is used once the pages after them have emptied.
func (a *nameArena) adopt(other *nameArena) (offset ref) {
	offset = makeRef(a.pages.last, 0)
	for id := pageID(1); id <= other.pages.last; id++ {
		p := *other.pages.at(id)
		if length := p.nameBytes(); length < longName {
			p.previous = a.newest[length]
			a.newest[length] = a.addPage(p)
		} else {
			a.addPage(p)
		}
	}
	a.recordBytes += other.recordBytes
	return offset
}
