package wal

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// countingFS counts the bytes that are read at offsets.
type countingFS struct {
	vfs.FS
	read *atomic.Int64
}

func (c countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return countedFile{file, c.read}, err
}

type countedFile struct {
	vfs.File
	read *atomic.Int64
}

func (c countedFile) ReadAt(data []byte, offset int64) (int, error) {
	c.read.Add(int64(len(data)))
	return c.File.ReadAt(data, offset)
}

func TestCatchingUpReadsTheLogAFewTimesAtMost(t *testing.T) {
	for _, partitions := range []int{1, 3, 8, 64, 4096} {
		var read atomic.Int64
		l := mustOpen(t, Options{Dir: testDir, FS: countingFS{vfs.NewMem(), &read}, SegmentSize: 1 << 20})
		last := make([]clustermap.Seq, partitions)
		for range 30_000 {
			p := rand.IntN(partitions)
			last[p]++
			l.Append(clustermap.PartitionID(p), 1, entry(last[p], 10+rand.IntN(50)))
		}
		l.sync()
		read.Store(0)
		for p, want := range last {
			if got := l.readAll(clustermap.PartitionID(p), 256<<10); len(got) != int(want) {
				t.Fatalf("partition %d of %d: read %d entries of %d", p, partitions, len(got), want)
			}
		}
		if logged := l.Stats().AppendedBytes; read.Load() == 0 || read.Load() > 5*logged {
			t.Errorf("%d partitions: read %d bytes of a log of %d", partitions, read.Load(), logged)
		}
	}
}

func TestLongestBoundsTheEntriesOfOnePartition(t *testing.T) {
	const huge = 1 << 20
	l := mustOpen(t, Options{Dir: testDir, FS: vfs.NewMem(), SegmentSize: 4 * huge})
	l.Append(0, 1, entry(1, 10))
	l.Append(1, 1, entry(1, 10))
	l.Append(0, 1, entry(2, huge))
	l.Append(0, 1, entry(3, 10))
	l.sync()
	if with, without := l.Longest(0, 1), l.Longest(1, 1); with < huge || without > 100 {
		t.Errorf("it is %d with a huge entry, and %d without", with, without)
	}
	l.mustClose()
}

func TestBytesOfRecoveredEntriesAreKnown(t *testing.T) {
	const entries, size = 100, 10_000
	options := smallOptions(vfs.NewMem())
	l := mustOpen(t, options)
	l.write(0, 1, entries, size)
	l.write(1, 1, entries, size)
	l.mustClose()
	l = mustOpen(t, options)
	for _, left := range []int64{entries, 33, 1, 0} {
		if got := l.BytesFrom(0, clustermap.Seq(entries+1-left)); got < left*size || got > left*(size+100) {
			t.Errorf("the last %d entries have %d bytes", left, got)
		}
	}
	l.mustClose()
}
