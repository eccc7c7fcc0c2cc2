package wal

import (
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/sys/wait"
)

const (
	// maxIdleBatches and maxIdleBatchSize bound the buffers kept for reuse.
	maxIdleBatches   = 2
	maxIdleBatchSize = 4 << 20
	// diskFullPause is the wait between attempts to get space.
	diskFullPause = 100 * time.Millisecond
)

// errAbandoned ends a wait for disk space when the log is closed.
var errAbandoned = errors.New("log closed with changes unsynced, because the disk is full")

// syncer does the group commit: all that gathers during one sync goes in the next.
type syncer struct {
	log     *Log
	stopped chan struct{}
	// staging starts with the bytes that the last block of the segment already
	// holds. Direct writes cover whole blocks, so each one writes those again.
	staging []byte
	// slot is where a copy is put together, and nextSlot, 0 or 1, is where it goes.
	slot     []byte
	nextSlot int
}

func newSyncer(l *Log) *syncer {
	return &syncer{log: l, stopped: make(chan struct{}), staging: alignedBuffer(writeSize), slot: alignedBuffer(l.slotSize())}
}

func (s *syncer) run() error {
	defer close(s.stopped)
	l := s.log
	report := func() { l.options.Synced(l.Durable()) }
	used := false
	var yielder wait.Yielder
	for {
		l.wakeSyncer.Wait()
		select {
		case <-l.closing:
			return s.finish(used)
		default:
		}
		for b := s.take(); b != nil; b = s.take() {
			if err := s.commit(b); err != nil {
				return err
			}
			used = true
			l.options.Post(report)
			yielder.Yield(time.Now())
		}
	}
}

// finish ends the log with a fence, so that later damage to its last write is not taken for a tear.
func (s *syncer) finish(used bool) error {
	for _, fence := range [...]bool{false, used} {
		s.log.mutex.Lock()
		if fence && !s.log.lastSegment().ended {
			s.log.openBatch()
		}
		s.log.mutex.Unlock()
		for b := s.take(); b != nil; b = s.take() {
			if err := s.commit(b); err != nil {
				return err
			}
		}
	}
	return nil
}

// take returns the next batch, if a sync has been asked for that it is part of.
func (s *syncer) take() *batch {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wanted := l.wanted > l.durable || l.closed
	if !wanted || len(l.pending) == 0 || l.failure != nil {
		return nil
	}
	b := l.pending[0]
	rest := copy(l.pending, l.pending[1:])
	l.pending[rest] = nil
	l.pending = l.pending[:rest]
	l.syncStarted = time.Now()
	return b
}

// commit makes one batch durable.
func (s *syncer) commit(b *batch) error {
	end := b.offset + len(b.data)
	file, err := s.fileFor(b.segment)
	if err != nil {
		return err
	}
	setChecksums(b.data, file.salt, b.offset)
	if err := s.writeDurably(b.segment, file, b.offset, b.data); err != nil {
		return fmt.Errorf("sync log segment %d: %w", b.segment.number, err)
	}

	l := s.log
	l.mutex.Lock()
	if b.offset == 0 {
		b.segment.file = file
		l.wakeJanitor.raise()
	}
	l.durable = b.segment.markAt(end)
	l.pendingBytes -= int64(len(b.data))
	took := time.Since(l.syncStarted)
	l.syncStarted = time.Time{}
	if len(l.idleBatches) < maxIdleBatches && cap(b.data) <= maxIdleBatchSize {
		l.idleBatches = append(l.idleBatches, b)
	}
	l.mutex.Unlock()
	if l.options.ObserveSync != nil {
		l.options.ObserveSync(took)
	}
	return nil
}

// fileFor returns the segment's file with all its space reserved. On a full
// disk it waits, since running out in the middle of a write would be fatal.
func (s *syncer) fileFor(segment *segment) (*file, error) {
	l, file := s.log, segment.file
	for file == nil {
		select {
		case file = <-l.spares:
		case <-time.After(diskFullPause):
			if err := s.reasonToGiveUp(); err != nil {
				return nil, err
			}
		}
	}
	for {
		err := l.folder.reserve(file, l.withSlots(segment.room))
		if !isDiskFull(err) {
			return file, err
		}
		l.setDiskFull(true)
		time.Sleep(diskFullPause)
		if err := s.reasonToGiveUp(); err != nil {
			return nil, err
		}
		l.setDiskFull(false)
	}
}

func (s *syncer) reasonToGiveUp() error {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed && l.diskFull {
		return errAbandoned
	}
	return l.failure
}

// writeDurably writes data and its copy, and syncs. Data that is too long for a slot is synced first, so that a copy of its last block can vouch for the rest.
func (s *syncer) writeDurably(segment *segment, file *file, offset int, data []byte) error {
	if copyOverhead+offset%blockSize+len(data) > len(s.slot) {
		if err := s.writeAndSync(file, offset, data); err != nil {
			return err
		}
		offset, data = offset+len(data), nil
	}
	if err := s.writeCopy(segment, file, offset, data); err != nil {
		return err
	}
	return s.writeAndSync(file, offset, data)
}

func (s *syncer) writeAndSync(file *file, offset int, data []byte) error {
	if err := s.write(file, offset, data); err != nil {
		return err
	}
	return file.writer.SyncData()
}

// write puts data at offset, which must be where the last write ended, or at the start of a block.
func (s *syncer) write(file *file, offset int, data []byte) error {
	for len(data) > 0 {
		kept := offset % blockSize
		count := copy(s.staging[kept:], data)
		filled := kept + count
		clear(s.staging[filled:roundUp(filled)])
		if _, err := file.writer.WriteAt(s.staging[:roundUp(filled)], int64(offset-kept)); err != nil {
			return err
		}
		copy(s.staging, s.staging[filled-filled%blockSize:filled])
		offset, data = offset+count, data[count:]
	}
	return nil
}

// resume prepares to go on writing in a recovered segment, whose file holds data. It zeroes
// the rest, where a torn write may have left intact records that a later crash would bring back.
func (s *syncer) resume(segment *segment, data []byte) error {
	file, size := segment.file, segment.size
	segment.room = max(roundUp(size+2*headerSize), roundUp(len(data))-s.log.withSlots(0))
	// A killed process may have written records without syncing them. They must be durable before any copy goes.
	if err := file.writer.SyncData(); err != nil {
		return err
	}
	clear(data[size:])
	if err := s.write(file, roundUp(size), data[min(roundUp(size), len(data)):]); err != nil {
		return err
	}
	lastBlock := data[size-size%blockSize : size]
	copy(s.staging, lastBlock)
	if err := s.writeDurably(segment, file, size, nil); err != nil {
		return err
	}
	err := s.writeAndSync(file, size, make([]byte, roundUp(size)-size))
	copy(s.staging, lastBlock)
	return err
}
