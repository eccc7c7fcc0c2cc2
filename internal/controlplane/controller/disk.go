package controller

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"go.etcd.io/bbolt"

	"lanternfall.example/tallow/internal/base/folders"
)

// A controller's folder holds one bbolt file, with two buckets:
//
//	"head":    "term" -> uint64, "snapshot" -> Snapshot, "seating" -> Seating
//	"entries": index:8, big-endian -> Entry
//
// bbolt doesn't check its values, so each is sealed:
//
//	+----------+------------+-------------------+
//	| format:1 | CBOR value | CRC-32 of both:4  |
//	+----------+------------+-------------------+
const (
	diskFile = "controller.db"
	lockFile = "lock"
)

// A damaged file is kept under one suffix, and a new one is written under the other.
const damagedSuffix, draftSuffix = ".damaged", ".new"

// replacedSuffix, with the time, names the copy of a file whose history the group does not share.
const replacedSuffix = ".replaced-20060102T150405.000"

var (
	headBucket, entriesBucket = []byte("head"), []byte("entries")
	termKey, snapshotKey      = []byte("term"), []byte("snapshot")
	seatingKey                = []byte("seating")

	errDamaged    = errors.New("the file is damaged")
	errUnreadable = errors.New("a page of the file could not be read; check the disk")
)

// boltDisk is the real Disk.
type boltDisk struct {
	db   *bbolt.DB // nil after a fault
	path string
	lock io.Closer
	// termFormat is that of the highest level that the file has had.
	termFormat byte
}

// openDisk claims a folder and reads it. A damaged file is set aside: the controller then
// counts as one with an empty disk, and gets the state from the others.
func openDisk(dir string, logger *slog.Logger) (disk *boltDisk, stored Stored, err error) {
	if err := claimFolder(dir); err != nil {
		return nil, stored, err
	}
	path := filepath.Join(dir, diskFile)
	disk = &boltDisk{path: path, termFormat: format}
	if disk.lock, err = vfs.Default.Lock(filepath.Join(dir, lockFile)); err != nil {
		if folders.IsLocked(err) {
			err = fmt.Errorf("another controller is using %q: %w", dir, err)
		}
		return nil, stored, err
	}
	if stored, err = readFile(path); errors.Is(err, errDamaged) {
		logger.Error("setting a damaged file aside; the other controllers will supply its state", "file", path, "error", err)
		stored, err = Stored{}, os.Rename(path, path+damagedSuffix)
	}
	if err == nil {
		err = disk.writeAfresh(stored)
	}
	if err != nil {
		return nil, stored, errors.Join(fmt.Errorf("open %q: %w", path, err), disk.close())
	}
	return disk, stored, nil
}

// claimFolder makes the folder, unless it holds other things and no controller's file.
func claimFolder(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, diskFile)); err == nil || errors.Is(err, syscall.EIO) {
		return err
	}
	own := []string{lockFile}
	entries, _ := os.ReadDir(dir) // Stranger reports a failure
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), diskFile+".") {
			own = append(own, entry.Name())
		}
	}
	name, err := folders.Stranger(dir, own...)
	if name != "" {
		return fmt.Errorf("%q is not a Tallow controller's folder: it holds %q, and no %s", dir, name, diskFile)
	}
	return errors.Join(err, os.MkdirAll(dir, 0o700))
}

func (d *boltDisk) close() (err error) {
	if d.db != nil {
		err = d.db.Close()
	}
	return errors.Join(err, d.lock.Close())
}

// readFile tells damage from a failed read, which bbolt can't: it trusts its own pages, and panics or faults
// on a bad one just as on one that the disk won't give. So bbolt sees only a copy in memory.
func readFile(path string) (stored Stored, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	file, err := memoryFile()
	if err != nil {
		return stored, err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return stored, err
	}
	err = survive(errDamaged, func() error {
		db, err := bbolt.Open(path, 0, &bbolt.Options{
			ReadOnly: true, OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil },
		})
		if _, isSystem := errors.AsType[syscall.Errno](err); isSystem {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		defer db.Close()
		return db.View(func(tx *bbolt.Tx) error { return stored.load(tx, data) })
	})
	return stored, err
}

// survive turns a panic in work, or a fault in a mapped file, into an error of the given kind.
func survive(kind error, work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", kind, cause)
		}
	}()
	return work()
}

// writeAfresh replaces the file by a new one with the same contents, so that
// no damage to the parts that reading skips can lie in wait for a later write.
func (d *boltDisk) writeAfresh(stored Stored) error {
	draft, dir := d.path+draftSuffix, filepath.Dir(d.path)
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	// With NoFreelistSync, bbolt would read the file on a goroutine of its own after a failure, where a fault ends the process.
	err := survive(errUnreadable, func() (err error) {
		d.db, err = bbolt.Open(draft, 0o600, nil)
		return err
	})
	if err == nil && stored.Snapshot.Index > 0 {
		err = d.Save(Write{Term: stored.Term, Snapshot: &stored.Snapshot, Entries: stored.Entries, Seating: &stored.Seating})
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, d.path), folders.Sync(dir, filepath.Dir(dir)))
}

