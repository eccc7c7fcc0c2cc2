package records

import (
	"container/list"
	"encoding/binary"
	"math/bits"
	"slices"

	"lanternfall.example/tallow/internal/base/invariant"
)

// A fair random pick is the record at a random rank in canonical order. To find it without a scan
// from the start, a rank index counts a family's records by the top bits of their cursors.
// journal/random-picks.md compares the alternatives.

const (
	// UnindexedRecords is the size up to which a family is simply scanned.
	UnindexedRecords = 256
	// ManyRecords is the size from which a family needs a fine index, and should get one as it grows.
	ManyRecords = 1 << 14
	// An index has 2 to the power of its bits ranges. A coarse one takes 1 KiB, and a fine one 64 KiB or more.
	coarseBits, fineBits = 8, 14
	// rangesPerSum ranges share a subtotal.
	rangesPerSum = 128
	// rankIndexOverhead is the memory of an index beside its counts.
	rankIndexOverhead = 256
	// closeRanks is the distance up to which passing the records between two ranks costs less than a new scan.
	closeRanks = 2 * scanStartSteps
)

type rankCache struct {
	recent list.List // of *rankIndex, most recently used first
	bytes  int64     // the sum over recent
}

// A rankIndex counts the committed records of a family, plus the changes of the partition's open Tx.
// Until it is complete it counts only the changes since its scan began, so its counts may be negative.
type rankIndex struct {
	partition *Partition
	family    family
	bits      int
	counts    []int32
	sums      []int
	complete  bool
	waiting   []func()
	place     *list.Element // in rankCache.recent
}

func newRankIndex(count int) *rankIndex {
	x := &rankIndex{bits: coarseBits}
	if count >= ManyRecords {
		x.bits = max(fineBits, bits.Len(uint(count/closeRanks)))
	}
	x.counts, x.sums = make([]int32, 1<<x.bits), make([]int, 1<<x.bits/rangesPerSum)
	return x
}

func (x *rankIndex) bytes() int64 { return int64(4*len(x.counts)+8*len(x.sums)) + rankIndexOverhead }

func (x *rankIndex) add(cursor Cursor, delta int32) { x.addToRange(int(cursor>>(32-x.bits)), delta) }

func (x *rankIndex) addToRange(number int, delta int32) {
	x.counts[number] += delta
	x.sums[number/rangesPerSum] += int(delta)
}

// CursorOfKey returns the cursor in the key of a header, a member or a score.
func CursorOfKey(key []byte) Cursor { return Cursor(binary.BigEndian.Uint32(key[len(groupOf(key)):])) }

// locate returns the range that holds a rank, and the rank of that range's first record.
func (x *rankIndex) locate(rank int) (number, first int) {
	for _, sum := range x.sums {
		if first+sum > rank {
			break
		}
		number, first = number+rangesPerSum, first+sum
	}
	for first+int(x.counts[number]) <= rank {
		number, first = number+1, first+int(x.counts[number])
	}
	return number, first
}

// narrow returns the part of a family's span that holds the ranks from low through high, and the rank at its start.
func (x *rankIndex) narrow(whole Span, low, high int) (part Span, first int) {
	from, first := x.locate(low)
	to, _ := x.locate(high)
	part = whole.StartingAt(Cursor(from << (32 - x.bits)))
	if to+1 < len(x.counts) {
		part.To = whole.StartingAt(Cursor((to + 1) << (32 - x.bits))).From
	}
	return part, first
}

// holdRanks gives the cache an index in place of any other of its family, and evicts the least recently used.
func (p *Partition) holdRanks(f family, x *rankIndex) {
	p.forgetRanks(f)
	ranks := &p.store.memory.ranks
	for ranks.recent.Len() > 0 && ranks.bytes+x.bytes() > p.store.budget.rankIndexes() {
		oldest := ranks.recent.Back().Value.(*rankIndex)
		oldest.partition.forgetRanks(oldest.family)
	}
	if p.ranks == nil {
		p.ranks = map[family]*rankIndex{}
	}
	x.partition, x.family, x.place, p.ranks[f] = p, f, ranks.recent.PushFront(x), x
	ranks.bytes += x.bytes()
}

func (p *Partition) forgetRanks(f family) {
	if x := p.ranks[f]; x != nil {
		ranks := &p.store.memory.ranks
		ranks.recent.Remove(x.place)
		ranks.bytes -= x.bytes()
		delete(p.ranks, f)
	}
}

// suitableRanks returns a family's index, complete or not, unless the family has outgrown it.
func (p *Partition) suitableRanks(f family, count int) *rankIndex {
	x := p.ranks[f]
	if x == nil || count >= ManyRecords && x.bits < fineBits {
		return nil
	}
	return x
}

