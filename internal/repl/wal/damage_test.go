package wal

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

const sectorSize = 512

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func flipBit(fs vfs.FS, s *segment, offset int, bit int) {
	f := must(fs.OpenReadWrite(fs.PathJoin(testDir, s.file.name), vfs.WriteCategoryUnspecified))
	defer f.Close()
	b := make([]byte, 1)
	must(f.ReadAt(b, int64(offset)))
	b[0] ^= 1 << bit
	must(f.WriteAt(b, int64(offset)))
	must(0, f.Sync())
}

func readFile(fs vfs.FS, name string) []byte {
	f := must(fs.Open(fs.PathJoin(testDir, name)))
	defer f.Close()
	return must(io.ReadAll(f))
}

// contents needs a closed log, since an open one renames its spare files at any moment.
func contents(fs vfs.FS) map[string]string {
	files := map[string]string{}
	for _, name := range must(fs.List(testDir)) {
		files[name] = string(readFile(fs, name))
	}
	return files
}

func closedLog(t *testing.T) (*vfs.MemFS, []*segment) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, smallOptions(disk))
	l.write(0, 1, 120, 400)
	l.mustClose()
	return disk, l.segments
}

func TestFlippedBitIsFoundAtRecovery(t *testing.T) {
	original, segments := closedLog(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		s := segments[random.IntN(len(segments))]
		size := s.size
		if !s.ended {
			size -= headerSize // the closing fence guards the rest, and holds nothing itself
		}
		offset := [...]int{random.IntN(size), random.IntN(20), size - 1 - random.IntN(20)}[random.IntN(3)]
		eraseCopies(disk, s)
		flipBit(disk, s, offset, random.IntN(8))
		before := contents(disk)
		if _, err := tryOpen(t, smallOptions(disk)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("segment %d, offset %d: got %v", s.number, offset, err)
		}
		if !maps.Equal(before, contents(disk)) {
			t.Fatal("a damaged log was changed")
		}
	}
}

// A short write is mended from its copies. A long one has only its last block there, which vouches for the rest.
func TestFlippedBitInTheLastWriteIsNoTear(t *testing.T) {
	for size, step := range map[int]int{100: 1, 3 * blockSize: 101} {
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, smallOptions(disk))
		l.write(0, 1, 2, 20)
		start := l.segments[0].size
		l.write(0, 3, 3, size)
		l.awaitRow()
		for bit := start * 8; bit < l.segments[0].size*8; bit += step {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			flipBit(crashed, l.segments[0], bit/8, bit%8)
			again, err := tryOpen(t, smallOptions(crashed))
			if errors.Is(err, ErrCorrupt) && size > leastCopy {
				continue
			}
			if err != nil || !reflect.DeepEqual(again.read(0, 3, 1), entry(3, size)) {
				t.Fatalf("bit %d of a last write of %d bytes cost the entry (error: %v)", bit-start*8, size, err)
			}
			again.mustClose()
		}
	}
}

// A reused file holds old values where a torn write did not reach. With the same padding, they differ from it in one byte or bit.
func TestTornWriteOverLikeBytesIsATear(t *testing.T) {
	const size = 3 * blockSize
	for _, last := range []byte{'\n', '"'} {
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, smallOptions(disk))
		l.write(0, 1, 1, 10)
		l.awaitRow()
		s, before := l.segments[0], disk.CrashClone(vfs.CrashCloneCfg{})
		padded := entry(2, 0)
		padded[0].Payload = append(bytes.Repeat([]byte{' '}, size), last)
		l.Append(0, 1, padded)
		l.sync()
		row := readFile(disk, s.file.name)[:s.size]
		for reached := sectorSize; reached < len(row); reached += sectorSize {
			crashed := before.CrashClone(vfs.CrashCloneCfg{})
			overwrite(crashed, s, 0, slices.Concat(row[:reached], bytes.Repeat([]byte{' '}, s.room-reached)))
			again, err := tryOpen(t, smallOptions(crashed))
			if err != nil || !reflect.DeepEqual(again.readAll(0, 1<<20), entry(1, 10)) {
				t.Fatalf("a write that was torn after %d bytes cost the entry before it (error: %v)", reached, err)
			}
		}
	}
}

func overwrite(fs vfs.FS, s *segment, offset int, data []byte) {
	f := must(fs.OpenReadWrite(fs.PathJoin(testDir, s.file.name), vfs.WriteCategoryUnspecified))
	defer f.Close()
	must(f.WriteAt(data, int64(offset)))
	must(0, f.Sync())
}

