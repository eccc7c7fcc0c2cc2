package wal

import (
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const busy, idle, stuck = 0, 1, 2

// churn writes 1,000-byte entries to the busy partition, and releases each.
func (l *testLog) churn(first, last, keep clustermap.Seq) {
	l.t.Helper()
	for seq := first; seq <= last; seq++ {
		l.write(busy, seq, seq, 1000)
		l.Release(busy, seq, keep)
	}
}

func TestIdleAndStuckPartitionsDoNotPinTheLog(t *testing.T) {
	disk := vfs.NewMem()
	l := mustOpen(t, smallOptions(disk))
	l.NoteMap(42)
	l.write(stuck, 1, 1, 10)
	l.churn(1, 50, 0)
	l.write(idle, 1, 3, 10)
	l.Release(idle, 3, 0)
	l.churn(51, 1000, 0)
	// The stuck partition's, two retained and the current one.
	eventually(t, "the log is trimmed", func() bool { return l.Stats().Segments <= 4 })
	if bytes := l.Stats().DiskBytes; bytes > (5+maxSpares+maxFreeFiles)*l.options.SegmentSize {
		t.Fatalf("%d bytes on disk", bytes)
	}
	if oldest := l.Oldest(busy); oldest > 1000-30 || oldest < 1000-50 {
		t.Fatalf("entries from %d on are kept for laggards", oldest)
	}
	l.mustClose()

	l = mustOpen(t, smallOptions(disk))
	if got := l.Partitions(); !reflect.DeepEqual(got, []clustermap.PartitionID{busy, stuck}) || l.NotedMap() != 42 {
		t.Fatalf("recovered partitions %v and map %d", got, l.NotedMap())
	}
	if got := l.readAll(stuck, 1); !reflect.DeepEqual(got, entry(1, 10)) {
		t.Fatalf("the stuck partition has %v", got)
	}
}

func TestResetInATrimmedSegmentIsNotUndone(t *testing.T) {
	disk := vfs.NewMem()
	l := mustOpen(t, smallOptions(disk))
	l.write(stuck, 1, 1, 10)
	l.write(idle, 1, 3, 10)
	l.churn(1, 30, 0)
	l.Reset(idle)
	l.churn(31, 200, 0)
	eventually(t, "the reset is trimmed", func() bool { return l.Oldest(busy) > 100 })
	l.mustClose()
	if history, ok := mustOpen(t, smallOptions(disk)).Recovered(idle); ok {
		t.Fatalf("recovered %v", history)
	}
}

func TestCopyHoldsEntriesUntilTheHardLimit(t *testing.T) {
	options := smallOptions(vfs.NewMem())
	options.HardLimit = 20 * testSegmentSize
	l := mustOpen(t, options)
	l.churn(1, 250, 100)
	eventually(t, "entries before the copy go", func() bool { return l.Oldest(busy) > 50 })
	if oldest := l.Oldest(busy); oldest > 100 {
		t.Fatalf("the oldest entry is %d, below the hard limit", oldest)
	}
	l.churn(251, 600, 100)
	eventually(t, "the hard limit applies", func() bool { return l.Stats().Segments <= 21 && l.Oldest(busy) > 100 })
}

func TestFullDisk(t *testing.T) {
	var full atomic.Bool
	options := smallOptions(faultyFS(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	options.Retain = 1 << 30
	l := mustOpen(t, options)
	l.churn(1, 100, 1)
	full.Store(true)
	l.churn(101, 500, 1)

	// With nothing released there is nothing to recycle, so the log waits and loses nothing.
	for seq := clustermap.Seq(501); seq <= 800; seq++ {
		l.Append(busy, 1, entry(seq, 1000))
	}
	l.Sync()
	eventually(t, "the log reports a full disk", func() bool { return l.Stats().DiskFull })
	full.Store(false)
	l.sync()
	if got := l.read(busy, 501, 1<<20); len(got) != 300 {
		t.Fatalf("%d entries of 300 are left", len(got))
	}
	eventually(t, "the report ends", func() bool { return !l.Stats().DiskFull })
}

func TestResetFreesNothingUntilItIsDurable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	fs, stall := stallingFS(disk)
	l := mustOpen(t, smallOptions(fs))
	l.write(stuck, 1, 100, 1000)
	l.write(busy, 1, 200, 1000)
	stall.Lock()
	l.Reset(stuck)
	l.Release(busy, 200, 0)
	eventually(t, "later segments are trimmed", func() bool { return l.Oldest(busy) > 100 })
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	stall.Unlock()
	if got := mustOpen(t, smallOptions(crashed)).readAll(stuck, 1<<20); len(got) != 100 {
		t.Fatalf("%d entries of 100 are left, though the reset was lost", len(got))
	}
}

func TestSmallSegmentsKeepToTheShareOfDescriptors(t *testing.T) {
	options := smallOptions(vfs.NewMem())
	options.OpenFiles = 64
	l := mustOpen(t, options)
	const entries = 100 * testSegmentSize / 1000
	l.write(stuck, 1, entries, 1000)
	if segments := l.Stats().Segments; 2*(segments+maxSpares+maxFreeFiles) > options.OpenFiles {
		t.Fatalf("%d segments are open", segments)
	}
	l.mustClose()
	if got := mustOpen(t, options).readAll(stuck, 1<<20); len(got) != entries {
		t.Fatalf("recovered %d of %d entries", len(got), entries)
	}
}
