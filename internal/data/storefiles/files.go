// Package storefiles tells a store's sound files from its damaged ones, and knows nothing of the records in them. It keeps
// a fingerprint of each file, checks what Pebble reads against that, and links the files of a damaged store into a new one.
package storefiles

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The folders of a store have Pebble's files, and those that are being written for it.
const (
	PebbleDir  = "pebble"
	StagingDir = "staging"
)

const kibibyte = 1 << 10

// ErrCorrupt says that the files are damaged, missing or inconsistent.
var ErrCorrupt = errors.New("the store is corrupt")

// IsSystemError reports whether the system refused an operation on a file that is there, which says nothing
// of its contents. Pebble marks even those as corruption if they come while it merges.
func IsSystemError(err error) bool {
	var number syscall.Errno
	return errors.As(err, &number) && !errors.Is(number, fs.ErrNotExist)
}

// IsFaultOfFile reports whether an error is about one file, and not about the machine, as a want of descriptors is.
func IsFaultOfFile(err error) bool { return !IsSystemError(err) || IsReadFault(err) }

// IsReadFault reports whether an error is the disk's or the file system's way of saying that it cannot deliver a file's bytes.
func IsReadFault(err error) bool {
	const structureNeedsCleaning = syscall.Errno(117) // Linux's EUCLEAN
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, structureNeedsCleaning)
}

// ReadFile returns at most limit bytes.
func ReadFile(files vfs.FS, path string, limit int64) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, limit))
	return data, errors.Join(err, file.Close())
}

// WriteFile syncs the file, but not its folder.
func WriteFile(files vfs.FS, path string, data []byte) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// SyncDirectory makes the names in a folder durable.
func SyncDirectory(files vfs.FS, dir string) error {
	file, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
