package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"lanternfall.example/tallow/internal/base/background"
	"lanternfall.example/tallow/internal/base/hashindex"
	"lanternfall.example/tallow/internal/base/prefetch"
)

// A layer holds changes on their way to Pebble, of which the last one for each key counts. Once it
// is cut, the committer reads it and the core changes nothing in it but groups.
type layer struct {
	arena   []byte
	changes []change
	index   hashindex.Table // of the changes that were put, and not just added
	// cleared lists spans to delete. Reads ignore it: they never look into a cleared
	// span, except at keys that have been written again since.
	cleared []Span
	// groups sorts the changes of those groups that have been scanned. Most never
	// are, so writes don't pay for order.
	groups map[string]*sortedGroup
	// sorted is set if the layer was one large change set, or is a snapshot's copy. It has the latest
	// change to each key, in order. Such a layer is never reused, so any goroutine may scan it once it is cut.
	sorted     []int32
	heldMemory heldMemory
	// replyBytes is how much of the arena the whole parts of a long reply take.
	replyBytes int
	// freed lists the areas whose last records the layer clears.
	freed []Area
	// heldBack says that it was cut behind a job. Such a layer is never reused either.
	heldBack bool
	loan     *loan // set once a snapshot has kept it
	// committed says that Pebble has been given it ahead of its task, with others. It belongs to the committer.
	committed bool
}

type change struct {
	offset     int // of the key in the arena; the value follows it
	keyBytes   int32
	valueBytes int32
	room       int32  // for the value
	clears     int32  // how many spans had been cleared when it was written
	group      uint32 // see digestGroup
	found      bool
	added      bool // see markAdded
}

// changeOverhead is the memory of a change and of its entry in the index.
const changeOverhead = 48

type sortedGroup struct {
	changes []int32
	seen    int // how many of the layer's changes have been considered
}

func newLayer() *layer {
	return &layer{index: hashindex.New(hashindex.SegmentEntries, 0), groups: map[string]*sortedGroup{}}
}

func (l *layer) reset() {
	l.index.Clear()
	l.truncate()
}

// truncate is reset for a layer whose index is empty.
func (l *layer) truncate() {
	if len(l.groups) > 0 {
		clear(l.groups)
	}
	l.arena, l.changes, l.cleared, l.freed = l.arena[:0], l.changes[:0], nil, nil
}

func (l *layer) bytes() int64 {
	return int64(len(l.arena) + (len(l.changes)+len(l.cleared))*changeOverhead)
}

func (l *layer) key(number int32) []byte {
	c := &l.changes[number]
	return l.arena[c.offset : c.offset+int(c.keyBytes)]
}

func (l *layer) record(number int32) Record {
	c := &l.changes[number]
	start := c.offset + int(c.keyBytes)
	return Record{slices.Clip(l.arena[start : start+int(c.valueBytes)]), c.found}
}

func indexEntry(hash uint32, number int32) hashindex.Entry {
	return hashindex.MakeEntry(hash, uint32(number+1))
}

// find returns the number of the change that put the key, or -1.
func (l *layer) find(key []byte, hash uint32) int32 {
	for _, match := range l.index.Matches(hash) {
		if number := int32(match.Value()) - 1; bytes.Equal(l.key(number), key) {
			return number
		}
	}
	return -1
}

// prefetchEnd readies the processor for an add.
func (l *layer) prefetchEnd() {
	const usualChangeBytes = 192
	prefetch.Slice(l.arena[len(l.arena):min(len(l.arena)+usualChangeBytes, cap(l.arena))])
	prefetch.Slice(l.changes[len(l.changes):min(len(l.changes)+1, cap(l.changes))])
}

// add appends a change that only scans will see, and so touches no memory but the layer's end.
// A key is either always added or always put.
func (l *layer) add(key []byte, r Record) {
	prefix := groupOf(key)
	if last := int32(len(l.changes)) - 1; last >= 0 && bytes.HasPrefix(l.key(last), prefix) { // as on a hot board
		l.addInGroup(key, r, l.changes[last].group)
	} else {
		l.addInGroup(key, r, digestGroup(prefix))
	}
}

func (l *layer) addInGroup(key []byte, r Record, group uint32) {
	size := int32(len(r.Value))
	l.reserve(len(key)+len(r.Value), 1)
	l.changes = l.changes[:len(l.changes)+1]
	c := &l.changes[len(l.changes)-1]
	c.offset, c.keyBytes, c.valueBytes, c.room = len(l.arena), int32(len(key)), size, size
	c.clears, c.group, c.found, c.added = int32(len(l.cleared)), group, r.Found, false
	l.arena = append(append(l.arena, key...), r.Value...)
}

// reserve makes room for more. It doubles a layer of the usual size, where append would copy it several times as often.
func (l *layer) reserve(bytes, changes int) {
	if len(l.arena)+bytes > cap(l.arena) {
		l.arena = slices.Grow(l.arena, max(bytes, min(len(l.arena), mebibyte/2)))
	}
	if len(l.changes)+changes > cap(l.changes) {
		l.changes = slices.Grow(l.changes, max(changes, min(len(l.changes), 4096)))
	}
}

// put replaces the key's earlier change, if there is one, and returns the change's number.
func (l *layer) put(key []byte, hash uint32, r Record) int32 {
	if number := l.find(key, hash); number >= 0 {
		l.overwrite(number, key, r)
		return number
	}
	number := int32(len(l.changes))
	l.index.Insert(indexEntry(hash, number))
	l.add(key, r)
	return number
}

