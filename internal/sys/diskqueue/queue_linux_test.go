package diskqueue

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const blockSize = 4 << 10

type testFile struct {
	*os.File
	syncError error
}

func (f *testFile) SyncData() error { return errors.Join(f.syncError, f.Sync()) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newQueue returns one that keeps its writers, and a file that bypasses the page cache.
func newQueue(t *testing.T, delay time.Duration) (*Queue, *testFile) {
	q := &Queue{Delay: delay}
	q.KeepWriters()
	f, err := os.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("this file system can't bypass the page cache")
	}
	must(f, err)
	t.Cleanup(func() { _ = f.Close() })
	return q, &testFile{File: f}
}

func block(t *testing.T, filler byte) []byte {
	data := must(unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	t.Cleanup(func() { _ = unix.Munmap(data) })
	copy(data, bytes.Repeat([]byte{filler}, blockSize))
	return data
}

func submit(q *Queue, f File, data []byte, offset int64) <-chan error {
	ended := make(chan error, 1)
	q.Submit(&Write{File: f, Direct: true, Data: data, Offset: offset, Done: func(err error) { ended <- err }})
	return ended
}

func TestWritersMakeEveryWrite(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		q, f := newQueue(t, delay)
		began := time.Now()
		for round := range byte(5) {
			var ends []<-chan error
			for i := range byte(Depth) {
				ends = append(ends, submit(q, f, block(t, round+i), int64(i)*blockSize))
			}
			for i, ended := range ends {
				got := block(t, 0xff)
				must(0, <-ended)
				if must(f.ReadAt(got, int64(i)*blockSize)); !bytes.Equal(got, block(t, round+byte(i))) {
					t.Fatalf("block %d was not written", i)
				}
			}
		}
		if took := time.Since(began); took < delay {
			t.Errorf("five rounds of writes took %v, with a delay of %v", took, delay)
		}
	}
}

func TestDirectWriteInPlaceNeedsNoSeparateSync(t *testing.T) {
	q, f := newQueue(t, 0)
	var system unix.Statfs_t
	if must(0, unix.Fstatfs(int(f.Fd()), &system)); system.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("other file systems may decline every such write")
	}
	data := block(t, 1)
	must(0, <-submit(q, f, data, 0))
	counted := &syncCounter{testFile: f}
	// The kernel declines one now and then, as when the disk's queue is full or the file's time is due to change.
	for attempts := 0; counted.syncs == attempts; attempts++ {
		if must(0, <-submit(q, counted, data, 0)); attempts == 1000 {
			t.Fatal("every write was followed by a sync")
		}
	}
}

// Only a power cut could show from outside that a write was not synced.
func TestEveryWriteAsksForASync(t *testing.T) {
	const unknownFlag = 1 << 30
	if _, err := writeAt(declining.Fd(), []byte("data"), 0, unknownFlag); err == nil {
		t.Error("the flags of a write don't reach the kernel")
	}
	kernels := writeAt
	defer func() { writeAt = kernels }()
	for name, c := range map[string]struct {
		direct  bool
		refusal error
		count   int
	}{
		"taken": {direct: true, count: 4}, "declined": {direct: true, refusal: unix.EAGAIN}, "cut short": {direct: true, count: 2}, "cached": {},
	} {
		f := &syncCounter{testFile: &testFile{File: must(os.Create(filepath.Join(t.TempDir(), "file")))}}
		syncedBytes := 0
		writeAt = func(_ uintptr, _ []byte, _ int64, flags int) (int, error) {
			if flags&unix.RWF_DSYNC != 0 {
				syncedBytes += c.count
			}
			return c.count, c.refusal
		}
		w := &Write{File: f, Direct: c.direct, Data: []byte("data")}
		if must(0, errors.Join(new(Queue).perform(w), f.Close())); syncedBytes < len(w.Data) && f.syncs == 0 {
			t.Errorf("a write that was %s is done, and only %d of its bytes were synced", name, syncedBytes)
		}
	}
}

type syncCounter struct {
	*testFile
	syncs int
}

func (f *syncCounter) SyncData() error {
	f.syncs++
	return nil
}

// heldFile's writes wait until all of them have begun.
type heldFile struct {
	*testFile
	begun *sync.WaitGroup
}

func (f heldFile) Fd() uintptr {
	f.begun.Done()
	f.begun.Wait()
	return f.testFile.Fd()
}

func TestWritesOverlapAndSubmitNeverWaitsForThem(t *testing.T) {
	q, f := newQueue(t, 0)
	held := heldFile{f, new(sync.WaitGroup)}
	held.begun.Add(Depth)
	var ends []<-chan error
	for i := range int64(Depth) {
		ends = append(ends, submit(q, held, block(t, 1), i*blockSize))
	}
	for _, ended := range ends {
		must(0, <-ended)
	}
}

func TestFailedAndShortWritesAreErrors(t *testing.T) {
	q, f := newQueue(t, 0)
	readOnly := &testFile{File: must(os.Open(f.Name()))}
	defer readOnly.Close()
	if err := <-submit(q, readOnly, block(t, 1), 0); !errors.Is(err, unix.EBADF) {
		t.Errorf("a write to a file that is open for reading gave %v", err)
	}
	if err := <-submit(q, shortFile{f}, block(t, 1), 0); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("half a write gave %v", err)
	}
}

// shortFile takes half of each write. Its descriptor has only a page cache, so the kernel declines to write through.
type shortFile struct{ *testFile }

func (shortFile) Fd() uintptr { return declining.Fd() }

func (shortFile) WriteAt(data []byte, _ int64) (int, error) { return len(data) / 2, nil }

var declining = os.NewFile(uintptr(must(unix.MemfdCreate("cached", unix.MFD_CLOEXEC))), "cached")

func TestNoSyncSucceedsAfterOneHasFailed(t *testing.T) {
	var q Queue
	f := &testFile{File: must(os.Create(filepath.Join(t.TempDir(), "file")))}
	defer f.Close()
	for _, f.syncError = range []error{unix.EIO, nil} {
		ended := make(chan error)
		q.Submit(&Write{File: f, Data: []byte("data"), Done: func(err error) { ended <- err }})
		if err := <-ended; !errors.Is(err, unix.EIO) {
			t.Fatal(err)
		}
	}
}
