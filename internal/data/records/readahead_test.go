package records_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/storefiles"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// coldDisk counts what a device would be asked for the blob files, beneath a page cache that starts empty.
type coldDisk struct {
	vfs.FS
	mutex  sync.Mutex
	cached map[filePage]bool
	counts deviceCounts
}

type deviceCounts struct{ requests, bytes, prefetches int64 }

type filePage struct {
	path   string
	number int64
}

func (d *coldDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err != nil || !storefiles.IsBlobFile(path) {
		return file, err
	}
	return coldFile{file, d, path}, nil
}

// load makes one request for each run of missing pages.
func (d *coldDisk) load(path string, offset, length, prefetches int64) {
	const pageBytes = 4096
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.counts.prefetches += prefetches
	inRun := false
	for page := (filePage{path, offset / pageBytes}); page.number*pageBytes < offset+length; page.number++ {
		missing := !d.cached[page]
		if missing {
			d.counts.bytes += pageBytes
		}
		if missing && !inRun {
			d.counts.requests++
		}
		d.cached[page], inRun = true, missing
	}
}

// count runs work with an empty page cache.
func (d *coldDisk) count(work func()) deviceCounts {
	d.mutex.Lock()
	clear(d.cached)
	d.counts = deviceCounts{}
	d.mutex.Unlock()
	work()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counts
}

type coldFile struct {
	vfs.File
	disk *coldDisk
	path string
}

func (f coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.load(f.path, offset, int64(len(buffer)), 0)
	return f.File.ReadAt(buffer, offset)
}

func (f coldFile) Prefetch(offset, length int64) error {
	f.disk.load(f.path, offset, length, 1)
	return nil
}

const (
	historyRounds = 10
	roundBytes    = 4000
)

// openHistories returns a store that has just been opened. Each of its lists has grown over many flushes, and so lies in many files.
func openHistories(t *testing.T, partitions, listsEach int) (*storetest.Core, *coldDisk) {
	disk := &coldDisk{FS: vfs.NewMem(), cached: map[filePage]bool{}}
	options := records.Options{FS: disk, Dir: "store", Memory: 1 << 30}
	core, random := storetest.Open(t, options), rand.NewChaCha8([32]byte{})
	for range historyRounds {
		for list := range partitions * listsEach {
			element := make([]byte, roundBytes)
			_, _ = random.Read(element)
			storetest.Write(core, records.PartitionID(list%partitions), fmt.Sprint("history:", list), func(k *values.Key) {
				k.List().Push(values.Tail, element)
			})
		}
		core.Await(core.Store.Flush)
	}
	core.Close()
	return storetest.Open(t, options), disk
}

// countPass returns what the device is asked for one partition's snapshot, and that snapshot's size.
func countPass(t *testing.T, core *storetest.Core, disk *coldDisk, id records.PartitionID, sideBySide bool) (counts deviceCounts, size int64) {
	source := storetest.SnapshotOf(core, id)
	defer source.Close()
	if sideBySide {
		source.ReadSideBySide()
	}
	counts = disk.count(func() {
		var err error
		size, err = source.WriteTo(io.Discard)
		storetest.Must(t, err)
	})
	t.Logf("a snapshot of %d bytes took %+v", size, counts)
	return counts, size
}

func TestAPassReadsItsPartitionInLargePieces(t *testing.T) {
	core, disk := openHistories(t, 4, 200)
	for id, sideBySide := range []bool{false, true} {
		counts, size := countPass(t, core, disk, records.PartitionID(id+1), sideBySide)
		if counts.requests*(24<<10) > size || counts.bytes > size*3/2 {
			t.Errorf("side by side %v: the requests are too small, or fetch too much", sideBySide)
		}
	}
}

func TestAPassOverASmallPartitionLeavesItsNeighboursOnTheDisk(t *testing.T) {
	core, disk := openHistories(t, 200, 1)
	if counts, size := countPass(t, core, disk, 100, false); counts.bytes > 8*size {
		t.Error("it fetched too much")
	}
}

func TestReadsForClientsFetchNothingAheadDuringAPass(t *testing.T) {
	const lists = 100
	core, disk := openHistories(t, 1, lists)
	source := storetest.SnapshotOf(core, 0)
	defer source.Close()
	began, end, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		ended <- source.Read(func(_, _ records.ScanFunc) error { close(began); <-end; return nil })
	}()
	<-began
	counts := disk.count(func() {
		for list := range lists {
			storetest.Read(core, 0, fmt.Sprint("history:", list), func(k *values.Key) int { return len(k.List().Get(0)) })
		}
	})
	close(end)
	storetest.Must(t, <-ended)
	if counts.requests == 0 || counts.prefetches > 0 {
		t.Errorf("the reads took %+v", counts)
	}
}
