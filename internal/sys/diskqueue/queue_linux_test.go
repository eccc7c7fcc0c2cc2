package diskqueue

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/wait"
)

const blockSize = 4 << 10

// testFile counts the writes that did not go to the kernel's queue.
type testFile struct {
	*os.File
	byGoroutine atomic.Int64
	syncError   error
}

func (f *testFile) WriteAt(data []byte, offset int64) (int, error) {
	f.byGoroutine.Add(1)
	return f.File.WriteAt(data, offset)
}

func (f *testFile) SyncData() error { return errors.Join(f.syncError, f.Sync()) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newQueue returns one whose loop does not run, and a file with Depth blocks in place.
func newQueue(t *testing.T, delay time.Duration) (*Queue, *wait.Loop, *testFile) {
	q, loop := &Queue{Delay: delay}, must(wait.NewLoop(0))
	if err := q.UseKernel(loop); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	var system unix.Statfs_t
	if must(0, unix.Statfs(dir, &system)); system.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("other file systems take other writes without waiting")
	}
	f := &testFile{File: must(os.OpenFile(filepath.Join(dir, "file"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600))}
	t.Cleanup(func() { _ = f.Close() })
	for i := range int64(Depth) {
		must(f.File.WriteAt(block(t, 0), i*blockSize))
	}
	must(0, f.Sync())
	return q, loop, f
}

func block(t *testing.T, filler byte) []byte {
	data := must(unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	t.Cleanup(func() { _ = unix.Munmap(data) })
	copy(data, bytes.Repeat([]byte{filler}, blockSize))
	return data
}

func submit(q *Queue, f *testFile, data []byte, offset int64) <-chan error {
	ended := make(chan error, 1)
	q.Submit(&Write{File: f, Direct: true, Data: data, Offset: offset, Done: func(err error) { ended <- err }})
	return ended
}

// reapUntil stands in for the heartbeat timer of a node whose core is busy.
func reapUntil(q *Queue, ended <-chan error) error {
	for len(ended) == 0 {
		q.Reap()
		runtime.Gosched()
	}
	return <-ended
}

func TestLoopFindsTheEndsOfWrites(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		q, loop, f := newQueue(t, delay)
		go loop.Run(func() bool { return false })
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

func TestOnlyAWriteThatMustWaitTakesAGoroutine(t *testing.T) {
	q, _, f := newQueue(t, 0)
	// A write in place has to wait too, now and then, as when the disk's queue is full.
	for attempt := 0; attempt == 0 || f.byGoroutine.Swap(0) > 0; attempt++ {
		if must(0, reapUntil(q, submit(q, f, block(t, 1), 0))); attempt == 100 {
			t.Fatal("the kernel takes no write")
		}
	}
	must(0, reapUntil(q, submit(q, f, block(t, 1), Depth*blockSize)))
	if size := must(f.Stat()).Size(); size != (Depth+1)*blockSize {
		t.Errorf("the file has %d bytes after a write at its end", size)
	}
}

func TestFailedAndShortWritesAreErrors(t *testing.T) {
	q, _, f := newQueue(t, 0)
	if err := reapUntil(q, submit(q, f, block(t, 1), 1)); !errors.Is(err, unix.EINVAL) {
		t.Errorf("a write out of line gave %v", err)
	}
	s := slot{write: &Write{Data: block(t, 1)}}
	if err := s.errorOf(blockSize / 2); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("half a write gave %v", err)
	}
}

func TestNoSyncSucceedsAfterOneHasFailed(t *testing.T) {
	var q Queue
	f := &testFile{File: must(os.Create(filepath.Join(t.TempDir(), "file")))}
	defer f.Close()
	for _, f.syncError = range []error{unix.EIO, nil} {
		if err := <-submit(&q, f, []byte("data"), 0); !errors.Is(err, unix.EIO) {
			t.Fatal(err)
		}
	}
}