func TestWriteThatLacksASectorIsATear(t *testing.T) {
	for size := 440; size < 520; size++ { // so that the record ends at each distance from the sector's start
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, smallOptions(disk))
		l.write(0, 1, 1, 10)
		l.write(0, 2, 2, size)
		l.awaitRow()
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		eraseCopies(crashed, l.segments[0])
		overwrite(crashed, l.segments[0], sectorSize, make([]byte, sectorSize))
		again := mustOpen(t, smallOptions(crashed))
		if history, _ := again.Recovered(0); (history.End().Seq == 2) != (l.segments[0].size <= sectorSize) && entry(2, size)[0].Payload[size-1] != 0 {
			t.Fatalf("with %d bytes, recovered %v", size, history)
		}
	}
}

func (l *testLog) seal() {
	now := time.Now()
	l.Tick(now)
	l.Tick(now.Add(sealAfter))
	l.sync()
	l.awaitScribe()
}

func TestLossOfASealedBlockIsNoTear(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, smallOptions(disk))
	l.write(0, 1, 15, 400)
	l.seal()
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	eraseCopies(crashed, l.segments[0])
	overwrite(crashed, l.segments[0], blockSize, make([]byte, blockSize))
	if _, err := tryOpen(t, smallOptions(crashed)); !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}

// A disk that loses power may garble the whole block that it is writing.
func TestLaterWritesSpareSealedRecords(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, smallOptions(disk))
	l.write(0, 1, 5, 100)
	l.seal()
	written := l.segments[0].size / blockSize * blockSize
	l.write(0, 6, 6, 100)
	l.awaitRow()
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	eraseCopies(crashed, l.segments[0])
	overwrite(crashed, l.segments[0], written, bytes.Repeat([]byte{0x55}, blockSize))
	if history, _ := mustOpen(t, smallOptions(crashed)).Recovered(0); history.End().Seq != 5 {
		t.Fatalf("recovered %v", history)
	}
}

func TestEntriesAreReadAcrossSealsOfEveryGap(t *testing.T) {
	disk := vfs.NewMem()
	options := smallOptions(disk)
	options.Retain = 1 << 30
	l := mustOpen(t, options)
	var want []replog.Entry
	for size := blockSize - 100; size < blockSize; size++ {
		want = append(want, entry(clustermap.Seq(len(want)+1), size)...)
		l.Append(0, 1, want[len(want)-1:])
		l.sync()
		l.seal()
	}
	sealed := l.Mark()
	if l.seal(); l.Mark() != sealed {
		t.Error("a sealed log was sealed again")
	}
	l.mustClose()
	if !reflect.DeepEqual(mustOpen(t, options).readAll(0, 1<<20), want) {
		t.Error("the entries came back changed")
	}
}

