package wal

import (
	"fmt"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// firstSegmentSize keeps a new log small, since a thousand nodes may share a
// disk. Each segment is twice the last, up to Options.SegmentSize.
const firstSegmentSize = 256 << 10

// batch is a row of records for one write and sync.
type batch struct {
	segment *segment
	offset  int
	data    []byte
}

func (b *batch) end() int { return b.offset + len(b.data) }

// Append implements [replica.Log].
func (l *Log) Append(p clustermap.PartitionID, prev clustermap.Epoch, entries []replog.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(entries) > 0 {
		count, size := fitRecord(entries)
		s := span{prev: prev, epoch: entries[0].Epoch, first: entries[0].Seq, last: entries[count-1].Seq}
		b := l.batchWithRoom(size)
		start := b.begin(kindEntries, p)
		b.data = appendEntries(b.data, s, entries[:count])
		l.finish(b, start)
		l.index.enqueue(p, s, b.segment, start, b.segment.size)
		prev, entries = s.epoch, entries[count:]
	}
}

// fitRecord returns how many entries go in the next record, and a bound on its body's size.
func fitRecord(entries []replog.Entry) (count, size int) {
	size = maxSpanSize
	for ; count < len(entries); count++ {
		entry := &entries[count]
		if entry.Seq == 0 || entry.Seq != entries[0].Seq+clustermap.Seq(count) {
			panic(fmt.Sprintf("wal: entry %d appended %d places after entry %d", entry.Seq, count, entries[0].Seq))
		}
		grown := size + maxEntryOverhead + len(entry.Payload)
		if count > 0 && (entry.Epoch != entries[0].Epoch || grown > maxExtent) {
			break
		}
		size = grown
	}
	return count, size
}

// Reset implements [replica.Log].
func (l *Log) Reset(p clustermap.PartitionID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b := l.batchWithRoom(0)
	l.finish(b, b.begin(kindReset, p))
	l.index.of(p).reset(b.segment, b.segment.size)
}

// NoteMap implements [replica.Log].
func (l *Log) NoteMap(version clustermap.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if version <= l.mapVersion {
		return
	}
	b := l.batchWithRoom(maxSpanSize)
	start := b.begin(kindMap, 0)
	b.data = wire.AppendUint(b.data, uint64(version))
	l.finish(b, start)
	l.mapVersion = version
}

// NoteStore records how far the store has got, so that a start can tell if it has gone back.
func (l *Log) NoteStore(stamp StoreStamp) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if stamp != l.store {
		b := l.batchWithRoom(maxSpanSize)
		l.store = stamp
		l.addStoreStamp(b)
	}
}

func (l *Log) addStoreStamp(b *batch) {
	start := b.begin(kindStore, 0)
	b.data = wire.AppendUint(b.data, l.store.Run, l.store.Flush)
	l.finish(b, start)
}

// fileSize is the size that a segment's file is made with. A large record, or [Log.segmentRoom], makes it grow.
func (l *Log) fileSize(number segmentNumber) int {
	return roundUp(int(min(int64(firstSegmentSize)<<min(number-1, 16), l.options.SegmentSize)))
}

// ringSize is the part of that which the ring takes.
func (l *Log) ringSize(number segmentNumber) int { return ringWithin(l.fileSize(number) / 8) }

// mostSegments is the count above which the log gives up what it keeps for laggards and copies.
// A segment takes two descriptors. Half the share is left for spares and for segments that cannot go yet.
func (l *Log) mostSegments() int { return l.options.OpenFiles / 4 }

// segmentRoom is how much a segment takes before the next one starts. Once the log has half of
// mostSegments, each is twice the last, so that small segments do not use up the log's descriptors.
func (l *Log) segmentRoom(number segmentNumber) int {
	capacity := l.fileSize(number) - l.ringSize(number)
	excess := len(l.segments) - l.mostSegments()/2
	if excess <= 0 {
		return capacity
	}
	return max(capacity, min(capacity<<min(excess, 16), 2*DefaultSegmentSize))
}

// batchWithRoom returns the batch to which a record with a body of this size should go.
func (l *Log) batchWithRoom(size int) *batch {
	if len(l.segments) == 0 {
		return l.startSegment(1, size)
	}
	// A fence may come before the record, and a fence and the end after it.
	last := l.lastSegment()
	if !last.ended && last.size+size+4*headerSize <= last.room {
		return l.openBatch()
	}
	if !last.ended {
		b := l.openBatch()
		l.finish(b, b.begin(kindEnd, 0))
		last.ended = true
	}
	return l.startSegment(last.number+1, size)
}

func (l *Log) lastSegment() *segment { return l.segments[len(l.segments)-1] }

// openBatch returns the batch that is gathering, or starts one with a fence.
func (l *Log) openBatch() *batch {
	if len(l.pending) > 0 {
		return l.pending[len(l.pending)-1]
	}
	b := l.startBatch()
	l.finish(b, b.begin(kindFence, 0))
	return b
}

func (l *Log) startBatch() *batch {
	var b *batch
	if n := len(l.idleBatches); n > 0 {
		b, l.idleBatches = l.idleBatches[n-1], l.idleBatches[:n-1]
	} else {
		b = new(batch)
	}
	*b = batch{segment: l.lastSegment(), offset: l.lastSegment().size, data: b.data[:0]}
	l.pending = append(l.pending, b)
	return b
}

// startSegment leaves room for a first record with a body of this size, however large.
func (l *Log) startSegment(number segmentNumber, size int) *batch {
	l.segments = append(l.segments, &segment{number: number})
	b := l.startBatch()
	start := b.begin(kindCheckpoint, 0)
	b.data = wire.AppendUint(b.data, uint64(l.mapVersion))
	for id, p := range l.index.occupied() {
		b.data = wire.AppendUint(b.data, uint64(id), uint64(p.lastTouched))
	}
	l.finish(b, start)
	if l.store != (StoreStamp{}) {
		l.addStoreStamp(b)
	}
	b.segment.room = max(l.segmentRoom(number), roundUp(b.segment.size+size+4*headerSize))
	return b
}

// begin starts a record and returns its offset in the segment.
func (b *batch) begin(kind recordKind, p clustermap.PartitionID) (start int) {
	b.data = appendHeader(b.data, kind, p)
	return b.segment.size
}

// finish completes the record begun at start, once its body is in the batch.
func (l *Log) finish(b *batch, start int) {
	r := record(b.data[start-b.offset:])
	r.setLength()
	b.segment.size += len(r)
	l.appendedBytes += int64(len(r))
	l.mark = b.segment.markAt(b.segment.size)
}
