package zset

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// sortItem is a member while Build sorts it. Comparing names in the arena would miss the
// cache some twenty times for each member. So items are radix-sorted on a 64-bit key: first the
// score, then, within each run of equal keys, the next eight bytes of the name.
type sortItem struct {
	key uint64
	ref ref
}

const (
	signBit  = 1 << 63
	keyBytes = 8
	// maxKeyedDepth bounds the recursion on names that share very long prefixes.
	maxKeyedDepth = 256
)

// scoreKey maps scores to integers in the same order.
func scoreKey(score float64) uint64 {
	raw := math.Float64bits(canonical(score))
	if raw&signBit != 0 {
		return ^raw
	}
	return raw | signBit
}

func keyScore(key uint64) float64 {
	if key&signBit == 0 {
		return math.Float64frombits(^key)
	}
	return math.Float64frombits(key &^ signBit)
}

// breakTies sorts each run of equal keys by name, from depth on. It leaves the keys as they were.
func breakTies(items []sortItem, names *nameArena, depth int) {
	for len(items) > 0 {
		key, tied := items[0].key, 1
		for tied < len(items) && items[tied].key == key {
			tied++
		}
		if tied > 1 {
			sortTied(items[:tied], names, depth)
			for i := range tied {
				items[i].key = key
			}
		}
		items = items[tied:]
	}
}

// sortTied sorts items whose names, padded with zeros, agree before depth.
func sortTied(items []sortItem, names *nameArena, depth int) {
	longest := 0
	for _, item := range items[:min(prefetchBatch, len(items))] {
		names.prefetch(item.ref)
	}
	for i := range items {
		if ahead := i + prefetchBatch; ahead < len(items) {
			names.prefetch(items[ahead].ref)
		}
		name := names.name(items[i].ref)
		longest = max(longest, len(name))
		items[i].key = nameKey(name[min(depth, len(name)):])
	}
	if depth < min(longest, maxKeyedDepth) {
		radixSort(items)
		breakTies(items, names, depth+keyBytes)
		return
	}
	slices.SortFunc(items, func(a, b sortItem) int { return bytes.Compare(names.name(a.ref), names.name(b.ref)) })
}

func nameKey(rest []byte) uint64 {
	if len(rest) >= keyBytes {
		return binary.BigEndian.Uint64(rest)
	}
	var padded [keyBytes]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint64(padded[:])
}

// radixSort sorts by key in place, on the highest eight bits in which keys differ, and recurs.
func radixSort(items []sortItem) {
	const fewItems, digitBits = 40, 8
	if len(items) <= fewItems {
		insertionSort(items)
		return
	}
	var differing uint64
	for _, item := range items {
		differing |= item.key ^ items[0].key
	}
	if differing == 0 {
		return
	}
	start := 0
	for _, end := range distribute(items, max(bits.Len64(differing)-digitBits, 0)) {
		if end-start > 1 {
			radixSort(items[start:end])
		}
		start = end
	}
}

// distribute groups items by one byte's worth of their keys, and returns where each group ends.
func distribute(items []sortItem, shift int) (ends [256]int) {
	for _, item := range items {
		ends[byte(item.key>>shift)]++
	}
	var next [256]int
	for digit := 1; digit < len(ends); digit++ {
		next[digit] = ends[digit-1]
		ends[digit] += ends[digit-1]
	}
	// Each swap settles one item. Not following the displaced one lets cache misses overlap.
	for unsettled := true; unsettled; {
		unsettled = false
		for digit, end := range ends {
			for i := next[digit]; i < end; i++ {
				target := &next[byte(items[i].key>>shift)]
				items[i], items[*target] = items[*target], items[i]
				*target++
				unsettled = true
			}
		}
	}
	return ends
}

func insertionSort(items []sortItem) {
	for i := 1; i < len(items); i++ {
		item, at := items[i], i
		for ; at > 0 && items[at-1].key > item.key; at-- {
			items[at] = items[at-1]
		}
		items[at] = item
	}
}