func TestFlippedBitIsFoundByARead(t *testing.T) {
	for bit := range 8 * 20 {
		disk := vfs.NewMem()
		l := mustOpen(t, smallOptions(disk))
		l.write(0, 1, 1, 100)
		start := l.segments[0].size + headerSize
		l.write(0, 2, 2, 100)
		l.seal() // reads go to the row only for its whole blocks
		flipBit(disk, l.segments[0], start+bit/8, bit%8)
		l.Read(0, 2, 1<<20, func([]replog.Entry) { l.fatal <- errors.New("the read succeeded") })
		if err := <-l.fatal; !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

func TestMissingSegmentIsFound(t *testing.T) {
	original, segments := closedLog(t)
	for _, s := range segments[:len(segments)-1] {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		must(0, disk.Remove(disk.PathJoin(testDir, s.file.name)))
		if _, err := tryOpen(t, smallOptions(disk)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("without segment %d: got %v", s.number, err)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	disk, segments := closedLog(t)
	path := disk.PathJoin(testDir, segments[0].file.name)
	must(0, disk.Rename(path, strings.Replace(path, "v1-", "v2-", 1)))
	if _, err := tryOpen(t, smallOptions(disk)); !errors.Is(err, ErrFormat) {
		t.Fatal(err)
	}
}

// A tear can leave a later record intact. If the log then grows to just where that
// record starts, it would be replayed, had recovery not erased it.
func TestRecordBeyondATearNeverReturns(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, smallOptions(disk))
	l.write(0, 1, 1, 10)
	torn := l.segments[0].size
	twoRecords := slices.Concat(entry(2, 10), entry(3, 10))
	twoRecords[1].Epoch = 2
	l.Append(0, 1, twoRecords)
	l.sync()
	l.awaitRow()
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	eraseCopies(disk, l.segments[0])
	overwrite(disk, l.segments[0], torn, make([]byte, headerSize))

	l = mustOpen(t, smallOptions(disk))
	if end := l.segments[0]; slices.ContainsFunc(readFile(disk, end.file.name)[torn:end.room], func(b byte) bool { return b != 0 }) {
		t.Fatal("the torn write is still there")
	}
	l.write(0, 2, 2, 10)
	l = mustOpen(t, smallOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
	if history, _ := l.Recovered(0); history.End().Seq != 2 {
		t.Fatalf("recovered %v", history)
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	var failNext atomic.Bool
	l := mustOpen(t, smallOptions(faultyFS(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && failNext.CompareAndSwap(true, false) {
			return syscall.EIO
		}
		return nil
	})))
	l.write(0, 1, 1, 10)
	good := l.Durable()
	failNext.Store(true)
	l.Append(0, 1, entry(2, 10))
	if err := l.trySync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	l.Append(0, 1, entry(3, 10))
	if err := l.Close(); !errors.Is(err, syscall.EIO) || l.Durable() != good {
		t.Fatalf("Close returned %v at mark %x; the last good one was %x", err, l.Durable(), good)
	}
}

func TestStalledSyncShowsAndHidesUnsyncedEntries(t *testing.T) {
	fs, stall := stallingFS(vfs.NewMem())
	l := mustOpen(t, smallOptions(fs))
	l.write(0, 1, 1, 10)
	stall.Lock()
	l.Append(0, 1, entry(2, 1000))
	l.Sync()
	eventually(t, "the stall shows", func() bool { return l.Stats().SyncingFor > 0 })
	stats, first, second := l.Stats(), l.read(0, 1, 1<<20), l.read(0, 2, 1<<20)
	stall.Unlock()
	if stats.PendingBytes < 1000 || !reflect.DeepEqual(first, entry(1, 10)) || len(second) != 0 {
		t.Fatalf("during the stall: %+v, and reads of %d and %d entries", stats, len(first), len(second))
	}
	l.sync()
	if stats := l.Stats(); stats.SyncingFor != 0 || stats.PendingBytes != 0 {
		t.Fatalf("after the stall: %+v", stats)
	}
}

// FuzzSegment gives recovery and reads arbitrary records with good checksums, followed by arbitrary bytes.
func FuzzSegment(f *testing.F) {
	s := span{prev: 1, epoch: 1, first: 5}
	entries := record(appendEntries(appendHeader(nil, kindEntries, 1), s, slices.Concat(entry(5, 3), entry(6, 0))))
	entries.setLength()
	f.Add(slices.Concat[[]byte](entries, appendHeader(nil, kindFence, 0), entries, appendHeader(nil, kindReset, 2), appendHeader(nil, kindEnd, 0)))
	f.Fuzz(func(t *testing.T, records []byte) {
		checkpoint := record(append(appendHeader(nil, kindCheckpoint, 0), 0))
		checkpoint.setLength()
		data, whole := slices.Concat(checkpoint, records), 0
		for r := firstRecord(data); r != nil; r = firstRecord(data[whole:]) {
			whole += len(r)
		}
		setChecksums(data[:whole], 0, 0)
		disk := vfs.NewMem()
		must(0, disk.MkdirAll(testDir, 0o700))
		must(must(disk.Create(disk.PathJoin(testDir, label{number: 1}.fileName()), vfs.WriteCategoryUnspecified)).Write(data))

		l, err := tryOpen(t, smallOptions(disk))
		if errors.Is(err, ErrCorrupt) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		for _, p := range l.Partitions() {
			history, _ := l.Recovered(p)
			l.Read(p, l.Oldest(p), 1<<30, func(entries []replog.Entry) {
				if got := clustermap.Seq(len(entries)); got != history.End().Seq-history.Base.Seq {
					t.Errorf("read %d entries of %v", got, history)
				}
			})
		}
		if err := l.Close(); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func TestSegmentsOfTwoLogsAreNotMixed(t *testing.T) {
	disk, segments := closedLog(t)
	stranger := segments[len(segments)-1].file.label
	stranger.salt++
	must(0, must(disk.Create(disk.PathJoin(testDir, stranger.fileName()), vfs.WriteCategoryUnspecified)).Close())
	if _, err := tryOpen(t, smallOptions(disk)); !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}

func TestStoreStampOutlivesItsSegment(t *testing.T) {
	disk, stamp := vfs.NewMem(), StoreStamp{Run: 7, Flush: 9}
	l := mustOpen(t, smallOptions(disk))
	l.NoteStore(stamp)
	l.write(0, 1, 300, 400)
	l.Release(0, 300, 0)
	eventually(t, "the first segment is trimmed", func() bool { return l.Oldest(0) > 1 })
	l.mustClose()
	if got := mustOpen(t, smallOptions(disk)).NotedStore(); got != stamp {
		t.Errorf("recovered %v", got)
	}
}
