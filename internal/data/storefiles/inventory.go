package storefiles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/wire"
)

// A block's checksum shows that Pebble wrote it, but not for which file or store: a file of the same name from another
// copy would serve other keys' values. So the store keeps the fingerprint of each table and blob file. That is also
// the proof of damage, which an error from Pebble is not. checkedfiles.go keeps the inventory up to date.

const inventoryFile, inventoryDraftFile = "INVENTORY", "INVENTORY.new"

// readStep is how much of a file is read at a time.
const readStep = 128 * kibibyte

// An Inventory lists the files that have been finished. Any goroutine may use it.
type Inventory struct {
	files vfs.FS
	dir   string

	mutex     sync.Mutex
	listings  map[string]*listing // by path
	positions []byte
	unsaved   bool
}

type listing struct {
	fingerprint
	// modified is the file's time when it was last known to fit. While that stays, nobody has replaced the file.
	modified atomic.Int64
	// unsound is where an inspection has found it to differ.
	unsound stretch
}

// NewInventory returns an empty one for the store in dir.
func NewInventory(files vfs.FS, dir string) *Inventory {
	return &Inventory{files: files, dir: dir, listings: map[string]*listing{}}
}

func (v *Inventory) pathOf(name string) string { return v.files.PathJoin(v.dir, PebbleDir, name) }

func (v *Inventory) find(path string) *listing {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.listings[path]
}

func (v *Inventory) add(path string, contents fingerprint, modified int64) {
	added := &listing{fingerprint: contents}
	added.modified.Store(modified)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.listings[path], v.unsaved = added, true
}

// Positions returns what SetPositions was last given.
func (v *Inventory) Positions() []byte { return v.positions }

// SetPositions keeps a record of the store's with the inventory, where it outlasts damage to Pebble's files.
func (v *Inventory) SetPositions(record []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.positions, v.unsaved = record, v.unsaved || !bytes.Equal(record, v.positions)
}

// Forget needs no saving, since only the files that Pebble's manifest names are ever looked for.
func (v *Inventory) Forget(path string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.listings, path)
}

// Save writes the inventory if it has changed. Calls must not overlap.
func (v *Inventory) Save() error {
	data := v.encodeIfUnsaved()
	if data == nil {
		return nil
	}
	draft := v.files.PathJoin(v.dir, inventoryDraftFile)
	if err := WriteFile(v.files, draft, data); err != nil {
		return err
	}
	if err := v.files.Rename(draft, v.files.PathJoin(v.dir, inventoryFile)); err != nil {
		return err
	}
	return SyncDirectory(v.files, v.dir)
}

func (v *Inventory) encodeIfUnsaved() (data []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.unsaved {
		return nil
	}
	v.unsaved, data = false, wire.AppendBytes(nil, v.positions)
	for path, l := range v.listings {
		if name := v.files.PathBase(path); path == v.pathOf(name) {
			data = wire.AppendUint(wire.AppendBytes(data, []byte(name)), uint64(l.size), l.sums[0], l.sums[1], l.sums[2], uint64(l.modified.Load()))
		}
	}
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// Load reports whether the store has a sound inventory.
func (v *Inventory) Load() (found bool, err error) {
	path := v.files.PathJoin(v.dir, inventoryFile)
	data, err := ReadFile(v.files, path, 1<<30)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil && !IsReadFault(err) {
		return false, err
	}
	end := len(data) - crc32.Size
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		slog.Warn("making a damaged file anew", "file", path)
		return false, nil
	}
	in := wire.NewReader(data[:end])
	v.positions = in.Bytes()
	for in.Len() > 0 && in.Err() == nil {
		v.add(v.pathOf(string(in.Bytes())), fingerprint{int64(in.Uint()), [3]uint64{in.Uint(), in.Uint(), in.Uint()}}, int64(in.Uint()))
	}
	v.unsaved = false
	return true, in.Err()
}

// adopt lists a file as it is.
func (v *Inventory) adopt(path string) error {
	info, err := v.files.Stat(path)
	if err != nil {
		return err
	}
	contents, err := v.measure(path, info.Size())
	if err == nil {
		v.add(path, contents, info.ModTime().UnixNano())
	}
	return err
}

// check returns an error unless a file is as it was written, and then says where it is not.
// It reads the file only if told to be thorough, or if its size or time has changed.
func (v *Inventory) check(path string, thorough bool) (unsound stretch, err error) {
	listed := v.find(path)
	if listed == nil {
		return wholeFile, fmt.Errorf("%w: its inventory lacks %s", ErrCorrupt, path)
	}
	info, err := v.files.Stat(path)
	if err != nil {
		return wholeFile, err
	}
	if !thorough && listed.untouched(info) {
		return stretch{}, nil
	}
	found, err := v.measure(path, info.Size())
	switch unsound = listed.differences(found); {
	case err != nil:
		return unsound, err
	case unsound != stretch{}:
		return unsound, fmt.Errorf("%w: %s is not as it was written", ErrCorrupt, path)
	case !listed.untouched(info):
		listed.modified.Store(info.ModTime().UnixNano())
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.unsaved = true
	}
	return unsound, nil
}

func (l *listing) untouched(info fs.FileInfo) bool {
	return info.Size() == l.size && info.ModTime().UnixNano() == l.modified.Load()
}

// measure reads a file. Its result is of use even beside an error, if only one page cannot be read.
func (v *Inventory) measure(path string, size int64) (fingerprint, error) {
	file, err := v.files.Open(path)
	if err != nil {
		return fingerprint{}, err
	}
	var contents fingerprinter
	finished, err := readAroundBadPage(file, size, contents.add)
	if !finished {
		contents = fingerprinter{}
	}
	return contents.result(), errors.Join(err, file.Close())
}

// readAroundBadPage visits a file's bytes in order. It takes the first page that cannot be read for zeroes,
// and returns that page's error. It gives up at a second.
func readAroundBadPage(file vfs.File, size int64, visit func([]byte)) (finished bool, failure error) {
	buffer := make([]byte, min(size, readStep))
	for offset, step := int64(0), len(buffer); offset < size; {
		part := buffer[:min(int64(step), size-offset)]
		switch count, err := file.ReadAt(part, offset); {
		case count == len(part):
		case step > pageBytes:
			step = pageBytes
			continue
		case failure == nil:
			failure = err
			clear(part)
		default:
			return false, failure
		}
		visit(part)
		offset += int64(len(part))
	}
	return true, failure
}
