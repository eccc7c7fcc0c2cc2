package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// eraseCopies leaves a segment as a release without them wrote it.
func eraseCopies(fs vfs.FS, s *segment) {
	overwrite(fs, s, s.room, make([]byte, len(readFile(fs, s.file.name))-s.room))
}

// garblingDisk shows, before each sync, what a power cut would leave if it garbled blocks that were being written.
type garblingDisk struct {
	*vfs.MemFS
	mutex   sync.Mutex
	random  *rand.Rand
	remains []*vfs.MemFS
}

type garblingFile struct {
	vfs.File
	disk     *garblingDisk
	unsynced []int64
}

func (d *garblingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.MemFS.OpenReadWrite(name, category, options...)
	return &garblingFile{File: f, disk: d}, err
}

func (f *garblingFile) WriteAt(data []byte, offset int64) (int, error) {
	for done := 0; done < len(data); done += blockSize {
		f.unsynced = append(f.unsynced, offset+int64(done))
	}
	return f.File.WriteAt(data, offset)
}

func (f *garblingFile) Sync() error {
	f.unsynced = nil
	return f.File.Sync()
}

func (f *garblingFile) SyncData() error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	whole := make([]byte, must(f.Stat()).Size())
	must(f.ReadAt(whole, 0))
	for _, oneIn := range []int{1, 2} {
		garbled := bytes.Clone(whole)
		for _, offset := range f.unsynced {
			if d.random.IntN(oneIn) == 0 {
				copy(garbled[offset:], bytes.Repeat([]byte{0x55}, blockSize))
			}
		}
		must(f.File.WriteAt(garbled, 0))
		must(0, f.File.Sync())
		d.remains = append(d.remains, d.CrashClone(vfs.CrashCloneCfg{}))
	}
	must(f.File.WriteAt(whole, 0))
	return f.Sync()
}

// expectInAllRemains requires the entries in what each power cut since the last call would have left.
func (d *garblingDisk) expectInAllRemains(t *testing.T, synced []replog.Entry) {
	t.Helper()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, disk := range d.remains {
		l := mustOpen(t, keepingAll(disk))
		if got := l.readAll(0, 1<<20); len(got) < len(synced) || len(synced) > 0 && !reflect.DeepEqual(got[:len(synced)], synced) {
			t.Fatalf("%d entries were synced, and the log opens with %d, or with others", len(synced), len(got))
		}
		l.mustClose()
	}
	d.remains = nil
}

func keepingAll(fs vfs.FS) Options {
	options := smallOptions(fs)
	options.Retain = 1 << 30
	return options
}

func TestGarbledBlocksTakeNoSyncedEntry(t *testing.T) {
	disk, sizes := &garblingDisk{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}, rand.New(rand.NewPCG(2, 2))
	var synced []replog.Entry
	for range 8 {
		l := mustOpen(t, keepingAll(disk))
		disk.expectInAllRemains(t, synced)
		for range 12 {
			e := entry(clustermap.Seq(len(synced)+1), 1+sizes.IntN([...]int{100, 100, blockSize, 2 * testSegmentSize}[sizes.IntN(4)]))
			l.Append(0, 1, e)
			l.sync()
			disk.expectInAllRemains(t, synced)
			synced = append(synced, e...)
		}
		l.mustClose()
	}
}

func TestLossOfAnyBlockJustAfterASyncIsNoTear(t *testing.T) {
	for _, size := range []int{10, blockSize, 3 * blockSize, 2 * testSegmentSize} {
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, keepingAll(disk))
		l.write(0, 1, 3, 100)
		l.write(0, 4, 4, size)
		last := l.lastSegment()
		for offset := 0; offset < withRing(last.room); offset += blockSize {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			overwrite(crashed, last, offset, make([]byte, blockSize))
			again, err := tryOpen(t, keepingAll(crashed))
			if errors.Is(err, ErrCorrupt) && size > blockSize && offset < last.size {
				continue
			}
			if err != nil || !reflect.DeepEqual(again.read(0, 4, 1), entry(4, size)) {
				t.Errorf("without the block at %d, the log lacks a synced entry of %d bytes (error: %v)", offset, size, err)
			}
		}
	}
}
