package values

import (
	"math/bits"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// A gapIndex stands in for a liveList where the live members are too many. It divides a collection's records into
// short segments and counts the live members of each, so a walk passes one segment's dead ones at most for each that it finds.
type gapIndex struct {
	// starts has each segment's first cursor, from 0.
	starts []Cursor
	// sums is a Fenwick tree of the counts, from index 1.
	sums []int
	// additionsLeft is how many members may be added before some segments may have grown too long.
	additionsLeft int
}

const recordsPerSegment, segmentBytes = 32, 16

// indexGaps passes all the records once.
func (k *Key) indexGaps() *gapIndex {
	hides := func([]byte) bool { return false }
	if k.hidesFields() {
		hides = k.fields.reader(k.records.Scan, k.records.Area).hides
		k.tx.notePassed(k.lapsedFields().Elements)
	}
	x := &gapIndex{starts: []Cursor{0}, sums: []int{0, 0}}
	var last Cursor
	var inSegment int
	k.records.Scan(k.memberSpan(k.records.Area), func(key, _ []byte) bool {
		cursor := records.CursorOfKey(key)
		if inSegment >= recordsPerSegment && cursor != last {
			k.tx.Hold(segmentBytes)
			x.starts, x.sums, inSegment = append(Grow(k.tx, x.starts, 1), cursor), append(Grow(k.tx, x.sums, 1), 0), 0
		}
		if !hides(key) {
			x.sums[len(x.starts)]++
		}
		last, inSegment, x.additionsLeft = cursor, inSegment+1, x.additionsLeft+1
		return true
	})
	for i := 1; i < len(x.sums); i++ {
		k.tx.Step(1)
		if parent := i + i&-i; parent < len(x.sums) {
			x.sums[parent] += x.sums[i]
		}
	}
	return x
}

func (x *gapIndex) segmentOf(cursor Cursor) int {
	segment, isStart := slices.BinarySearch(x.starts, cursor)
	if !isStart {
		segment--
	}
	return segment
}

// before counts the live members of the segments before one.
func (x *gapIndex) before(segment int) (count int) {
	for i := segment; i > 0; i -= i & -i {
		count += x.sums[i]
	}
	return count
}

// locate returns the segment that has a rank, or the number of segments if none does.
func (x *gapIndex) locate(rank int) (segment int) {
	for step := 1 << bits.Len(uint(len(x.sums))); step > 0; step /= 2 {
		if next := segment + step; next < len(x.sums) && x.sums[next] <= rank {
			segment, rank = next, rank-x.sums[next]
		}
	}
	return segment
}

// noteCounted follows each addition (+1) or removal (-1) of a live member.
func (k *Key) noteCounted(key []byte, delta int) {
	l := k.tx.live.byGeneration[k.generation]
	if l == nil || l.gaps == nil {
		return
	}
	x := l.gaps
	for i := x.segmentOf(records.CursorOfKey(key)) + 1; i < len(x.sums); i += i & -i {
		x.sums[i] += delta
	}
	if x.additionsLeft -= max(delta, 0); x.additionsLeft < 0 {
		k.tx.release(segmentBytes * int64(len(x.starts)-1))
		l.gaps = nil
	}
}

// span covers the segments from first to before end, and nothing before a cursor.
func (x *gapIndex) span(k *Key, cursor Cursor, first, end int) records.Span {
	whole := k.memberSpan(k.records.Area)
	part := whole.StartingAt(max(cursor, x.starts[first]))
	if end < len(x.starts) {
		part.To = whole.StartingAt(x.starts[end]).From
	}
	return part
}

// walk reads segments together while each has a live member, and ever more of them.
func (x *gapIndex) walk(k *Key, cursor Cursor, visit func(member, value []byte) bool) {
	for end, most, more := x.segmentOf(cursor), 2, true; more; most = min(2*most, len(x.starts)) {
		first := x.locate(x.before(end))
		if first == len(x.starts) {
			return
		}
		for end = first + 1; end < min(first+most, len(x.starts)) && x.before(end+1) > x.before(end); end++ {
			k.tx.Step(1)
		}
		spreadMembers{k}.walkRecords(x.span(k, cursor, first, end), func(member, value []byte) bool {
			more = visit(member, value)
			return more
		})
	}
}

// visitRanks is Key.VisitRanks.
func (x *gapIndex) visitRanks(k *Key, ranks []int, visit func(i int, element Element)) {
	for next := 0; next < len(ranks); {
		segment := x.locate(ranks[next])
		rank, end := x.before(segment), x.before(segment+1)
		isWanted := func() bool { return next < len(ranks) && ranks[next] < end }
		spreadMembers{k}.walkRecords(x.span(k, 0, segment, segment+1), func(member, value []byte) bool {
			for ; next < len(ranks) && ranks[next] == rank; next++ {
				visit(next, Element{Member: member, Value: value})
			}
			rank++
			return isWanted()
		})
		if isWanted() {
			panic(records.ErrMissingElements)
		}
	}
}
