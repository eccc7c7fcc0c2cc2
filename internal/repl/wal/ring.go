package wal

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A commit does not write to a segment's row of records. It would have to cover the row's last block again, which a
// disk may garble as it loses power, so it could neither be the only write nor overlap the next. Instead it writes a
// copy record to fresh blocks of a ring, which lies behind the row in the same file:
//
//	row:  [ written ][ durable only in the ring ][ in flight ][ this commit ]
//	copy:                                    <------------------------------>
//
// A copy starts at the block of the first byte that is not yet durable. So it stands for any that are in flight before
// it, and proves that all before its start was durable, which tells damage from a tear. Its write holds it twice,
// so that the last one survives damage too. A start mends the row from the copies.

const (
	// copyOverhead bounds what a copy takes beside the bytes that it repeats.
	copyOverhead = headerSize + maxSpanSize
	// A copy can always hold one block. Beyond that it takes a sixteenth of its ring at most, so that a ring that has
	// no room for a write is at least half full.
	leastCopy, largestCopy = 2 * blockSize, 64 << 10
	ringCopies             = 16
	leastRing, largestRing = 6 * leastCopy, ringCopies * largestCopy
)

// ringWithin returns the size of a ring that takes so many bytes at most, if there can be one so small. It is a whole number of the smallest write.
func ringWithin(bytes int) int { return min(max(bytes/leastCopy*leastCopy, leastRing), largestRing) }

// ring hands out the blocks of one segment's ring.
type ring struct {
	offset, size int // in the file
	// head counts the bytes that have gone round, as all places do.
	head int
	// kept are the writes that must not be covered, oldest first.
	kept []ringWrite
}

type ringWrite struct {
	place, from int
	durable     bool
}

// writeSizeFor returns the size of the write that copies so many bytes.
func writeSizeFor(bytes int) int { return 2 * roundUp(copyOverhead+bytes) }

// takes reports whether a copy of so many bytes is small enough.
func (r *ring) takes(bytes int) bool {
	return writeSizeFor(bytes)/2 <= max(r.size/ringCopies, leastCopy)
}

// claim returns the place for a write whose copy starts at from, unless the ring is full.
func (r *ring) claim(from, size int) (place int, ok bool) {
	place = r.head
	if left := r.size - place%r.size; size > left {
		place += left
	}
	if len(r.kept) > 0 && place+size-r.kept[0].place > r.size {
		return 0, false
	}
	r.head, r.kept = place+size, append(r.kept, ringWrite{place: place, from: from})
	return place, true
}

func (r *ring) offsetOf(place int) int { return r.offset + place%r.size }

func (r *ring) noteDurable(place int) {
	for i := len(r.kept) - 1; ; i-- {
		if r.kept[i].place == place {
			r.kept[i].durable = true
			return
		}
	}
}

// release frees each durable write that the row, which is whole up to an offset, and the next write stand for.
func (r *ring) release(rowEnd int) {
	count := 0
	for count+1 < len(r.kept) && r.kept[count].durable && r.kept[count+1].durable && r.kept[count+1].from <= rowEnd {
		count++
	}
	r.kept = slices.Delete(r.kept, 0, count)
}

func (r *ring) isHalfFull() bool { return len(r.kept) > 0 && r.head-r.kept[0].place >= r.size/2 }

// encodeCopies fills a write that goes to an offset of a file, with two copies of the bytes that the row has at from.
func encodeCopies(write []byte, salt uint32, offset, from int, data []byte) {
	for half := range slices.Chunk(write, len(write)/2) {
		r := record(append(wire.AppendUint(appendHeader(half[:0], kindCopy, 0), uint64(from)), data...))
		r.setLength()
		setChecksums(r, salt, offset)
		clear(half[len(r):])
		offset += len(half)
	}
}
