package values

import (
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// A short string is one record, which is cheapest to write and read whole. A long one is cut into chunks, so
// that a change costs what it touches, and a new expiry costs nothing. Chunks are keyed like a list's elements.
//
// A string that is set whole gets wide chunks, of which a read needs few. One that grows gets narrow ones.
const (
	// chunkBytes, times two to the header's shift, is the size of every chunk but the last. It is part of the format.
	chunkBytes = 4 * kibibyte
	wideShift  = 3
	// longestUncut is the longest string that is set as one record. Release 0.1 had no such bound.
	longestUncut = chunkBytes << wideShift
	// longestWhole is the longest string that is rewritten rather than cut, when part of it or its header changes.
	longestWhole = 2 * chunkBytes
)

var zeroChunk [chunkBytes]byte

func (h *header) chunkSize() int { return chunkBytes << h.shift }

func (h *header) chunks() int { return (int(h.size) + h.chunkSize() - 1) / h.chunkSize() }

func (k *Key) chunkKey(index int) []byte { return k.slotKey(int64(index)) }

func (k *Key) chunk(index int) []byte { return k.mustGet(k.chunkKey(index)) }

// Value returns a string's bytes, or nil if the key is absent. Pieces copies less.
func (k *Key) Value() []byte {
	k.expect(TypeString)
	if k.size > longestWhole {
		k.tx.Charge(k.size)
	}
	switch {
	case k.spread():
		value := Grow[byte](k.tx, nil, k.Len())
		for piece := range k.Pieces(0, k.Len()) {
			value = append(value, piece...)
		}
		return value
	case k.exists() && k.packed == nil:
		return []byte{}
	}
	return slices.Clip(k.packed)
}

// Pieces yields the bytes [start, stop) of a string, which must be in range.
func (k *Key) Pieces(start, stop int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !k.spread() {
			yield(k.packed[start:stop])
			return
		}
		if start >= stop {
			return
		}
		size := k.chunkSize()
		first := start / size
		for i := range k.chunksAhead(first, (stop+size-1)/size) {
			offset := (first + i) * size
			piece := k.chunk(first + i)
			piece = piece[max(start-offset, 0):min(len(piece), stop-offset)]
			k.records.StepOver(len(piece))
			if !yield(piece) {
				return
			}
		}
	}
}

// chunksAhead counts the chunks [first, end) from 0, and loads them ahead.
func (k *Key) chunksAhead(first, end int) iter.Seq[int] {
	return k.tx.Ahead(end-first, func(i int, batch *Batch) {
		offset := (first + i) * k.chunkSize()
		batch.Add(k.name(), Hint{Runs: []Run{{offset, offset}}})
	})
}

// SetValue replaces a value of any type with a string. It keeps the expiry and the frozen mark.
func (k *Key) SetValue(value []byte) {
	next := header{kind: TypeString, frozen: k.frozen, expiresAt: k.expiresAt, count: 1, size: int64(len(value))}
	k.chargeWrite(len(value))
	k.Delete()
	k.header = next
	k.touch()
	if len(value) <= longestUncut {
		k.setPacked(value)
		return
	}
	k.packed, k.shift = value, wideShift
	k.cutIntoChunks()
}

// Patch overwrites a string from an offset on. It fills any gap with zeros, and creates an absent key.
func (k *Key) Patch(offset int, patch []byte) {
	k.expect(TypeString)
	size := max(k.Len(), offset+len(patch))
	written := max(offset-k.Len(), 0) + len(patch)
	k.chargeChange(written + min(size, longestUncut))
	k.chargeBuffered(Size{1, int64(written)})
	k.touch()
	k.chargeChunks(offset, offset+len(patch))
	k.kind, k.count = TypeString, 1
	if !k.spread() && size <= longestWhole {
		k.ownPacked()
		k.buffer = append(k.packed, make([]byte, size-k.Len())...)
		k.packed, k.size = k.buffer, int64(size)
		copy(k.packed[offset:], patch)
		return
	}
	k.cutIntoChunks()
	for k.Len() < offset {
		k.patchChunk(k.Len(), zeroChunk[:min(offset-k.Len(), chunkBytes)])
	}
	if len(patch) == 0 {
		return
	}
	done := 0
	for range k.chunksAhead(offset/k.chunkSize(), (offset+len(patch)-1)/k.chunkSize()+1) {
		done += k.patchChunk(offset+done, patch[done:])
	}
}

// patchChunk writes as much as falls in the chunk at an offset, which is at most the length. It returns how much.
func (k *Key) patchChunk(offset int, patch []byte) int {
	tx, index, inner := k.tx, offset/k.chunkSize(), offset%k.chunkSize()
	patch = patch[:min(len(patch), k.chunkSize()-inner)]
	chunk := tx.valueBuffer[:0]
	if index < k.chunks() {
		chunk = append(chunk, k.chunk(index)...)
	}
	overwritten := copy(chunk[inner:], patch)
	tx.valueBuffer = append(chunk, patch[overwritten:]...)
	k.records.Put(k.chunkKey(index), records.Present(tx.valueBuffer))
	k.size = max(k.size, int64(offset+len(patch)))
	return len(patch)
}

func (k *Key) cutIntoChunks() {
	if k.spread() {
		return
	}
	k.generation = k.records.NewGeneration()
	k.records.Reserve(len(k.packed))
	index := 0
	for chunk := range slices.Chunk(k.packed, k.chunkSize()) {
		k.records.Put(k.chunkKey(index), records.Present(chunk))
		index++
	}
	k.packed, k.owned = nil, false
}
