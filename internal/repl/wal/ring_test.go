package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
	"lanternfall.example/tallow/internal/sys/diskqueue"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// eraseCopies leaves a segment as a release without them wrote it.
func eraseCopies(fs vfs.FS, s *segment) {
	overwrite(fs, s, s.room, make([]byte, len(readFile(fs, s.file.name))-s.room))
}

// garblingDisk keeps what a power cut would leave, in which each block of a write in flight is written, lost or garbled.
// As the log's Queue, it holds each commit until the test ends it.
type garblingDisk struct {
	*vfs.MemFS
	mutex    sync.Mutex
	random   *rand.Rand
	unsynced []unsyncedWrite
	commits  []*diskqueue.Write
	holds    bool
	remains  []*vfs.MemFS
}

type unsyncedWrite struct {
	file   *garblingFile
	offset int64
	data   []byte
}

type garblingFile struct {
	vfs.File
	disk *garblingDisk
}

func (d *garblingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.MemFS.OpenReadWrite(name, category, options...)
	return &garblingFile{File: f, disk: d}, err
}

// Rename keeps out of a power cut, which changes the files for a moment.
func (d *garblingDisk) Rename(from, to string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Rename(from, to)
}

func (f *garblingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.unsynced = append(f.disk.unsynced, unsyncedWrite{f, offset, bytes.Clone(data)})
	return len(data), nil
}

func (f *garblingFile) Sync() error { return f.sync(false) }

func (f *garblingFile) SyncData() error { return f.sync(true) }

func (f *garblingFile) sync(afterCuts bool) error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if afterCuts {
		d.cutPower()
	}
	d.unsynced = slices.DeleteFunc(d.unsynced, func(w unsyncedWrite) bool {
		if w.file == f {
			w.store(w.data)
		}
		return w.file == f
	})
	return nil
}

func (w unsyncedWrite) store(data []byte) {
	must(w.file.File.WriteAt(data, w.offset))
	must(0, w.file.File.Sync())
}

func asUnsynced(w *diskqueue.Write) unsyncedWrite {
	return unsyncedWrite{w.File.(*garblingFile), w.Offset, w.Data}
}

// cutPower adds two remains. One has all blocks in flight garbled, and the other a mixture.
func (d *garblingDisk) cutPower() {
	inFlight := slices.Clone(d.unsynced)
	for _, w := range d.commits {
		inFlight = append(inFlight, asUnsynced(w))
	}
	before := make([][]byte, len(inFlight))
	for i, w := range inFlight {
		before[i] = make([]byte, len(w.data))
		_, _ = w.file.ReadAt(before[i], w.offset) // it may end sooner
	}
	for _, fates := range []int{1, 4} {
		for i, w := range inFlight {
			left := bytes.Clone(w.data)
			for at := 0; at < len(left); at += blockSize {
				switch d.random.IntN(fates) {
				case 0:
					copy(left[at:], bytes.Repeat([]byte{0x55}, blockSize))
				case 1:
					copy(left[at:], before[i][at:][:blockSize])
				}
			}
			w.store(left)
		}
		d.remains = append(d.remains, d.CrashClone(vfs.CrashCloneCfg{}))
	}
	for i, w := range inFlight {
		w.store(before[i])
	}
}

func (*garblingDisk) Do(file diskqueue.File, write func() error) error {
	return cmp.Or(write(), file.SyncData())
}

func (d *garblingDisk) Submit(w *diskqueue.Write) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.commits = append(d.commits, w); !d.holds {
		go d.endAny()
	}
}

// endAny ends one of the commits in flight, if there are any, and reports whether it has overtaken another.
func (d *garblingDisk) endAny() (overtook bool) {
	d.mutex.Lock()
	if len(d.commits) == 0 {
		d.mutex.Unlock()
		runtime.Gosched()
		return false
	}
	d.cutPower()
	i := d.random.IntN(len(d.commits))
	w := d.commits[i]
	d.commits = slices.Delete(d.commits, i, i+1)
	asUnsynced(w).store(w.Data)
	d.mutex.Unlock()
	w.Done(nil)
	return i > 0
}

// hold says whether later commits wait for the test.
func (d *garblingDisk) hold(holds bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.holds = holds
	for range d.commits {
		go d.endAny()
	}
}

func (d *garblingDisk) takeRemains() (remains []*vfs.MemFS) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	remains, d.remains = d.remains, nil
	return remains
}

