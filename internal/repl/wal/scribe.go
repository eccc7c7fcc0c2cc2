package wal

import (
	"errors"
	"fmt"
	"time"
)

// diskFullPause is the wait between attempts to get space.
const diskFullPause = 100 * time.Millisecond

// errAbandoned ends a wait for disk space when the log is closed.
var errAbandoned = errors.New("log closed with changes unsynced, because the disk is full")

// scribe writes the rows. It usually runs behind the commits, and moves many from the ring in one write. It runs
// ahead of them for a batch that is too long for a copy, and the next commit then vouches for that.
type scribe struct {
	log     *Log
	staging []byte
}

func (s *scribe) run(stop <-chan struct{}) error {
	l := s.log
	for {
		select {
		case <-l.wakeScribe:
		case <-stop:
			return nil
		}
		for job := s.nextJob(); job != nil; job = s.nextJob() {
			if err := job(); err != nil {
				return err
			}
			l.mutex.Lock()
			l.writingAhead, l.scribeBegan = false, time.Time{}
			l.mutex.Unlock()
			l.Commit() // one may have waited for the row, or for room in the ring
			l.progress.raise()
		}
	}
}

// rowIsDue reports whether the row should take what is durable in the ring.
func (l *Log) rowIsDue() bool {
	t := &l.tail
	return t.inRow < t.safe && (t.ring.isHalfFull() || t.segment.markAt(t.inRow) < l.wantedInRow && l.wantedInRow <= l.durable)
}

func (s *scribe) nextJob() (job func() error) {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := &l.tail
	switch {
	case l.failure != nil:
		return nil
	case l.needsRowFirst() && l.pending[0].segment != t.segment:
		next := l.pending[0].segment
		l.writingAhead, job = true, func() error { return s.moveTo(next) }
	case l.needsRowFirst():
		b := l.takeBatch()
		t.padTo(b.offset)
		l.writingAhead, job = true, func() error { return s.writeAhead(b) }
	case l.rowIsDue():
		durable := t.data[:t.safe-t.base]
		job = func() error { return s.extendRow(durable, nil) }
	default:
		return nil
	}
	l.scribeBegan = time.Now()
	return job
}

// writeAhead has the tail to itself, since no commit is in flight or may start.
func (s *scribe) writeAhead(b *batch) error {
	l := s.log
	setChecksums(b.data, l.tail.file.salt, b.offset)
	if err := s.extendRow(l.tail.data, b.data); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recycleBatch(b)
	return nil
}

// extendRow writes the start of the tail, and any batch that follows the whole of it. Then it drops the blocks that are complete.
func (s *scribe) extendRow(held, batch []byte) error {
	l, t := s.log, &s.log.tail
	began := time.Now()
	if err := s.writeAndSync(t.file, t.base, held, batch); err != nil {
		return fmt.Errorf("sync log segment %d: %w", t.segment.number, err)
	}
	l.options.ObserveSync(time.Since(began))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := t.base + len(held) + len(batch)
	whole := roundDown(end) - t.base
	fromHeld := min(whole, len(held))
	t.data = append(append(t.data[:0], t.data[fromHeld:]...), batch[whole-fromHeld:]...)
	t.base, t.inRow, t.safe = roundDown(end), end, max(t.safe, end)
	t.ring.release(t.base)
	l.rowLagsSince = time.Time{}
	return nil
}

// moveTo starts the tail in a new segment, once the last one's row is complete. It too has the tail to itself.
func (s *scribe) moveTo(next *segment) error {
	l := s.log
	if t := &l.tail; t.inRow < t.safe {
		if err := s.extendRow(t.data, nil); err != nil {
			return err
		}
	}
	size := l.ringSize(next.number)
	if l.options.AwaitRoom != nil {
		l.options.AwaitRoom(int64(next.room + size))
	}
	file, err := s.takeSpare(next.room + size)
	if err != nil {
		return fmt.Errorf("start log segment %d: %w", next.number, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tail = tail{segment: next, file: file, ring: ring{offset: next.room, size: size}, data: l.tail.data[:0]}
	return nil
}

// takeSpare returns the next file with all its space reserved. On a full
// disk it waits, since running out in the middle of a write would be fatal.
func (s *scribe) takeSpare(size int) (file *file, err error) {
	l := s.log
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
		err := l.folder.reserve(file, size)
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

func (s *scribe) reasonToGiveUp() error {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed && l.diskFull {
		return errAbandoned
	}
	return l.failure
}

// writeAndSync puts the parts one after the other from the start of a block, and fills the last block with zeroes.
func (s *scribe) writeAndSync(f *file, offset int, parts ...[]byte) error {
	return s.log.options.Queue.Do(f.writer, func() error {
		for len(parts) > 0 {
			filled := 0
			for len(parts) > 0 && filled < len(s.staging) {
				count := copy(s.staging[filled:], parts[0])
				if filled, parts[0] = filled+count, parts[0][count:]; len(parts[0]) == 0 {
					parts = parts[1:]
				}
			}
			clear(s.staging[filled:roundUp(filled)])
			if filled > 0 {
				if _, err := f.writer.WriteAt(s.staging[:roundUp(filled)], int64(offset)); err != nil {
					return err
				}
			}
			offset += filled
		}
		return nil
	})
}