// loadRanks makes the index of a family off the core, and then calls done.
func (p *Partition) loadRanks(whole Span, count int, done func()) {
	p.WhenIdle(func() { // an index must follow every change that its scan does not see
		s, f := p.store, familyOf(whole.From)
		x := p.suitableRanks(f, count)
		switch {
		case Area(f.area) != p.state.Area || f.generation > p.state.LastGeneration || x != nil && x.complete:
			s.Later(done)
		case jobFor(p.jobs, f) != nil:
			jobFor(p.jobs, f).whenEnded(done)
		case x != nil:
			x.waiting = append(x.waiting, done)
		default:
			x = newRankIndex(count)
			x.waiting = append(x.waiting, done)
			p.holdRanks(f, x)
			s.counters.RankIndexLoads++
			records := p.Capture(whole)
			s.loaders.add(func() { s.countRanks(x, records, count) })
		}
	})
}

// countRanks consumes records, off the core, and completes an index with them.
func (s *Store) countRanks(x *rankIndex, records *RangeSnapshot, count int) {
	defer records.Close()
	scanned := newRankIndex(count)
	records.Read(func(key, _ []byte) bool {
		scanned.add(CursorOfKey(key), 1)
		return !s.Closing()
	})
	if s.Closing() {
		return
	}
	s.post(func() {
		for number, found := range scanned.counts {
			x.addToRange(number, found)
		}
		x.complete = true
		callAll(take(&x.waiting))
	})
}

// PrepareRanks has a family that has just grown to ManyRecords indexed after this Tx, if there is memory.
// That scan is short, and spares the first pick a long one.
func (tx *Tx) PrepareRanks(whole Span) {
	p := tx.partition
	if p.store.memory.ranks.bytes+4<<fineBits <= p.store.budget.rankIndexes() {
		p.loadRanks(whole, ManyRecords, func() {})
	}
}

// Tally must follow each addition (+1) or removal (-1) of a header, a hash's field or a set's member.
// The first records of a generation need none, if they are written before any is read by rank.
func (tx *Tx) Tally(key []byte, delta int32) {
	if len(tx.partition.ranks) == 0 {
		return
	}
	if x := tx.partition.ranks[familyOf(key)]; x != nil {
		cursor := CursorOfKey(key)
		x.add(cursor, delta)
		tx.undo.tallies = append(tx.undo.tallies, tallyUndo{x, cursor, delta})
	}
}

// rankIndex scans the family if nothing loaded the index in time.
func (tx *Tx) rankIndex(whole Span, count int) *rankIndex {
	p, f := tx.partition, familyOf(whole.From)
	if x := p.ranks[f]; x != nil && x.complete {
		p.store.memory.ranks.recent.MoveToFront(x.place)
		return x
	}
	p.store.counters.BlockingReads++
	x := newRankIndex(count)
	tx.Scan(whole, func(key, _ []byte) bool {
		x.add(CursorOfKey(key), 1)
		return true
	})
	x.complete = true
	p.holdRanks(f, x)
	if len(tx.changes.changes) > 0 || tx.isNew(f) {
		tx.undo.ownRanks = append(tx.undo.ownRanks, f)
	}
	return x
}

// VisitRanks visits the records at some ranks of a family: an area's headers, or a hash's or a set's members.
// The ranks ascend, and may repeat. visit gets each one's index.
func (tx *Tx) VisitRanks(whole Span, size Extent, ranks []int, visit func(i int, key, value []byte)) {
	if invariant.Costly {
		invariant.Check(slices.IsSorted(ranks), "ranks ascend")
	}
	var x *rankIndex
	if size.Count > UnindexedRecords && len(ranks) > 0 {
		x = tx.rankIndex(whole, size.Count)
		x.checkTotal(size.Count)
	}
	if x != nil && len(ranks) >= leastPickedTogether && tx.scanCacheForScan(whole) == nil {
		tx.visitRanksOnDisk(x, whole, size, ranks, visit)
		return
	}
	for next := 0; next < len(ranks); {
		part, rank, end := whole, 0, len(ranks)
		if x != nil {
			end = x.endOfRun(ranks, next)
			part, rank = x.narrow(whole, ranks[next], ranks[end-1])
		}
		tx.ScanCollection(part, size, func(key, value []byte) bool {
			for ; next < end && ranks[next] == rank; next++ {
				visit(next, key, value)
			}
			rank++
			return next < end
		})
		if next < end {
			panic(ErrMissingElements)
		}
	}
}

// endOfRun returns where the ranks end that one scan should visit together with ranks[start].
func (x *rankIndex) endOfRun(ranks []int, start int) int {
	number, first := x.locate(ranks[start])
	reach, end := first+int(x.counts[number]), start
	for ; end < len(ranks) && ranks[end] < reach+closeRanks; end++ {
		reach = max(reach, ranks[end])
	}
	return end
}

func (x *rankIndex) checkTotal(count int) {
	for _, sum := range x.sums {
		count -= sum
	}
	invariant.Check(count == 0, "a rank index counts every record of its family")
}
