package storefiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkedFiles is Pebble's file system. It lists each new table and blob file in the inventory, saves that before
// a manifest can name the file, and lets no file be read that has since been replaced.
//
// It also looks at blob files before Pebble does, since version 2.1.7 panics on one that is missing,
// on a damaged footer, and on any damage that it meets in a rewrite.
type checkedFiles struct {
	vfs.FS
	inventory *Inventory
	// report is told of each fault, and returns the error for Pebble.
	report    func(error) error
	rewriting atomic.Value // the path of the blob file that was last chosen for a rewrite
}

// BlobRewrite is the category of the file into which Pebble rewrites a blob file.
const BlobRewrite vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// IsBlobFile tells one of those from a table.
func IsBlobFile(path string) bool { return strings.HasSuffix(path, ".blob") }

func isDataFile(path string) bool { return IsBlobFile(path) || strings.HasSuffix(path, ".sst") }

func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

// Watch puts Pebble's files under the inventory. report is told of each fault in a file, and rewriteFailed of a blob file's failed rewrite.
func (v *Inventory) Watch(options *pebble.Options, report, rewriteFailed func(error)) {
	v.files = options.FS
	files := &checkedFiles{FS: options.FS, inventory: v, report: func(err error) error { report(err); return err }}
	options.FS = files
	events := options.EventListener
	events.BlobFileRewriteBegin = func(info pebble.BlobFileRewriteInfo) {
		files.rewriting.Store(v.pathOf(info.Input.DiskFileNum.String() + ".blob"))
	}
	// Pebble would drop the error, keep the output, and try again at once.
	events.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) {
		if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
			rewriteFailed(info.Err)
		}
	}
}

// Tolerant returns Pebble's file system for a store that may be damaged. Pebble then sees
// plain errors, since it would report corruption by itself, and might panic.
func (v *Inventory) Tolerant(files vfs.FS) vfs.FS {
	v.files = files
	return completeListing{&checkedFiles{FS: files, inventory: v, report: hideCorruptionMark}}
}

func (c *checkedFiles) Unwrap() vfs.FS { return c.FS }

func (c *checkedFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	if input, chosen := c.rewriting.Load().(string); chosen && category == BlobRewrite {
		if _, err := c.inventory.check(input, true); err != nil {
			return nil, errors.Join(c.report(err), file.Close())
		}
	}
	switch {
	case isDataFile(path):
		return &newFile{File: file, inventory: c.inventory, path: path}, nil
	case isManifest(c.PathBase(path)):
		return manifestFile{file, c.inventory}, nil
	}
	return file, nil
}

func (c *checkedFiles) Link(from, to string) error {
	err := c.FS.Link(from, to)
	if listed := c.inventory.find(from); err == nil && listed != nil {
		c.inventory.add(to, listed.fingerprint, listed.modified.Load())
	}
	return err
}

func (c *checkedFiles) Remove(path string) error {
	c.inventory.Forget(path)
	return c.FS.Remove(path)
}

func (c *checkedFiles) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	listed := c.inventory.find(path)
	if listed == nil {
		return c.FS.Open(path, options...)
	}
	if listed.unsound == wholeFile {
		return nil, c.report(errUnsound)
	}
	opened, err := c.FS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.report(err)
	} else if err != nil {
		return nil, err
	}
	file := &listedFile{opened, c, path, listed}
	if IsBlobFile(path) {
		if err := readFooter(file); err != nil {
			return nil, errors.Join(c.report(err), file.Close())
		}
	}
	return file, nil
}

func readFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

type newFile struct {
	vfs.File
	inventory *Inventory
	path      string
	contents  fingerprinter
}

func (f *newFile) Write(data []byte) (int, error) {
	f.contents.add(data) // first, since Write may change it
	return f.File.Write(data)
}

func (f *newFile) Close() error {
	info, err := f.Stat()
	if err == nil {
		f.inventory.add(f.path, f.contents.result(), info.ModTime().UnixNano())
	}
	return errors.Join(err, f.File.Close())
}

type manifestFile struct {
	vfs.File
	inventory *Inventory
}

func (f manifestFile) Write(data []byte) (int, error) {
	if err := f.inventory.Save(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

var errUnsound = errors.New("that part of the file is damaged")

type listedFile struct {
	vfs.File
	files  *checkedFiles
	path   string
	listed *listing
}

func (f *listedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.listed.unsound.overlaps(stretch{offset, offset + int64(len(buffer))}) {
		return 0, f.files.report(errUnsound)
	}
	count, err := f.File.ReadAt(buffer, offset)
	if f.listed.unsound == (stretch{}) {
		if err := f.checkUntouched(); err != nil {
			return 0, f.files.report(err)
		}
	}
	if err == nil && f.files.rewriting.Load() == f.path {
		if err := f.checkBlock(buffer, offset); err != nil {
			return 0, f.files.report(err)
		}
	}
	return count, err
}

// checkBlock takes what a rewrite has read of a blob file, which is its footer or one whole block. The check
// of the file does not cover a read that goes wrong afterwards, or damage that is older than the inventory.
func (f *listedFile) checkBlock(read []byte, offset int64) error {
	if len(read) < block.TrailerLen || offset+int64(len(read)) == f.listed.size {
		return nil
	}
	handle := block.Handle{Offset: uint64(offset), Length: uint64(len(read) - block.TrailerLen)}
	if block.ValidateChecksum(block.ChecksumTypeCRC32c, read, handle) != nil {
		return fmt.Errorf("%w: the block at %d of %s fails its checksum", ErrCorrupt, offset, f.path)
	}
	return nil
}

// checkUntouched notices a file that is overwritten while it is open.
func (f *listedFile) checkUntouched() error {
	info, err := f.Stat()
	if err != nil || f.listed.untouched(info) {
		return err
	}
	_, err = f.files.inventory.check(f.path, false)
	return err
}