func (s *Stored) load(tx *bbolt.Tx, file []byte) error {
	if err := checkPages(tx, file); err != nil {
		return err
	}
	head, entries := tx.Bucket(headBucket), tx.Bucket(entriesBucket)
	if head == nil && entries == nil {
		return explainBuckets(tx)
	} else if head == nil || entries == nil {
		return errDamaged
	}
	if err := unseal(head.Get(termKey), &s.Term); err != nil {
		return err
	}
	if err := unseal(head.Get(snapshotKey), &s.Snapshot); err != nil {
		return err
	}
	if sealed := head.Get(seatingKey); sealed != nil {
		if err := unseal(sealed, &s.Seating); err != nil {
			return err
		}
	}
	return entries.ForEach(func(_, value []byte) error {
		var entry Entry
		if err := unseal(value, &entry); err != nil {
			return err
		}
		if entry.Index != s.last().Index+1 {
			return errDamaged
		}
		s.Entries = append(s.Entries, entry)
		return nil
	})
}

// explainBuckets judges a file in which neither bucket can be found: it is empty, damaged
// or another program's. bbolt doesn't check names either, so a near miss counts as damage.
func explainBuckets(tx *bbolt.Tx) error {
	var foreign error
	damage := tx.ForEach(func(name []byte, _ *bbolt.Bucket) error {
		if resembles(name, headBucket) || resembles(name, entriesBucket) {
			return errDamaged
		}
		foreign = fmt.Errorf("it is another program's, with a bucket %q", name)
		return nil
	})
	return cmp.Or(damage, foreign)
}

// resembles reports whether two names have the same length and differ in one byte at most.
func resembles(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if a[i] != b[i] {
			return bytes.Equal(a[i+1:], b[i+1:])
		}
	}
	return true
}

// Save implements Disk.
func (d *boltDisk) Save(w Write) error {
	if d.db == nil {
		return errUnreadable
	}
	err := survive(errUnreadable, func() error { return d.write(w) })
	if errors.Is(err, errUnreadable) {
		d.db = nil // it may still hold its locks, so even closing it could hang
	}
	return err
}

func (d *boltDisk) write(w Write) error {
	if w.KeepCopy {
		if err := d.keepCopy(); err != nil {
			return err
		}
	}
	d.termFormat = max(d.termFormat, byte(w.level().Formats().Folder))
	term := encode(w.Term)
	term[0] = d.termFormat
	return d.db.Update(func(tx *bbolt.Tx) error {
		head, headErr := tx.CreateBucketIfNotExists(headBucket)
		entries, entriesErr := tx.CreateBucketIfNotExists(entriesBucket)
		if err := errors.Join(headErr, entriesErr); err != nil {
			return err
		}
		err := head.Put(termKey, appendChecksum(term))
		if w.Seating != nil {
			err = errors.Join(err, head.Put(seatingKey, seal(w.Seating)))
		}
		if w.Snapshot != nil {
			err = errors.Join(err, head.Put(snapshotKey, seal(w.Snapshot)), deleteFrom(entries, 0))
		} else if len(w.Entries) > 0 {
			err = errors.Join(err, deleteFrom(entries, w.Entries[0].Index))
		}
		for _, entry := range w.Entries {
			err = errors.Join(err, entries.Put(entryKey(entry.Index), seal(entry)))
		}
		return err
	})
}

func (d *boltDisk) keepCopy() error {
	data, err := os.ReadFile(d.path)
	if err != nil {
		return err
	}
	dir := filepath.Dir(d.path)
	err = renameio.WriteFile(d.path+time.Now().UTC().Format(replacedSuffix), data, 0o600, renameio.WithTempDir(dir))
	return errors.Join(err, folders.Sync(dir))
}

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// deleteFrom collects the keys first, since a cursor may skip some while it deletes.
func deleteFrom(entries *bbolt.Bucket, index uint64) (err error) {
	var keys [][]byte
	cursor := entries.Cursor()
	for key, _ := cursor.Seek(entryKey(index)); key != nil; key, _ = cursor.Next() {
		keys = append(keys, key)
	}
	for _, key := range keys {
		err = errors.Join(err, entries.Delete(key))
	}
	return err
}

func seal(value any) []byte { return appendChecksum(encode(value)) }

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func unseal[T any](sealed []byte, into *T) error {
	end := len(sealed) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(sealed[end:]) != crc32.ChecksumIEEE(sealed[:end]) {
		return errDamaged
	}
	value, err := decode[T](sealed[:end])
	if err == nil {
		*into = *value
	}
	return err
}
