//go:build amd64 || arm64

package coldread

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func open(t *testing.T, path string) vfs.File {
	t.Helper()
	file, err := Wrap(vfs.Default).Open(path, vfs.RandomReadsOption)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func openRandom(t *testing.T, size int) (vfs.File, []byte) {
	t.Helper()
	path, contents := filepath.Join(t.TempDir(), "file"), make([]byte, size)
	_, _ = rand.Read(contents)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return open(t, path), contents
}

func TestReadsAreRightWhateverIsCached(t *testing.T) {
	const size = 100_000
	file, contents := openRandom(t, size)
	if err := errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		t.Fatal(err)
	}
	for _, read := range []struct {
		name     string
		from, to int
		err      error
	}{
		{"uncached", 5000, 6000, nil},
		{"cached", 5001, 5999, nil},
		{"partly cached", 5000, 50_000, nil},
		{"empty", 7, 7, nil},
		{"over the end", size - 10, size + 10, io.EOF},
		{"at the end", size, size + 10, io.EOF},
	} {
		buffer := make([]byte, read.to-read.from)
		count, err := file.ReadAt(buffer, int64(read.from))
		if !errors.Is(err, read.err) || !bytes.Equal(buffer[:count], contents[read.from:min(read.to, size)]) {
			t.Errorf("%s: wrong result of %d bytes, with error %v", read.name, count, err)
		}
	}
}

func TestFailedReadReturnsTheSystemsError(t *testing.T) {
	if _, err := open(t, t.TempDir()).ReadAt(make([]byte, 1), 0); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("got %v", err)
	}
}

func TestOtherGoroutinesRunDuringARead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	file, buffer := openRandom(t, 10)
	const reads = 100
	overtaken := 0
	for range reads {
		var ran atomic.Bool
		go ran.Store(true)
		if readWithoutProcessor(file.Fd(), buffer, 0) && ran.Load() {
			overtaken++
		}
	}
	if overtaken < reads/2 { // the scheduler sometimes takes the reader first
		t.Errorf("another goroutine ran during %d of %d reads", overtaken, reads)
	}
}
