package wal

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockSize aligns the memory, offset and length of every write, as direct I/O requires.
	blockSize = 4 << 10
	// writeSize is the most that one system call writes.
	writeSize = 256 << 10
	// leftFree is what the log never takes of a disk. It can wait for space, but the store's flushes and the node's small files can't.
	leftFree = 4 << 20
)

// A segment's file is named v1-<number>-<previous>-<salt>.wal, where previous is
// the number of the segment before it, or zero. The names thus form a chain from
// the newest file, which tells a trimmed segment from a lost one, and one rename
// trims a segment from anywhere in it. Files that wait for reuse end in .free.
const (
	segmentSuffix = ".wal"
	segmentFormat = "v1-%010d-%010d-%08x" + segmentSuffix
	freeSuffix    = ".free"
	lockFile      = "LOCK"
)

// label is what a segment's file name says.
type label struct {
	number, previous segmentNumber
	salt             uint32
}

func (l label) fileName() string { return fmt.Sprintf(segmentFormat, l.number, l.previous, l.salt) }

func parseLabel(name string) (label, error) {
	var l label
	_, err := fmt.Sscanf(name, segmentFormat, &l.number, &l.previous, &l.salt)
	if err != nil || l.fileName() != name || l.previous >= l.number {
		return l, fmt.Errorf("%w: file %q", ErrFormat, name)
	}
	return l, nil
}

// CheckFormat changes nothing, and returns ErrFormat if dir holds a newer log or something else.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var segments bool
	var stranger string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasSuffix(name, segmentSuffix):
			if _, err := parseLabel(name); err != nil {
				return err
			}
			segments = true
		case !strings.HasSuffix(name, freeSuffix) && name != lockFile && name != "lost+found":
			stranger = name
		}
	}
	if stranger != "" && !segments {
		return fmt.Errorf("%w: it has %q, and no segment", ErrFormat, stranger)
	}
	return nil
}

func freeName() string { return fmt.Sprintf("%016x%s", rand.Uint64(), freeSuffix) }

// file is an open segment, spare or free file. After Open, only the janitor names files.
type file struct {
	label
	name string
	// writer bypasses the page cache. reader goes through it, so that partitions
	// that catch up over the same stretch read it from the disk once.
	writer, reader vfs.File
	direct         bool // the file system lets writer do so
	written        int  // bytes that the file held when it was last measured or filled
	reserved       int  // bytes that can be written without running out of space
}

// folder is the log's directory. Open and then the janitor use it; the scribe only calls reserve.
type folder struct {
	fs     vfs.FS
	path   string
	handle vfs.File
	files  map[*file]struct{}
	bytes  atomic.Int64
}

func openFolder(fs vfs.FS, path string) (*folder, io.Closer, error) {
	if err := makeDirectory(fs, path); err != nil {
		return nil, nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockFile))
	if err != nil {
		return nil, nil, fmt.Errorf("lock %q, which another process may be using: %w", path, err)
	}
	handle, err := fs.OpenDir(path)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return &folder{fs: fs, path: path, handle: handle, files: map[*file]struct{}{}}, lock, nil
}

// makeDirectory creates a directory and any missing parents, so that they survive a crash.
func makeDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); err != nil && parent != path {
		if err := makeDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	handle, err := fs.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// openAll opens every segment and free file.
func (d *folder) openAll() ([]*file, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var files []*file
	for _, name := range names {
		var label label
		if strings.HasSuffix(name, segmentSuffix) {
			if label, err = parseLabel(name); err != nil {
				return nil, err
			}
		} else if !strings.HasSuffix(name, freeSuffix) {
			continue
		}
		f, err := d.open(name)
		if err != nil {
			return nil, err
		}
		f.label = label
		files = append(files, f)
	}
	return files, nil
}

// open opens a file, or creates it.
func (d *folder) open(name string) (*file, error) {
	path := d.fs.PathJoin(d.path, name)
	writer, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := writer.Stat()
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	reader, err := d.fs.Open(path)
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	f := &file{name: name, writer: writer, reader: reader, direct: bypassCache(writer), written: int(info.Size()), reserved: int(info.Size())}
	d.files[f] = struct{}{}
	d.bytes.Add(info.Size())
	return f, nil
}

// hasRoom reports whether the log may take so many more bytes. A disk that tells no size will refuse them itself.
func (d *folder) hasRoom(bytes int) bool {
	usage, err := d.fs.GetDiskUsage(d.path)
	return err != nil || usage.AvailBytes >= uint64(bytes+leftFree)
}

// reserve makes sure that the first size bytes of a file can be written.
func (d *folder) reserve(f *file, size int) error {
	if size <= f.reserved {
		return nil
	}
	if !d.hasRoom(size - f.reserved) {
		return fmt.Errorf("reserve space for the log: %w", syscall.ENOSPC)
	}
	if err := f.writer.Preallocate(0, int64(size)); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("reserve space for the log: %w", err)
	}
	d.bytes.Add(int64(size - f.reserved))
	f.reserved = size
	return nil
}

// rename is durable when it returns.
func (d *folder) rename(f *file, name string) error {
	if err := d.fs.Rename(d.fs.PathJoin(d.path, f.name), d.fs.PathJoin(d.path, name)); err != nil {
		return err
	}
	f.name = name
	return d.handle.Sync()
}

func (d *folder) remove(f *file) error {
	delete(d.files, f)
	d.bytes.Add(-int64(f.reserved))
	return errors.Join(f.writer.Close(), f.reader.Close(), d.fs.Remove(d.fs.PathJoin(d.path, f.name)))
}

func (d *folder) close() error {
	err := d.handle.Close()
	for f := range d.files {
		err = errors.Join(err, f.writer.Close(), f.reader.Close())
	}
	return err
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func roundUp(size int) int { return (size + blockSize - 1) &^ (blockSize - 1) }

func roundDown(size int) int { return size &^ (blockSize - 1) }

func alignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[skip : skip+size]
}
