package marks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A mark's file holds the value alone, in the machine's byte order.
	fileSize = 8
	// A user keeps at most mostFiles in each place. The ones that have been out of use longest make room, pruneStep at a time.
	mostFiles, pruneStep = 1024, 128
	// touchInterval is how often a file is shown to be in use.
	touchInterval = 2 * time.Second
)

// file is a mark in one place. A nil one does nothing.
type file struct {
	handle    *os.File
	mapping   []byte
	written   uint64
	touchedAt time.Time
}

// openFile returns the named file of this user's in a place, and the value in it.
func openFile(place, name string) (*file, uint64, error) {
	dir, err := ownDirectory(place)
	if err != nil {
		return nil, 0, err
	}
	handle, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, 0, err
	}
	var data [fileSize]byte
	if _, err = handle.ReadAt(data[:], 0); errors.Is(err, io.EOF) {
		clear(data[:])
		prune(dir)
		_, err = handle.WriteAt(data[:], 0) // this takes the space, for want of which a store to the mapping would fault
	}
	if err != nil {
		return nil, 0, errors.Join(err, handle.Close())
	}
	value := binary.NativeEndian.Uint64(data[:])
	return &file{handle: handle, written: value}, value, nil
}

// readFile returns zero for a mark that can't be read, since one that is lost shows nothing.
func readFile(place, name string) uint64 {
	if place == "" {
		return 0
	}
	dir, err := ownDirectory(place)
	if err != nil {
		return 0
	}
	data, _ := os.ReadFile(filepath.Join(dir, name))
	if len(data) != fileSize {
		return 0
	}
	return binary.NativeEndian.Uint64(data)
}

// ownDirectory makes this user's directory in a place that all may write to, and refuses one that another could change.
func ownDirectory(place string) (string, error) {
	dir := filepath.Join(place, fmt.Sprint("tallow-marks-", os.Geteuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return "", err
	}
	isDirectory, own, private := stat.Mode&unix.S_IFMT == unix.S_IFDIR, int(stat.Uid) == os.Geteuid(), stat.Mode&0o022 == 0
	if !isDirectory || !own || !private {
		return "", fmt.Errorf("%q is not a directory that only this user can change", dir)
	}
	return dir, nil
}

// prune does not go by whether a mark's folder still exists: it is missing just while an old copy is put in its place.
// It ignores errors, which come from other processes that prune too.
func prune(dir string) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= mostFiles {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range files[min(len(files), mostFiles-pruneStep):] {
		_ = os.Remove(filepath.Join(dir, old.Name()))
	}
}

// mapValue returns the file's value as memory, which outlasts the process however that ends.
func (f *file) mapValue() (_ *atomic.Uint64, err error) {
	if f.mapping, err = unix.Mmap(int(f.handle.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("map %q: %w", f.handle.Name(), err)
	}
	return (*atomic.Uint64)(unsafe.Pointer(&f.mapping[0])), nil
}

// write does not sync, so that it never holds up a log on the same disk.
func (f *file) write(value uint64) error {
	if f == nil || value == f.written {
		return nil
	}
	if _, err := f.handle.WriteAt(binary.NativeEndian.AppendUint64(nil, value), 0); err != nil {
		return err
	}
	f.written = value
	return nil
}

// touch keeps the file from being pruned, here or by the system's cleaner of temporary files.
func (f *file) touch() error {
	if f == nil || time.Since(f.touchedAt) < touchInterval {
		return nil
	}
	f.touchedAt = time.Now()
	return os.Chtimes(f.handle.Name(), f.touchedAt, f.touchedAt)
}

func (f *file) close() (err error) {
	if f == nil {
		return nil
	}
	if f.mapping != nil {
		err = unix.Munmap(f.mapping)
	}
	return errors.Join(err, f.handle.Close())
}
