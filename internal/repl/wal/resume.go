package wal

import (
	"bytes"
	"slices"
)

// This file takes a start from the copies in a ring (ring.go) to a row that is whole, and then empties the ring.

// A mend is a stretch of a file, in whole blocks, that differed from its copies.
type mend struct {
	file   *file
	offset int
	data   []byte
}

// applyCopies corrects a segment's data by the copies that lie beyond its sound records, which end at offset.
// The records must then reach vouched, since a copy is written only once all before it is durable.
func applyCopies(f *file, data []byte, offset int) (mends []mend, vouched int) {
	var changed []int
	for at := roundUp(offset); at < len(data); at += blockSize {
		r := firstRecord(data[at:])
		if r == nil || r.kind() != kindCopy || !r.intact(f.salt, at) {
			continue
		}
		body := r.body()
		from := body.Uint()
		if body.Err() != nil || from%blockSize != 0 || from > uint64(at) || body.Len() > at-int(from) {
			continue
		}
		block := int(from)
		vouched = max(vouched, block+body.Len())
		for part := range slices.Chunk(r[len(r)-body.Len():], blockSize) {
			if !bytes.HasPrefix(data[block:], part) {
				copy(data[block:], part)
				changed = append(changed, block)
			}
			block += blockSize
		}
	}
	slices.Sort(changed)
	for _, block := range slices.Compact(changed) {
		if n := len(mends); n == 0 || mends[n-1].offset+len(mends[n-1].data) != block {
			mends = append(mends, mend{file: f, offset: block})
		}
		last := &mends[len(mends)-1]
		last.data = append(last.data, data[block:][:blockSize]...)
	}
	return mends, vouched
}

// writeMends makes the corrected blocks durable, which must come before their copies are erased.
func (s *scribe) writeMends(mends []mend) error {
	for _, m := range mends {
		// A killed process may have written the copies without syncing them.
		if err := m.file.writer.SyncData(); err != nil {
			return err
		}
		if err := s.writeAndSync(m.file, m.offset, m.data); err != nil {
			return err
		}
	}
	return nil
}

// resume prepares to go on writing in a recovered segment, whose file holds data. It zeroes
// the rest, where a torn write may have left intact records that a later crash would bring back.
func (s *scribe) resume(segment *segment, data []byte) error {
	l, file, size := s.log, segment.file, segment.size
	// The file may be from a release with a smaller ring, and the disk may be too full for it to grow.
	needed, length := roundUp(size+2*headerSize), roundUp(len(data))
	r := ring{size: min(ringWithin(length-needed), l.ringSize(segment.number))}
	segment.room = max(needed, length-r.size)
	r.offset = segment.room
	if err := l.folder.reserve(file, r.offset+r.size); err != nil && !isDiskFull(err) {
		return err
	}
	// A killed process may have written records without syncing them. They must be durable before any copy goes.
	if err := file.writer.SyncData(); err != nil {
		return err
	}
	clear(data[size:])
	if err := s.writeAndSync(file, roundUp(size), data[min(roundUp(size), len(data)):]); err != nil {
		return err
	}
	// The last block is zeroed last, once it has a copy.
	base := roundDown(size)
	lastBlock := slices.Clone(data[base:size])
	write := make([]byte, writeSizeFor(len(lastBlock)))
	place, _ := r.claim(base, len(write)) // it is empty
	encodeCopies(write, file.salt, r.offsetOf(place), base, lastBlock)
	if err := s.writeAndSync(file, r.offsetOf(place), write); err != nil {
		return err
	}
	r.noteDurable(place)
	l.tail = tail{segment: segment, file: file, ring: r, base: base, data: lastBlock, safe: size, inRow: size}
	return s.writeAndSync(file, base, lastBlock)
}