// expectInAllRemains requires that each power cut since the last call has left a prefix of all, with so many entries at least.
func (d *garblingDisk) expectInAllRemains(t *testing.T, all []replog.Entry, synced int) {
	t.Helper()
	for _, disk := range d.takeRemains() {
		l, err := Open(withoutNode(keepingAll(disk)))
		if err != nil {
			t.Fatalf("a power cut was taken for damage: %v", err)
		}
		got := make(chan []replog.Entry)
		l.Read(0, 1, 1<<30, func(entries []replog.Entry) { got <- entries })
		if got := <-got; len(got) < synced || len(got) > 0 && !reflect.DeepEqual(got, all[:len(got)]) {
			t.Fatalf("%d entries were synced, and the log opens with %d, or with others", synced, len(got))
		}
		must(0, l.Close())
	}
}

// withoutNode is for a log that is only read. One of mustOpen's would be kept until the test ends.
func withoutNode(options Options) Options {
	options.Post, options.Synced, options.Fatal = func(work func()) { work() }, func(control.Mark) {}, func(err error) { panic(err) }
	return options
}

func keepingAll(fs vfs.FS) Options {
	options := smallOptions(fs)
	options.Retain = 1 << 30
	return options
}

// Commits overlap and end in any order, beside the scribe's writes. Tiny ones go round the ring within one block of the row.
func TestGarbledBlocksTakeNoSyncedEntry(t *testing.T) {
	for _, sizes := range [][]int{{1}, {100, 100, 1000}, {100, 100, blockSize, 2 * testSegmentSize}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			disk, random := &garblingDisk{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}, rand.New(rand.NewPCG(2, 2))
			options := keepingAll(disk)
			options.Queue = disk
			var all []replog.Entry
			var marks []control.Mark
			synced, overtaken := 0, 0
			for range 3 {
				l := mustOpen(t, options)
				disk.hold(true)
				t.Cleanup(func() { disk.hold(false) }) // or a log that is left open could not close
				for left := 60 / max(len(sizes)-2, 1); left > 0 || synced < len(all); {
					for range min(random.IntN(3), left) {
						all = append(all, entry(clustermap.Seq(len(all)+1), 1+random.IntN(sizes[random.IntN(len(sizes))]))...)
						l.Append(0, 1, all[len(all)-1:])
						marks, left = append(marks, l.Mark()), left-1
						l.forgetPace()
						l.Sync()
					}
					if random.IntN(10) == 0 {
						l.Tick(time.Time{})
						l.Tick(time.Time{}.Add(sealAfter))
					}
					if disk.endAny() {
						overtaken++
					}
					durable := l.Durable() // power cuts from here on are checked against it
					disk.expectInAllRemains(t, all, synced)
					for synced < len(marks) && marks[synced] <= durable {
						synced++
					}
				}
				if !reflect.DeepEqual(l.readAll(0, 1<<20), all) {
					t.Fatal("the open log reads back other entries")
				}
				disk.hold(false)
				l.mustClose()
			}
			if disk.expectInAllRemains(t, all, synced); sizes[0] == 1 && overtaken == 0 {
				t.Error("no commit overtook another")
			}
		})
	}
}

// Only the ring has the last commits, and a start empties it. The second cut garbles what that start was writing.
func TestPowerCutDuringAStartTakesNoSyncedEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	disk := &garblingDisk{MemFS: vfs.NewCrashableMem(), random: random}
	options := keepingAll(disk)
	options.Queue = disk
	l := mustOpen(t, options)
	var all []replog.Entry
	for range 16 {
		all = append(all, entry(clustermap.Seq(len(all)+1), [...]int{10, 100, 3000, 2 * leastCopy}[len(all)%4])...)
		l.Append(0, 1, all[len(all)-1:])
		l.sync()
		for _, left := range disk.takeRemains() {
			starting := &garblingDisk{MemFS: left, random: rand.New(rand.NewPCG(4, uint64(len(all))))}
			must(0, must(Open(withoutNode(keepingAll(starting)))).Close())
			starting.expectInAllRemains(t, all, len(all)-1)
		}
	}
}

// forgetPace lets commits overlap, however long the test has held earlier ones.
func (l *testLog) forgetPace() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pace = pace{}
}

// countingQueue counts the synced writes of each kind.
type countingQueue struct {
	diskqueue.Queue
	commits, rows atomic.Int64
}

func (q *countingQueue) Submit(w *diskqueue.Write) {
	q.commits.Add(1)
	q.Queue.Submit(w)
}

func (q *countingQueue) Do(file diskqueue.File, write func() error) error {
	q.rows.Add(1)
	return q.Queue.Do(file, write)
}

