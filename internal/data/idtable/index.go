package idtable

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// tag is the 40 bits of a digest that the index keeps, at the top of an entry. With 20,000 IDs a
// second on the node, one fresh ID in 100 million matches another's tag and costs a needless read.
type tag hashindex.Entry

// tagFactor keeps clients from choosing IDs that crowd one part of the index.
var tagFactor = rand.Uint64() | 1

func tagOf(digest Digest) tag {
	mixed := binary.LittleEndian.Uint64(digest[digestBytes-8:]) * tagFactor
	return tag(max(mixed&^locatorMask, locatorMask+1)) // no entry may be 0
}

func (t tag) hash() uint32 { return hashindex.Entry(t).Hash() }

func (t tag) entry(page locator) hashindex.Entry { return hashindex.Entry(t) | hashindex.Entry(page) }

// locator is the first three bytes of a page's name: enough to seek to the page.
type locator uint32

const (
	locatorMask = 1<<24 - 1
	// anyPage stands for a tag that was seen in more than one page.
	anyPage locator = 0
)

func locatorOf(pageName Digest) locator { return locator(binary.BigEndian.Uint32(pageName[:]) >> 8) }

// prefix returns what the names of the located pages start with.
func (l locator) prefix() []byte {
	if l == anyPage {
		return nil
	}
	return []byte{byte(l >> 16), byte(l >> 8), byte(l)}
}

// tableNumber tells apart the tables that ever used an index.
type tableNumber uint64

// These estimate a slice's memory beside its table.
const (
	missCountBytes  = 32
	sliceIndexBytes = 256
)

// sliceIndex locates the records of one slice, for all of a node's tables together.
type sliceIndex struct {
	slice slice
	pages hashindex.Table
	// misses counts each table's lookups that this slice could not answer, because it may lack
	// some of the table's records. At missesBeforeLoad they have all been read back.
	misses   map[tableNumber]int
	lastUsed uint64
	// complete says that no record of the slice has ever been evicted.
	complete bool
	// spared says that it is busy, so trim leaves it alone.
	spared bool
}

func (s *sliceIndex) bytes() int {
	return sliceIndexBytes + s.pages.Bytes() + len(s.misses)*missCountBytes
}

// locate returns the page that may hold a tag's record.
func (s *sliceIndex) locate(wanted tag) (page locator, tagged bool) {
	for _, match := range s.pages.Matches(wanted.hash()) {
		if tag(match&^locatorMask) == wanted {
			return locator(match & locatorMask), true
		}
	}
	return anyPage, false
}

func (s *sliceIndex) add(t tag, page locator) {
	if s.pages.InsertIfAlone(t.entry(page)) {
		return
	}
	if earlier, seen := s.locate(t); !seen {
		s.pages.Insert(t.entry(page))
	} else if earlier != page {
		s.pages.Replace(t.entry(earlier), t.entry(anyPage).Value())
	}
}

// Index is a node's cache of where request IDs lie. It only ever saves reads: no outcome
// depends on what it holds. Sharing it makes 2,500 quiet partitions cost what one busy one does.
type Index struct {
	budget int
	bytes  int
	slices []*sliceIndex // oldest first
	// completeFrom is the first slice from which on nothing was evicted.
	completeFrom slice
	latest       *sliceIndex // the last one used, which is never evicted
	uses         uint64
	// busyBytes is the memory of the busy slices, as of the last trim. They lie outside the budget.
	busyBytes int
	busyUntil uint64 // the use at which to count them again
	tables    atomic.Uint64
}

// NewIndex returns an index that stays within budgetBytes, but for the latest slice and busy ones. An ID
// takes about 12 bytes, so 32 MiB covers the last two minutes at 20,000 writes a second.
func NewIndex(budgetBytes int) *Index {
	return &Index{budget: budgetBytes}
}

// Bytes estimates the memory in use.
func (x *Index) Bytes() int { return x.bytes }

func (x *Index) search(s slice) (at int, found bool) {
	return slices.BinarySearchFunc(x.slices, s, func(held *sliceIndex, s slice) int { return cmp.Compare(held.slice, s) })
}

// crowdedIDs bounds a slice, which cannot be evicted while it is in use. No node makes that many
// in a slice's time, so only clients that give all their IDs one date can reach it.
const crowdedIDs = 1 << 20

func (x *Index) crowded(s slice) bool {
	held := x.find(s)
	return held != nil && held.pages.Len() >= crowdedIDs
}

// find returns a slice's index, or nil.
func (x *Index) find(s slice) *sliceIndex {
	if x.latest != nil && x.latest.slice == s {
		return x.latest
	}
	if at, found := x.search(s); found {
		return x.slices[at]
	}
	return nil
}

