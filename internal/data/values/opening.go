package values

import (
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// openedSets is the memory of the sorted sets that a call uses together, and that of the largest.
type openedSets struct{ bytes, largest int64 }

func (o *openedSets) add(size int64) { o.bytes, o.largest = o.bytes+size, max(o.largest, size) }

// exceed applies OpenLimit. However large one set is, it can be opened, and some small ones beside it.
func (o *openedSets) exceed(limits *limits) bool {
	const smallSetsShare = 8
	return limits.SortedSetBytes != 0 && o.bytes > max(limits.SortedSetBytes, o.largest+limits.CallBytes/smallSetsShare)
}

// An Opening adds up sorted sets as the meter would, but by their headers in memory, and without loading them.
// It leaves out those that are stored in one record.
type Opening struct {
	sets openedSets
	seen []records.Generation
	// Partial says that the header of some key was not in memory.
	Partial bool
}

// Add counts a key if it is a sorted set, and has been neither added nor excluded.
func (o *Opening) Add(p *Partition, key []byte) { o.sets.add(o.see(p, key)) }

// Exclude keeps a key from being counted from now on.
func (o *Opening) Exclude(p *Partition, key []byte) { o.see(p, key) }

// see returns the memory of a sorted set when it first meets it, and otherwise 0.
func (o *Opening) see(p *Partition, key []byte) int64 {
	l, known := p.peekKey(key)
	o.Partial = o.Partial || !known
	isStoredSet := known && l.kind == TypeSortedSet && l.spread() && !l.expiredAt(p.State().OwnTime)
	if !isStoredSet || slices.Contains(o.seen, l.generation) {
		return 0
	}
	o.seen = append(o.seen, l.generation)
	return l.sortedSetMemory()
}

// Exceeds reports whether the meter would refuse a call that opened them all.
func (o *Opening) Exceeds(p *Partition) bool {
	var limits limits
	limits.set(&p.State().Settings)
	return o.sets.exceed(&limits)
}
