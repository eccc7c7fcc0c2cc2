package wal

import (
	"bytes"

	"lanternfall.example/tallow/internal/base/wire"
)

// The log's tail is weak in two ways. No fence follows the last write, so damage to it looks like a tear. And the
// next write covers its last block again, which a disk may garble as it loses power. So each commit also puts a copy
// of the blocks that it wrote in one of two slots behind the segment's records. The slots take turns, and
// thus no write ever covers the only copy of a synced record.

// copyOverhead bounds what a copy takes beside the bytes that it repeats.
const copyOverhead = headerSize + maxSpanSize

// slotSize has room for the copy of a usual commit, and always for that of one block.
func (l *Log) slotSize() int {
	return min(max(roundUp(int(l.options.SegmentSize/64)), 2*blockSize), 64<<10)
}

// withSlots returns the size of a file that has this much room for records.
func (l *Log) withSlots(room int) int { return room + 2*l.slotSize() }

// writeCopy fills the next slot with the bytes that the block at offset already holds, and then with data.
func (s *syncer) writeCopy(segment *segment, file *file, offset int, data []byte) error {
	kept, at := offset%blockSize, segment.room+s.nextSlot*len(s.slot)
	s.nextSlot = 1 - s.nextSlot
	r := record(wire.AppendUint(appendHeader(s.slot[:0], kindCopy, 0), uint64(offset-kept)))
	r = append(append(r, s.staging[:kept]...), data...)
	r.setLength()
	setChecksums(r, file.salt, at)
	clear(s.slot[len(r):roundUp(len(r))])
	_, err := file.writer.WriteAt(s.slot[:roundUp(len(r))], int64(at))
	return err
}

// A mend is a block of a file that differed from its copy.
type mend struct {
	file   *file
	offset int
	block  []byte
}

// applyCopies corrects a segment's data by the copies that lie beyond its sound records, which end at offset.
// The records must then reach vouched, since a copy is written only once all before it is durable.
func applyCopies(f *file, data []byte, offset int) (mends []mend, vouched int) {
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
		copied := r[len(r)-body.Len():]
		vouched = max(vouched, int(from)+len(copied))
		for done := 0; done < len(copied); done += blockSize {
			block := data[int(from)+done:][:blockSize]
			if part := copied[done:min(done+blockSize, len(copied))]; !bytes.HasPrefix(block, part) {
				copy(block, part)
				mends = append(mends, mend{f, int(from) + done, bytes.Clone(block)})
			}
		}
	}
	return mends, vouched
}

// writeMends makes the corrected blocks durable, which must come before their copies are erased.
func (s *syncer) writeMends(mends []mend) error {
	for _, m := range mends {
		if err := s.writeAndSync(m.file, m.offset, m.block); err != nil {
			return err
		}
	}
	return nil
}
