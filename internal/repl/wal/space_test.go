package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizedDisk has so many bytes for the log.
type sizedDisk struct {
	vfs.FS
	size int64
}

func (d sizedDisk) used() (bytes int64) {
	names, _ := d.List(testDir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(testDir, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.size-d.used(), 0)), TotalBytes: uint64(d.size)}, nil
}

func TestLogLeavesTheLastOfADisk(t *testing.T) {
	l := mustOpen(t, smallOptions(sizedDisk{vfs.NewMem(), leftFree + 1<<20}))
	l.Append(0, 1, entry(1, 2<<20))
	l.Sync()
	eventually(t, "the log waits for space, or has synced", func() bool { return l.Stats().DiskFull || l.Durable() == l.Mark() })
	if l.Durable() == l.Mark() {
		t.Error("the log has taken the space of the store's flushes")
	}
}

func TestStartOnAFullDiskGivesUpSpareFiles(t *testing.T) {
	disk := sizedDisk{FS: vfs.NewMem()}
	l := mustOpen(t, keepingAll(disk.FS))
	l.write(0, 1, 100, 400)
	eventually(t, "a spare is ready", func() bool { return len(l.spares) > 0 })
	l.mustClose()
	disk.size = disk.used()
	if got := mustOpen(t, keepingAll(disk)).readAll(0, 1<<20); len(got) != 100 || disk.used() >= disk.size {
		t.Errorf("%d entries of 100 are left, and %d bytes were freed", len(got), disk.size-disk.used())
	}
}

func TestLogBeginsNoSegmentUntilThereIsRoom(t *testing.T) {
	var isShort atomic.Bool
	asked, room := make(chan int64), make(chan struct{})
	options := smallOptions(vfs.NewMem())
	options.AwaitRoom = func(bytes int64) {
		if isShort.Swap(false) {
			asked <- bytes
			<-room
		}
	}
	l := mustOpen(t, options)
	l.write(0, 1, 1, 100)
	isShort.Store(true)
	l.Append(0, 1, entry(2, 2<<20))
	l.Sync()
	if bytes := <-asked; bytes < 2<<20 || l.Durable() == l.Mark() {
		t.Errorf("it asked for %d bytes, and had synced: %t", bytes, l.Durable() == l.Mark())
	}
	close(room)
	l.sync()
}
