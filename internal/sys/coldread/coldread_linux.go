//go:build amd64 || arm64

package coldread

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Wrap takes a file system of real files. Those that it opens for reading give up their processor while they wait for the disk.
func Wrap(files vfs.FS) vfs.FS { return yieldingFiles{files} }

type yieldingFiles struct{ vfs.FS }

func (y yieldingFiles) Unwrap() vfs.FS { return y.FS }

func (y yieldingFiles) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := y.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

type yieldingFile struct{ vfs.File }

// ReadAt keeps the processor for what is in the page cache, which takes less time than a handover.
// The file's own ReadAt deals with errors and short reads.
func (f yieldingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	cached, _ := unix.Preadv2(int(f.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if cached == len(buffer) || readWithoutProcessor(f.Fd(), buffer, offset) {
		return len(buffer), nil
	}
	return f.File.ReadAt(buffer, offset)
}

// readWithoutProcessor reports whether it has filled the buffer. The stack must not grow while the goroutine has no processor.
//
//go:nosplit
//go:norace
func readWithoutProcessor(fd uintptr, buffer []byte, offset int64) bool {
	entersyscallblock()
	count, _, failure := syscall.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), uintptr(offset), 0, 0)
	exitsyscall()
	return failure == 0 && int(count) == len(buffer)
}

// The runtime keeps these two for use by other modules: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
