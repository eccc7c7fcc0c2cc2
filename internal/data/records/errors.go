package records

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/storefiles"
	"lanternfall.example/tallow/internal/data/zset"
)

var (
	// ErrFormat reports a directory or a snapshot that this version cannot read.
	ErrFormat = errors.New("unknown format")
	// ErrCorrupt marks an error, from Open or given to OnFatal, which says that the files are damaged, missing or
	// inconsistent. A plain I/O error does not have it. One read can be wrong, so the proof is an Open with Options.Verify.
	ErrCorrupt = storefiles.ErrCorrupt
	// ErrClosed reports that the store closed during a transfer.
	ErrClosed = errors.New("the store is closed")
	// ErrMissingElements says that a collection's records do not match its header. Their checksums are right, so the cause may
	// be a bug that all replicas share. It fails only the command or the export that meets it: a Tx panics with it.
	ErrMissingElements = errors.New("a collection does not have the elements that its header counts")
)

var signsOfCorruption = []error{
	fs.ErrNotExist, wire.ErrMalformed, idtable.ErrCorrupt, zset.ErrCorrupt,
}

// classify adds ErrCorrupt where it applies.
func classify(err error) error {
	if pebble.IsCorruptionError(err) || slices.ContainsFunc(signsOfCorruption, func(sign error) bool { return errors.Is(err, sign) }) {
		return blameContents(err)
	}
	return err
}

// blameContents is for work that only reads. If the system refused nothing, the files must be at fault.
func blameContents(err error) error {
	if err == nil || storefiles.IsSystemError(err) || errors.Is(err, ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// CrashShowsCorruption reports whether the trace of a crash comes from a damaged file. Pebble 2.1.7 panics as it
// reports some kinds of damage, perhaps on a goroutine of its own. Package storefiles finds nearly all of them first.
func CrashShowsCorruption(trace []byte) bool {
	return bytes.Contains(trace, []byte("pebble/v2.(*DB).reportCorruption("))
}

// Fail reports that the disk cannot be trusted, and does not return. Any goroutine may call it.
func (d *disk) Fail(err error) {
	err = fmt.Errorf("store %s: %w", d.options.Dir, classify(err))
	if d.options.OnFatal != nil {
		d.options.OnFatal(err)
	}
	panic(err)
}

// Check calls Fail unless err is nil.
func (d *disk) Check(err error) {
	if err != nil {
		d.Fail(err)
	}
}
