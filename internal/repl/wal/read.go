package wal

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

const (
	// maxReads is how many reads use the disk at once.
	maxReads = 8
	// maxRuns bounds the segments that one read keeps from being recycled.
	maxRuns = 64
	// entryWeight is what an entry counts for in maxBytes, beside its payload.
	entryWeight = 24
	// leastUncopied is the size from which a payload that fills most of the read buffer is given that buffer.
	leastUncopied = 2 << 20
)

// Read implements [replica.Log]. Damage that it finds goes to Options.Fatal. Once
// the log is closed or has failed, done may never be called.
func (l *Log) Read(p clustermap.PartitionID, seq clustermap.Seq, maxBytes int, done func([]replog.Entry)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return
	}
	plan := l.planRead(l.index.of(p), seq)
	for _, planned := range plan {
		planned.segment.readers.Add(1)
	}
	r := reading{log: l, partition: p, next: seq, room: max(maxBytes, 1), durable: l.durable}
	l.workers.Go(func() {
		l.readSlots <- struct{}{}
		err := r.follow(plan)
		if err == nil && len(r.entries) == 0 {
			// Damage may have made the wanted record look like another partition's.
			r.checkAll = true
			err = r.follow(plan)
		}
		<-l.readSlots
		for _, planned := range plan {
			planned.segment.readers.Done()
		}
		if err != nil {
			l.fail(err)
			return
		}
		l.options.Post(func() { done(r.entries) })
	})
}

// Longest implements [replica.Log].
func (l *Log) Longest(p clustermap.PartitionID, seq clustermap.Seq) (bytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runs := l.index.of(p).runsFrom(seq)
	for i := range runs[:min(len(runs), maxRuns)] {
		bytes = max(bytes, int(runs[i].longest))
	}
	return bytes
}

// BytesFrom implements [replica.Log].
func (l *Log) BytesFrom(p clustermap.PartitionID, seq clustermap.Seq) (bytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, r := range l.index.of(p).runsFrom(seq) {
		bytes += int64(r.bytes) * int64(r.last+1-max(r.first, seq)) / int64(r.last+1-r.first)
	}
	return bytes
}

// planRead copies the runs that hold a partition's entries from seq on.
func (l *Log) planRead(p *partition, seq clustermap.Seq) []run {
	runs := p.runsFrom(seq)
	if len(runs) == 0 || runs[0].first > seq {
		return nil
	}
	return slices.Clone(runs[:min(len(runs), maxRuns)])
}

// reading gathers one partition's entries from extents that it shares with others.
type reading struct {
	log       *Log
	partition clustermap.PartitionID
	next      clustermap.Seq
	room      int
	durable   control.Mark // nothing beyond it is read
	checkAll  bool         // verify other partitions' records too
	buffer    []byte
	entries   []replog.Entry
	payloads  []byte // the block of memory that payloads are being copied to
}

func (r *reading) follow(plan []run) error {
	for i := range plan {
		in := &plan[i]
		after := in.first
		for e := range in.extents.all() {
			if r.room <= 0 || in.segment.markAt(int(e.start)) >= r.durable {
				return nil
			}
			after += clustermap.Seq(e.entries)
			if after <= r.next {
				continue
			}
			if err := r.readExtent(in, e); err != nil {
				return err
			}
			if r.next > in.last {
				break
			}
		}
	}
	return nil
}

// readExtent takes the partition's entries from the durable part of an extent.
func (r *reading) readExtent(in *run, e extent) error {
	s, start := in.segment, int(e.start)
	length := int(min(s.markAt(int(e.end)), r.durable) - s.markAt(start))
	if length > cap(r.buffer) {
		buffers.MakeRoom(length)
		r.buffer = make([]byte, max(length, min(2*cap(r.buffer), maxExtent)))
	}
	r.buffer = r.buffer[:length]
	if fromRow := r.log.readTail(s, start, r.buffer); len(fromRow) > 0 {
		if count, err := s.file.reader.ReadAt(fromRow, int64(start)); count < len(fromRow) {
			return fmt.Errorf("read log segment %d: %w", s.number, err)
		}
	}
	if !r.scan(in, start, r.buffer) {
		return fmt.Errorf("%w: segment %d, between offsets %d and %d", ErrCorrupt, s.number, start, start+length)
	}
	return nil
}

// readTail fills the end of a buffer for an offset of a segment, as far as its row may lack that, and returns the rest.
func (l *Log) readTail(s *segment, offset int, buffer []byte) (fromRow []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := &l.tail
	if s != t.segment || offset+len(buffer) <= t.base {
		return buffer
	}
	from := max(offset, t.base)
	copy(buffer[from-offset:], t.data[from-t.base:])
	return buffer[:from-offset]
}

// scan takes a run's entries from the data at an offset of its segment, and reports whether the data was sound.
func (r *reading) scan(in *run, offset int, data []byte) bool {
	for len(data) > 0 && r.room > 0 && r.next <= in.last {
		gap := gapBeforeSeal(data, in.segment.file.salt, offset)
		data, offset = data[gap:], offset+gap
		record := firstRecord(data)
		if record == nil {
			return false
		}
		wanted := record.kind() == kindEntries && record.partition() == r.partition
		if (wanted || r.checkAll) && !record.intact(in.segment.file.salt, offset) {
			return false
		}
		if wanted && !r.take(record, in.last) {
			return false
		}
		data, offset = data[len(record):], offset+len(record)
	}
	return true
}

func (r *reading) take(record record, last clustermap.Seq) bool {
	body := record.body()
	s := readSpan(&body)
	if s.first > r.next {
		return false
	}
	for seq := s.first; seq <= min(s.last, last) && r.room > 0; seq++ {
		entry := readEntry(&body, clustermap.Position{Epoch: s.epoch, Seq: seq})
		if seq == r.next {
			entry.Payload = r.keep(entry.Payload)
			r.entries = append(r.entries, entry)
			r.room -= entryWeight + len(entry.Payload)
			r.next++
		}
	}
	return body.Err() == nil
}

// keep copies a payload out of the read buffer. Blocks double, so that small reads stay small.
func (r *reading) keep(payload []byte) []byte {
	if len(payload) == 0 {
		return nil
	}
	if len(payload) >= max(leastUncopied, cap(r.buffer)/4*3) {
		r.buffer = nil
		return slices.Clip(payload)
	}
	if len(payload) > cap(r.payloads)-len(r.payloads) {
		r.payloads = make([]byte, 0, max(len(payload), min(2*cap(r.payloads), maxExtent)))
	}
	start := len(r.payloads)
	r.payloads = buffers.Append(r.payloads, payload)
	return slices.Clip(r.payloads[start:])
}
