package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxSpares is how many files stand ready once segments have their full size.
	maxSpares = 2
	// maxFreeFiles is how many trimmed files wait for reuse. A flush of the store
	// releases several at once, and one that is deleted must be written twice again.
	maxFreeFiles = 4
	// janitorPause lets the releases of one flush gather before the log is searched again.
	janitorPause = 5 * time.Millisecond
	// Commits queue behind the zeroes of a new file. So while there is time, those go in small steps with a pause after each.
	gentleFill, fillPause = 64 << 10, 2 * time.Millisecond
)

// janitor does the slow work on files, off the path of commits.
type janitor struct {
	log  *Log
	free []*file
	next segmentNumber // the first segment that has no file yet
}

func (j *janitor) run(stop <-chan struct{}) error {
	for {
		var retry <-chan time.Time
		if err := j.tidy(); isDiskFull(err) {
			j.log.setDiskFull(true)
			retry = time.After(diskFullPause)
		} else if err != nil {
			return fmt.Errorf("maintain log files: %w", err)
		}
		select {
		case <-j.log.wakeJanitor:
			time.Sleep(janitorPause)
		case <-retry:
		case <-stop:
			return nil
		}
	}
}

// tidy works until nothing is left to do. A spare comes first, since commits may be waiting for it.
func (j *janitor) tidy() error {
	for {
		if j.wantsSpare() {
			if err := j.addSpare(); err != nil {
				return err
			}
		} else if trimmed, err := j.trimOne(false); !trimmed || err != nil {
			return err
		}
	}
}

func (j *janitor) wantsSpare() bool {
	l := j.log
	return len(l.spares) == 0 || len(l.spares) < maxSpares && int64(l.fileSize(j.next-1)) >= l.options.SegmentSize
}

// addSpare readies and names the next segment's file. On a full disk it gives up
// what was kept for laggards and copies, one segment at a time.
func (j *janitor) addSpare() error {
	l := j.log
	if len(j.free) == 0 {
		if _, err := j.trimOne(false); err != nil {
			return err
		}
	}
	f, err := j.readyFile()
	for isDiskFull(err) {
		if trimmed, trimErr := j.trimOne(true); trimErr != nil {
			return trimErr
		} else if !trimmed {
			return err
		}
		f, err = j.readyFile()
	}
	if err != nil {
		return err
	}
	label := label{number: j.next, previous: j.next - 1, salt: rand.Uint32()}
	if err := j.rename(f, label.fileName()); err != nil {
		return err
	}
	f.label = label
	j.free = j.free[:len(j.free)-1]
	j.next++
	l.spares <- f
	l.setDiskFull(false)
	return nil
}

// readyFile leaves the largest free file, or a new one, at the end of the free list with the size of the next segment.
func (j *janitor) readyFile() (*file, error) {
	folder := j.log.folder
	if len(j.free) == 0 {
		f, err := folder.open(freeName())
		if err != nil {
			return nil, err
		}
		j.free = append(j.free, f)
	}
	slices.SortFunc(j.free, func(a, b *file) int { return a.reserved - b.reserved })
	f, size := j.free[len(j.free)-1], j.log.fileSize(j.next)
	err := folder.reserve(f, size)
	for isDiskFull(err) && len(j.free) > 1 {
		if err := folder.remove(j.free[0]); err != nil {
			return nil, err
		}
		j.free = j.free[1:]
		err = folder.reserve(f, size)
	}
	if err != nil {
		return nil, err
	}
	return f, j.fill(f, size)
}

// fill writes zeroes up to size. Space that is only reserved costs the file
// system a journal commit at each sync, but that is better than no file, so fill
// stops early if records are already waiting for this one.
func (j *janitor) fill(f *file, size int) error {
	if f.written >= size {
		return nil
	}
	zeroes := alignedBuffer(writeSize)
	for f.written < size && !j.awaited() {
		offset := f.written - f.written%blockSize
		step := writeSize
		if j.mayFillGently() {
			step = gentleFill
			time.Sleep(fillPause)
		}
		count, err := f.writer.WriteAt(zeroes[:min(step, size-offset)], int64(offset))
		if err != nil {
			return err
		}
		f.written = offset + count
	}
	return f.writer.Sync()
}

// mayFillGently reports whether commits are being made, and will not need the next file soon.
func (j *janitor) mayFillGently() bool {
	const lately = 100 * time.Millisecond
	l := j.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 || time.Since(l.lastEnded) > lately {
		return false
	}
	last := l.lastSegment()
	return last.number+1 < j.next || last.size < last.room/4
}

func (j *janitor) awaited() bool {
	l := j.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.closed || len(l.segments) > 0 && l.lastSegment().number >= j.next
}

// renameError does not unwrap, so that it never passes for a full disk and gets
// retried: it is no longer known which name would survive a crash.
type renameError struct{ error }

func (j *janitor) rename(f *file, name string) error {
	if err := j.log.folder.rename(f, name); err != nil {
		return renameError{err}
	}
	return nil
}

// trimOne takes a segment out of the log, if one is due.
func (j *janitor) trimOne(desperate bool) (trimmed bool, err error) {
	victim, successor := j.log.unlinkSegment(desperate)
	if victim == nil {
		return false, nil
	}
	successor.previous = victim.file.previous
	if err := j.rename(successor, successor.fileName()); err != nil {
		return false, err
	}
	victim.readers.Wait()
	victim.file.written = max(victim.file.written, victim.size)
	return true, j.recycle(victim.file)
}

// recycle keeps a file that is out of the chain for reuse, or deletes it.
func (j *janitor) recycle(f *file) error {
	if len(j.free) >= maxFreeFiles || len(j.free) > 0 && j.log.frugal.Load() || f.reserved > roundUp(int(j.log.options.SegmentSize)) {
		return j.log.folder.remove(f)
	}
	j.free = append(j.free, f)
	return nil
}