// overwrite gives a change another record.
func (l *layer) overwrite(number int32, key []byte, r Record) {
	c := &l.changes[number]
	c.valueBytes, c.found, c.clears = int32(len(r.Value)), r.Found, int32(len(l.cleared))
	if c.valueBytes <= c.room {
		copy(l.arena[c.offset+len(key):], r.Value)
		return
	}
	if start := c.offset + len(key); start+int(c.room) == len(l.arena) {
		l.arena, c.room = append(l.arena[:start], r.Value...), c.valueBytes
		return
	}
	spare := len(r.Value) / 4 // a value that has grown once will probably grow again
	c.offset, c.room = len(l.arena), int32(len(r.Value)+spare)
	l.arena = append(append(append(l.arena, key...), r.Value...), make([]byte, spare)...)
}

// digestGroup lets a scan pass other groups' changes without reading their keys.
func digestGroup(prefix []byte) uint32 { return hashKey(prefix) }

// A sortKey is a change with the start of its key, which settles nearly every comparison.
type sortKey struct {
	high, low uint64
	number    int32
}

// sortChanges sorts changes in place by key, and those of one key from the latest to the first.
func (l *layer) sortChanges(numbers []int32, offCore bool) {
	keys := make([]sortKey, len(numbers))
	for i, number := range numbers {
		var start [16]byte
		copy(start[:], l.key(number))
		keys[i] = sortKey{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), number}
	}
	var steps background.Steps
	slices.SortFunc(keys, func(a, b sortKey) int {
		if offCore {
			steps.GiveWayEvery(sortComparisons)
		}
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(bytes.Compare(l.key(a.number), l.key(b.number)), cmp.Compare(b.number, a.number))
	})
	for i, key := range keys {
		numbers[i] = key.number
	}
}

// prefetchAhead is for each step of a walk through sorted changes, which lie all over the layer.
func (l *layer) prefetchAhead(sorted []int32) {
	const ahead = 8
	if len(sorted) > 2*ahead {
		prefetch.SharedValue(&l.changes[sorted[2*ahead]])
		prefetch.SharedSlice(l.key(sorted[ahead]))
	}
}

func (l *layer) sameKey(a, b int32) bool { return bytes.Equal(l.key(a), l.key(b)) }

// search returns how many of the sorted changes come before key.
func (l *layer) search(sorted []int32, key []byte) int {
	return sort.Search(len(sorted), func(i int) bool { return bytes.Compare(l.key(sorted[i]), key) >= 0 })
}

func (l *layer) narrow(sorted []int32, keys Span) []int32 {
	sorted = sorted[l.search(sorted, keys.From):]
	return sorted[:l.search(sorted, keys.To)]
}

// within returns, in key order, the changes in a span that lies inside one group.
func (l *layer) within(keys Span) []int32 {
	if l.sorted != nil {
		return l.narrow(l.sorted, keys)
	}
	prefix := groupOf(keys.From)
	group := l.groups[string(prefix)]
	if group == nil {
		group = &sortedGroup{}
		l.groups[string(prefix)] = group
	}
	var fresh []int32
	for digest := digestGroup(prefix); group.seen < len(l.changes); group.seen++ {
		if number := int32(group.seen); l.changes[number].group == digest && bytes.HasPrefix(l.key(number), prefix) {
			fresh = append(fresh, number)
		}
	}
	l.sortChanges(fresh, false)
	group.changes = l.merge(group.changes, slices.CompactFunc(fresh, l.sameKey))
	return l.narrow(group.changes, keys)
}

// unsorted returns how many changes within would have to look at.
func (l *layer) unsorted(keys Span) int {
	if group := l.groups[string(groupOf(keys.From))]; group != nil {
		return len(l.changes) - group.seen
	}
	return len(l.changes)
}

// countGroup returns about how many changes lie in a span's group.
func (l *layer) countGroup(keys Span) (count int) {
	digest := digestGroup(groupOf(keys.From))
	for i := range l.changes {
		if l.changes[i].group == digest {
			count++
		}
	}
	return count
}

// inOrder returns all changes, in the order of sortChanges. It runs off the core.
func (l *layer) inOrder() []int32 {
	sorted := make([]int32, len(l.changes))
	for i := range sorted {
		sorted[i] = int32(i)
	}
	l.sortChanges(sorted, true)
	return sorted
}

// backlogBytes is what a cut layer counts for in congestion. A large change set holds its own memory, and holds up no other write.
func (l *layer) backlogBytes() int64 {
	if l.sorted != nil {
		return 0
	}
	return l.bytes()
}

// merge lays sorted changes over others in place, moving each old one at most once.
func (l *layer) merge(old, fresh []int32) []int32 {
	fresh = slices.DeleteFunc(fresh, func(number int32) bool {
		at := l.search(old, l.key(number))
		replaces := at < len(old) && l.sameKey(old[at], number)
		if replaces {
			old[at] = number
		}
		return replaces
	})
	end := len(old)
	merged := append(old, fresh...)
	for i, number := range slices.Backward(fresh) {
		at := l.search(merged[:end], l.key(number))
		copy(merged[at+i+1:], merged[at:end])
		merged[at+i], end = number, at
	}
	return merged
}

// surviving returns, in the order of sortChanges, the changes that no later clear has undone.
func (l *layer) surviving() []int32 {
	sorted := l.inOrder()
	undone := make([]bool, len(l.changes))
	for i, keys := range l.cleared {
		for _, number := range l.narrow(sorted, keys) {
			undone[number] = undone[number] || int(l.changes[number].clears) <= i
		}
	}
	return slices.DeleteFunc(sorted, func(number int32) bool { return undone[number] })
}