// use returns a slice's index, creating it if need be.
func (x *Index) use(s slice) *sliceIndex {
	x.uses++
	if x.latest != nil && x.latest.slice == s {
		x.latest.lastUsed = x.uses
		return x.latest
	}
	at, found := x.search(s)
	if !found {
		created := &sliceIndex{slice: s, pages: hashindex.New(hashindex.SegmentEntries, x.expected(s, at)), misses: map[tableNumber]int{}}
		created.complete = s >= x.completeFrom
		x.slices = slices.Insert(x.slices, at, created)
		x.bytes += created.bytes()
	}
	x.latest = x.slices[at]
	x.latest.lastUsed = x.uses
	return x.latest
}

// expected guesses that a new slice will hold about as many IDs as the one before, which saves
// growing its table. The bound keeps the allocation short.
func (x *Index) expected(s slice, at int) int {
	const mostExpected = 1 << 16
	if at == 0 || x.slices[at-1].slice != s-1 {
		return 0
	}
	return min(x.slices[at-1].pages.Len(), mostExpected)
}

func (x *Index) add(held *sliceIndex, digest Digest, page locator) {
	x.bytes -= held.pages.Bytes()
	held.add(tagOf(digest), page)
	x.bytes += held.pages.Bytes()
}

// adderTo returns a visitor of entries that adds each to a slice.
func (x *Index) adderTo(held *sliceIndex) func(slice, Digest, entry) bool {
	return func(_ slice, page Digest, e entry) bool {
		x.add(held, e.digest, locatorOf(page))
		return true
	}
}

// Prefetch readies the processor for the look-up of a request.
func (x *Index) Prefetch(unixMilliseconds int64, digest Digest) {
	if held := x.find(sliceOf(unixMilliseconds)); held != nil {
		held.pages.Prefetch(tagOf(digest).hash())
	}
}

func (x *Index) countMiss(held *sliceIndex, table tableNumber) {
	if held.misses[table]++; held.misses[table] == 1 {
		x.bytes += missCountBytes
	}
}

// markLoaded notes that a slice lacks none of a table's records.
func (x *Index) markLoaded(held *sliceIndex, table tableNumber) {
	x.countMiss(held, table)
	held.misses[table] = missesBeforeLoad
}

// A busy slice is large and still in use, as when a job gives all its writes one date. Evicting it would have the
// job's next write read it all back. So it stays until there have been as many look-ups elsewhere as it has IDs.
const (
	leastBusyIDs = 1 << 15
	// mostBusyBytes is room for one crowded slice and a half.
	mostBusyBytes = 24 << 20
)

func (x *Index) isBusy(held *sliceIndex) bool {
	count := held.pages.Len()
	return count >= leastBusyIDs && x.uses-held.lastUsed < uint64(count)
}

// trim evicts down to the budget.
func (x *Index) trim() {
	for x.bytes-x.busyBytes > x.budget || x.busyBytes > 0 && x.uses >= x.busyUntil {
		x.countBusy()
		victim := x.victim()
		if victim < 0 || x.bytes-x.busyBytes <= x.budget {
			return
		}
		x.evict(victim)
	}
}

func (x *Index) countBusy() {
	x.busyBytes, x.busyUntil = 0, x.uses+leastBusyIDs
	for _, held := range x.slices {
		held.spared = x.isBusy(held) && x.busyBytes+held.bytes() <= mostBusyBytes
		if held.spared {
			x.busyBytes += held.bytes()
		}
	}
}

// victim picks the least recently used among the oldest complete slice and those before it, or returns -1.
// Complete slices thus go in time order, which one watermark can describe.
func (x *Index) victim() int {
	victim := -1
	for i, held := range x.slices {
		if held == x.latest || held.spared {
			continue
		}
		if victim < 0 || held.lastUsed < x.slices[victim].lastUsed {
			victim = i
		}
		if held.slice >= x.completeFrom {
			break
		}
	}
	return victim
}

// release frees the slices before the given one.
func (x *Index) release(before slice) {
	for len(x.slices) > 0 && x.slices[0].slice < before && x.slices[0] != x.latest {
		x.evict(0)
	}
}

func (x *Index) evict(at int) {
	x.completeFrom = max(x.completeFrom, x.slices[at].slice+1)
	x.bytes -= x.slices[at].bytes()
	if x.slices[at].spared {
		x.busyBytes = 0 // until they are counted again
	}
	x.slices = slices.Delete(x.slices, at, at+1)
}
