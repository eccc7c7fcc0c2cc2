// Package hashindex finds small numbers by a hash, such as where a named record lies.
//
// Unlike Go's map it can prefetch, takes about 11 bytes an entry, and keeps its entries in order
// of hash. It holds no keys, so its user checks each match. It never grows in one big step.
package hashindex

import (
	"iter"
	"slices"
	"sort"
	"unsafe"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// Entry is a hash above its value, so entries sort by hash. Zero marks an empty slot, and
// must not be inserted.
type Entry uint64

const entryBytes = 8

// MakeEntry joins a hash and a value.
func MakeEntry(hash, value uint32) Entry { return Entry(hash)<<32 | Entry(value) }

// Hash returns the upper half.
func (e Entry) Hash() uint32 { return uint32(e >> 32) }

// Value returns the lower half.
func (e Entry) Value() uint32 { return uint32(e) }

// Loads of a segment, in percent. Small steps of growth keep an entry's share near 10 bytes,
// where doubling would swing it between 9 and 18.
const (
	maxLoad     = 87
	resizedLoad = 70
	minLoad     = 55
)

const (
	// SegmentEntries is the usual size at which a segment splits, which takes some 20 µs.
	SegmentEntries = 3000
	// maxDepth bounds the directory, whatever the hashes. Past it, segments just grow.
	maxDepth = 18
)

// segment holds the entries whose hashes start with the same depth bits. It probes linearly,
// keeps its slots in order of hash, and runs on past its last home slot instead of wrapping.
type segment struct {
	slots []Entry // the last is always empty
	homes uint32
	count uint32
	depth uint8
}

// home is the first slot that may hold a hash. It rises with the hash.
func (g *segment) home(hash uint32) int { return int(uint64(hash<<g.depth) * uint64(g.homes) >> 32) }

// seek returns the first slot from the hash's home on that is empty or not below the hash.
func (g *segment) seek(hash uint32) int {
	const mostProbes = 32
	home := g.home(hash)
	for i := home; i < home+mostProbes; i++ {
		if g.slots[i].stops(hash) {
			return i
		}
	}
	// Entries that come in order of hash, as a restore's do, crowd at one end of their segment until it splits.
	return home + sort.Search(len(g.slots)-home, func(i int) bool { return g.slots[home+i].stops(hash) })
}

// stops holds for every slot from the one that seek wants on.
func (e Entry) stops(hash uint32) bool { return e == 0 || e.Hash() >= hash }

func (g *segment) indexOf(wanted Entry) int {
	i := g.home(wanted.Hash())
	return i + slices.Index(g.slots[i:], wanted)
}

// Table uses extendible hashing: a directory, indexed by the first bits of the hash, points to
// segments. Growth touches one segment of a few thousand slots at a time.
type Table struct {
	directory    []*segment
	depth        uint8
	splitAt      uint32
	length       int
	segmentBytes int
}

// New returns a table with room for the expected number of entries.
func New(segmentEntries, expected int) Table {
	t := Table{splitAt: uint32(segmentEntries)}
	for expected>>t.depth > segmentEntries*3/4 && t.depth < maxDepth {
		t.depth++
	}
	t.directory = make([]*segment, 1<<t.depth)
	for i := range t.directory {
		t.directory[i] = t.newSegment(t.depth)
		t.refill(t.directory[i], nil, uint32(expected>>t.depth))
	}
	return t
}

// Len counts the entries.
func (t *Table) Len() int { return t.length }

// Bytes is the memory that the table points to.
func (t *Table) Bytes() int { return t.segmentBytes + len(t.directory)*int(unsafe.Sizeof(t)) }

func (t *Table) newSegment(depth uint8) *segment {
	t.segmentBytes += int(unsafe.Sizeof(segment{}))
	return &segment{depth: depth}
}

func (t *Table) setSlots(g *segment, slots []Entry) {
	t.segmentBytes += (cap(slots) - cap(g.slots)) * entryBytes
	g.slots = slots
}

func (t *Table) directoryIndex(hash uint32) int { return int(hash >> (32 - t.depth)) }

// span returns the run of the directory that points to a hash's segment.
func (t *Table) span(hash uint32) (from, to int) {
	width := 1 << (t.depth - t.segmentOf(hash).depth)
	from = t.directoryIndex(hash) &^ (width - 1)
	return from, from + width
}

func (t *Table) segmentOf(hash uint32) *segment { return t.directory[t.directoryIndex(hash)] }

// Prefetch readies a call that concerns a hash. It waits for the directory and the segment,
// so a loop that does nothing else lets those waits overlap too.
func (t *Table) Prefetch(hash uint32) {
	const usualProbes = 9 // two lines
	g := t.segmentOf(hash)
	slots := g.slots[g.home(hash):]
	prefetch.SharedSlice(slots[:min(usualProbes, len(slots))])
}

// PrefetchAll is Prefetch for a table whose segments are too many for the processor's cache. It fetches those first.
func (t *Table) PrefetchAll(hashes []uint32) {
	for _, hash := range hashes {
		prefetch.SharedValue(t.segmentOf(hash))
	}
	for _, hash := range hashes {
		t.Prefetch(hash)
	}
}

// Matches returns the entries with a hash. They are valid until the next change, and their
// values may be overwritten.
func (t *Table) Matches(hash uint32) []Entry {
	g := t.segmentOf(hash)
	from := g.seek(hash)
	to := from
	for g.slots[to] != 0 && g.slots[to].Hash() == hash {
		to++
	}
	return g.slots[from:to]
}

// Insert adds an entry that is not in the table.
func (t *Table) Insert(e Entry) {
	g := t.segmentOf(e.Hash())
	t.insertAt(g, g.seek(e.Hash()), e)
}

// InsertIfAlone adds an entry unless another has its hash, and reports whether it has.
func (t *Table) InsertIfAlone(e Entry) bool {
	g := t.segmentOf(e.Hash())
	i := g.seek(e.Hash())
	if g.slots[i] != 0 && g.slots[i].Hash() == e.Hash() {
		return false
	}
	t.insertAt(g, i, e)
	return true
}

func (t *Table) insertAt(g *segment, i int, e Entry) {
	for carried := e; carried != 0; i++ {
		carried, g.slots[i] = g.slots[i], carried
	}
	if i == len(g.slots) {
		t.setSlots(g, append(g.slots, 0))
	}
	g.count++
	t.length++
	switch {
	case g.count*100 <= g.homes*maxLoad:
	case g.count >= t.splitAt && g.depth < maxDepth:
		t.split(e.Hash())
	default:
		t.refill(g, g.slots, g.count)
	}
}

// Remove deletes an entry that is in the table.
func (t *Table) Remove(e Entry) {
	g := t.segmentOf(e.Hash())
	i := g.indexOf(e)
	for ; g.slots[i+1] != 0 && g.home(g.slots[i+1].Hash()) <= i; i++ {
		g.slots[i] = g.slots[i+1]
	}
	g.slots[i] = 0
	g.count--
	t.length--
	const slack = 8 // so that a tiny segment is not rebuilt at every removal
	if (g.count+slack)*100 < g.homes*minLoad {
		t.refill(g, g.slots, g.count)
	}
}

// Replace gives an entry that is in the table another value.
func (t *Table) Replace(e Entry, value uint32) {
	g := t.segmentOf(e.Hash())
	g.slots[g.indexOf(e)] = MakeEntry(e.Hash(), value)
}

// Clear removes every entry and keeps the room.
func (t *Table) Clear() {
	for _, g := range t.directory {
		if g.count > 0 {
			clear(g.slots)
			g.count = 0
		}
	}
	t.length = 0
}

// refill sizes a segment for a number of entries, and fills it from ordered slots.
func (t *Table) refill(g *segment, source []Entry, entries uint32) {
	homes := int(entries)*100/resizedLoad + 2
	slots := slices.Grow([]Entry(nil), homes+min(homes/4, 48)+1)
	slots = slots[:cap(slots)]
	g.homes, g.count = uint32(homes), 0
	next := 0
	for _, e := range source {
		if e == 0 {
			continue
		}
		next = max(next, g.home(e.Hash()))
		slots[next] = e
		if next++; next == len(slots) {
			slots = append(slots, 0)
		}
		g.count++
	}
	t.setSlots(g, slots)
}

// split divides a hash's segment by the next bit.
func (t *Table) split(hash uint32) {
	low := t.segmentOf(hash)
	if low.depth == t.depth {
		t.doubleDirectory()
	}
	from, to := t.span(hash)
	source, total := low.slots, low.count
	var cut int
	var lowCount uint32
	for ; cut < len(source) && source[cut].Hash()<<low.depth>>31 == 0; cut++ {
		if source[cut] != 0 {
			lowCount++
		}
	}
	low.depth++
	high := t.newSegment(low.depth)
	t.refill(low, source[:cut], lowCount)
	t.refill(high, source[cut:], total-lowCount)
	for i := (from + to) / 2; i < to; i++ {
		t.directory[i] = high
	}
}

func (t *Table) doubleDirectory() {
	doubled := make([]*segment, 2*len(t.directory))
	for i := range doubled {
		doubled[i] = t.directory[i/2]
	}
	t.directory = doubled
	t.depth++
}

// From yields the entries whose hash is at least the one given, in order of hash.
func (t *Table) From(hash uint32) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for from := hash; ; {
			g := t.segmentOf(from)
			for _, e := range g.slots[g.seek(from):] {
				if e != 0 && !yield(e) {
					return
				}
			}
			_, next := t.span(from)
			if next == len(t.directory) {
				return
			}
			from = uint32(next) << (32 - t.depth)
		}
	}
}
