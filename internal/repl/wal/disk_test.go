package wal

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// Only a real file system checks the alignment of direct writes, and that reads through the page cache see them.
func TestRealDisk(t *testing.T) {
	options := Options{Dir: t.TempDir() + "/new/log", SegmentSize: 1 << 20}
	var want []replog.Entry
	for range 3 {
		l := mustOpen(t, options)
		if len(want) == 0 {
			l.NoteMap(1)
			if l.sync(); l.Stats().DiskBytes > 1<<20 {
				t.Fatalf("a new log takes %d bytes", l.Stats().DiskBytes)
			}
		}
		for _, size := range []int{1, 4000, blockSize, 7, writeSize, 100, 3 << 20, 9} {
			e := entry(clustermap.Seq(len(want)+1), size)
			want = append(want, e...)
			l.Append(7, 1, e)
			if l.sync(); !reflect.DeepEqual(l.read(7, e[0].Seq, 1), e) {
				t.Fatalf("an entry of %d bytes came back changed", size)
			}
		}
		if !reflect.DeepEqual(l.readAll(7, 1<<20), want) {
			t.Fatal("the entries came back changed")
		}
		l.mustClose()
	}
}

// fill appends 100-byte entries, one a record, in turn to 60 partitions.
func fill(l *testLog, from, count int, release bool) {
	const partitions = 60
	e := entry(0, 100)
	e[0].Time, e[0].Seed = time.Now().UnixMilli(), 1<<31
	for i := from; i < from+count; i++ {
		e[0].Seq = clustermap.Seq(1 + i/partitions)
		l.Append(clustermap.PartitionID(i%partitions), 1, e)
		if release && e[0].Seq%1000 == 0 {
			l.Release(clustermap.PartitionID(i%partitions), e[0].Seq, 0)
		}
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, group := range []int{1, 100, 2000} {
		b.Run(fmt.Sprint("entries=", group), func(b *testing.B) {
			l := mustOpen(b, Options{Dir: b.TempDir()})
			var waits []time.Duration
			for b.Loop() {
				start := time.Now()
				fill(l, len(waits)*group, group, true)
				l.sync()
				waits = append(waits, time.Since(start))
			}
			slices.Sort(waits)
			for name, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
				b.ReportMetric(float64(waits[int(share*float64(len(waits)))].Microseconds()), name)
			}
		})
	}
}

// Direct writes leave nothing in the page cache, so the first recovery reads the disk.
func BenchmarkRecoverGigabyte(b *testing.B) {
	options := Options{Dir: b.TempDir()}
	l := mustOpen(b, options)
	for i := 0; l.Stats().DiskBytes < 1<<30+maxSpares*DefaultSegmentSize; i += 50000 {
		fill(l, i, 50000, false)
		l.sync()
	}
	l.mustClose()
	for b.Loop() {
		mustOpen(b, options).mustClose()
	}
}

// A returning replica reads each of 60 interleaved partitions back, 1 million entries in all.
func BenchmarkCatchUp(b *testing.B) {
	l := mustOpen(b, Options{Dir: b.TempDir()})
	fill(l, 0, 1e6, false)
	l.sync()
	for b.Loop() {
		for _, p := range l.Partitions() {
			l.readAll(p, 1<<20)
		}
	}
}
