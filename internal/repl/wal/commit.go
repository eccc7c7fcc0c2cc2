package wal

import (
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/sys/diskqueue"
)

const (
	// maxIdleBatches and maxIdleBatchSize bound the buffers kept for reuse.
	maxIdleBatches   = 2
	maxIdleBatchSize = 4 << 20
	// mostRepeated bounds the bytes in flight that a commit may write again. Larger ones would spend the disk's bandwidth.
	mostRepeated = 16 << 10
)

// tail is the end of the segment that commits go to, from the first block that its row does not have whole.
type tail struct {
	segment *segment // nil in a new log
	file    *file
	ring    ring
	// data ends where the pending batches begin. Only the scribe drops any of it.
	base int
	data []byte
	// safe is how far the row and the ring together have the records, and inRow how far the row does.
	safe, inRow int
}

func (t *tail) end() int { return t.base + len(t.data) }

// padTo adds the gap that a seal leaves.
func (t *tail) padTo(offset int) { t.data = append(t.data, make([]byte, offset-t.end())...) }

// takes reports whether the next commit can reach to the end of b.
func (t *tail) takes(b *batch) bool {
	return b.segment == t.segment && t.ring.takes(b.end()-roundDown(t.safe))
}

// A commit is one write to the ring. The log has as many as may be in flight.
type commit struct {
	diskqueue.Write
	buffer []byte
	place  int
	// end is the offset that it reaches, and takenBytes the Log's count up to there.
	end        int
	takenBytes int64
	began      time.Time // zero while it is idle
	// overlapped is how many were in flight when it began.
	overlapped int
}

// Sync implements [replica.Log]. It takes effect at the next call of Commit.
func (l *Log) Sync() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.wanted = l.mark
}

// Commit starts to write what Sync has asked for, if the disk is ready for more. The core must call it
// after every turn, those that the log has posted to included. All that has gathered by then shares one write.
func (l *Log) Commit() {
	if c := l.nextCommit(); c != nil {
		l.options.Queue.Submit(&c.Write)
	}
}

func (l *Log) nextCommit() *commit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := &l.tail
	if l.wanted <= l.begun || l.failure != nil || l.writingAhead {
		return nil
	}
	if l.needsRowFirst() {
		l.wakeScribe.raise()
		return nil
	}
	count, end := 0, t.end()
	for ; count < len(l.pending) && t.takes(l.pending[count]); count++ {
		end = l.pending[count].end()
	}
	if l.inFlight > 0 && (count == 0 || t.end()-t.safe > mostRepeated || !l.pace.allows(l.inFlight)) {
		return nil
	}
	from := roundDown(t.safe)
	size := writeSizeFor(end - from)
	place, ok := t.ring.claim(from, size)
	if !ok {
		return nil // the scribe is making room
	}
	for range count {
		b := l.takeBatch()
		setChecksums(b.data, t.file.salt, b.offset)
		t.padTo(b.offset)
		t.data = append(t.data, b.data...)
		l.recycleBatch(b)
	}
	c := l.idleCommit()
	c.File, c.Direct, c.Data, c.Offset = t.file.writer, t.file.direct, c.buffer[:size], int64(t.ring.offsetOf(place))
	c.place, c.end, c.takenBytes, c.began, c.overlapped = place, end, l.takenBytes, time.Now(), l.inFlight
	encodeCopies(c.Data, t.file.salt, int(c.Offset), from, t.data[from-t.base:])
	l.begun = t.segment.markAt(end)
	l.inFlight++
	return c
}

// needsRowFirst reports whether the scribe must take the next batch, since it is too long for a copy or starts a segment.
// What the scribe has written that way gets its commit before any more, because only a copy guards the row's last block.
func (l *Log) needsRowFirst() bool {
	t := &l.tail
	if l.wanted <= l.begun || l.inFlight > 0 || len(l.pending) == 0 || t.takes(l.pending[0]) {
		return false
	}
	return t.end() == 0 || t.segment.markAt(t.end()) == l.durable
}

func (l *Log) takeBatch() *batch {
	b := l.pending[0]
	l.pending = slices.Delete(l.pending, 0, 1)
	l.takenBytes += int64(len(b.data))
	return b
}

func (l *Log) recycleBatch(b *batch) {
	if len(l.idleBatches) < maxIdleBatches && cap(b.data) <= maxIdleBatchSize {
		l.idleBatches = append(l.idleBatches, b)
	}
}

func (l *Log) idleCommit() *commit {
	c := &l.commits[slices.IndexFunc(l.commits[:], func(c commit) bool { return c.began.IsZero() })]
	if c.buffer == nil {
		c.buffer, c.Done = alignedBuffer(2*largestCopy), func(err error) { l.endCommit(c, err) }
	}
	return c
}

// endCommit may come before that of an earlier commit, and then stands for it.
func (l *Log) endCommit(c *commit, err error) {
	if err != nil {
		l.fail(fmt.Errorf("sync the log: %w", err))
	}
	l.mutex.Lock()
	took, sound := time.Since(c.began), l.failure == nil
	c.began, l.lastEnded = time.Time{}, c.began.Add(took)
	l.inFlight--
	if sound {
		l.pace.observe(c.overlapped, took)
		l.noteDurable(c)
	}
	l.mutex.Unlock()
	if sound {
		l.options.ObserveSync(took)
		l.options.Post(l.report)
	}
	l.progress.raise()
}

func (l *Log) noteDurable(c *commit) {
	t := &l.tail
	t.safe = max(t.safe, c.end)
	t.ring.noteDurable(c.place)
	t.ring.release(t.base)
	l.durable = max(l.durable, t.segment.markAt(c.end))
	l.durableBytes = max(l.durableBytes, c.takenBytes)
	if t.segment.file == nil {
		t.segment.file = t.file
		l.wakeJanitor.raise()
	}
	if l.rowIsDue() || l.needsRowFirst() {
		l.wakeScribe.raise()
	}
}

// waitingSince returns when the oldest write or wait for space began that has not ended, or zero.
// A commit's time counts from the end of the last one, since a slow disk may take them in turn.
func (l *Log) waitingSince() time.Time {
	oldest := l.scribeBegan
	for i := range l.commits {
		began := l.commits[i].began
		if began.IsZero() {
			continue
		}
		if began.Before(l.lastEnded) {
			began = l.lastEnded
		}
		if oldest.IsZero() || began.Before(oldest) {
			oldest = began
		}
	}
	return oldest
}