func TestACommitIsOneWrite(t *testing.T) {
	const commits = 1000
	queue := new(countingQueue)
	l := mustOpen(t, Options{Dir: testDir, FS: vfs.NewMem(), Queue: queue})
	l.write(0, 1, 8, 1<<20) // so that the segments have grown
	l.write(0, 9, 9, 100)
	queue.commits.Store(0)
	queue.rows.Store(0)
	l.write(0, 10, 9+commits, 100)
	if made, rows := queue.commits.Load(), queue.rows.Load(); made != commits || rows > commits/40 {
		t.Errorf("%d commits took %d writes to the ring, and %d to the row", commits, made, rows)
	}
}

// The second one writes the row's last block again, which only a copy can guard.
func TestLongCommitsHaveACopyBetweenThem(t *testing.T) {
	fs, stall := stallingFS(vfs.NewMem())
	queue := new(countingQueue)
	l := mustOpen(t, Options{Dir: testDir, FS: fs, Queue: queue})
	l.write(0, 1, 1, 10)
	stall.Lock()
	l.Append(0, 1, entry(2, 2*leastCopy))
	l.Sync()
	eventually(t, "the first is being written", func() bool { return l.Stats().SyncingFor > 0 })
	l.Append(0, 1, entry(3, 2*leastCopy))
	l.Sync()
	stall.Unlock()
	if l.sync(); queue.commits.Load() != 3 {
		t.Errorf("three commits took %d copies", queue.commits.Load())
	}
}

// Only the last write is left, in the ring.
func TestLossOfACommitBeforeTheLastIsNoTear(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, keepingAll(disk))
	l.write(0, 1, 1, blockSize)
	l.write(0, 2, 2, 10)
	l.awaitScribe()
	crashed, ring := disk.CrashClone(vfs.CrashCloneCfg{}), l.tail.ring
	overwrite(crashed, l.lastSegment(), 0, make([]byte, ring.offsetOf(ring.kept[len(ring.kept)-1].place)))
	if _, err := tryOpen(t, keepingAll(crashed)); !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}

// The log is never quiet here, so no seal helps.
func TestLossOfTheWholeRingTakesNothingOlderThanAMoment(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, keepingAll(disk))
	now := time.Now()
	for seq := range clustermap.Seq(2) { // too few to fill half the ring
		l.write(0, seq+1, seq+1, 10)
		l.Tick(now.Add(time.Duration(seq) * longestRowLag))
	}
	l.awaitScribe()
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	eraseCopies(crashed, l.lastSegment())
	if got := mustOpen(t, keepingAll(crashed)).readAll(0, 1<<20); len(got) != 2 {
		t.Fatalf("%d entries of 2 are left", len(got))
	}
}

func TestOpenBugDamageToBothCopiesPassesForATear(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, keepingAll(disk))
	l.write(0, 1, 2, 10)
	crashed, ring := disk.CrashClone(vfs.CrashCloneCfg{}), l.tail.ring
	overwrite(crashed, l.lastSegment(), ring.offsetOf(ring.kept[len(ring.kept)-1].place), make([]byte, leastCopy))
	var symptom error
	if again, err := tryOpen(t, keepingAll(crashed)); err == nil && len(again.readAll(0, 1<<20)) < 2 {
		symptom = errors.New("the log opens without a synced entry")
	}
	knownbug.Expect(t, "copies-side-by-side", symptom)
}

// A recycled file holds old records beyond a row that lags, and one may come within a bit of its checksum by chance.
func TestOldBytesAfterTheLastCommitAreNoDamage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, keepingAll(disk))
	l.write(0, 1, 2, 10)
	crashed, last := disk.CrashClone(vfs.CrashCloneCfg{}), l.lastSegment()
	old := record(append(appendHeader(nil, kindEntries, 0), "what the file held before"...))
	old.setLength()
	setChecksums(old, last.file.salt, last.size)
	old[len(old)-1] ^= 1
	overwrite(crashed, last, last.size, old)
	if got := mustOpen(t, keepingAll(crashed)).readAll(0, 1<<20); len(got) != 2 {
		t.Fatalf("%d entries of 2 are left", len(got))
	}
}

func TestLossOfAnyBlockJustAfterASyncIsNoTear(t *testing.T) {
	for _, size := range []int{10, blockSize, 3 * blockSize, 2 * testSegmentSize} {
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, keepingAll(disk))
		l.write(0, 1, 3, 100)
		l.write(0, 4, 4, size)
		last := l.lastSegment()
		for offset := 0; offset < last.room+leastRing; offset += blockSize {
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
