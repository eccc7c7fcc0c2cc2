package records

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/storefiles"
)

// FormatVersion is the version of the store's directory and records.
// A store of an older one opens as it is.
const (
	FormatVersion       = 2
	oldestFormatVersion = 1
)

// The format file is written as a draft before Pebble's files and renamed after
// them. So a store whose creation was cut short is told from one that has lost them.
const (
	formatFile      = "FORMAT"
	formatDraftFile = "FORMAT.new"
	formatLine      = "tallow store %d\n"
)

// CheckFormat changes nothing, and returns ErrFormat if dir holds a newer store or something else. Damage is left for Open to find.
func CheckFormat(dir string) error {
	if _, err := inspectDirectory(vfs.Default, dir); !errors.Is(err, ErrCorrupt) && !storefiles.IsReadFault(err) {
		return err
	}
	return nil
}

// inspectDirectory returns the format of the store in dir, or 0 if there is none yet.
func inspectDirectory(files vfs.FS, dir string) (format int, err error) {
	switch names, err := files.List(dir); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return 0, err
	case slices.Contains(names, formatFile):
		return readFormat(files, dir)
	case len(names) == 0 || slices.Contains(names, formatDraftFile):
		return 0, nil
	case slices.Contains(names, storefiles.PebbleDir) && slices.Contains(names, storefiles.StagingDir):
		return 0, fmt.Errorf("%w: it has lost %s", ErrCorrupt, formatFile)
	}
	return 0, fmt.Errorf("%w: the directory has files but no %s", ErrFormat, formatFile)
}

func readFormat(files vfs.FS, dir string) (format int, err error) {
	line, err := storefiles.ReadFile(files, files.PathJoin(dir, formatFile), 64)
	if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(string(line), formatLine, &format)
	switch {
	case err == nil && format > FormatVersion:
		return 0, fmt.Errorf("%w: %s says %q, and this program reads up to format %d", ErrFormat, formatFile, line, FormatVersion)
	case format < oldestFormatVersion || string(line) != fmt.Sprintf(formatLine, format):
		return 0, fmt.Errorf("%w: %s says %q", ErrCorrupt, formatFile, line)
	}
	return format, nil
}

// RaiseFormat marks an open store as having this program's format, which older
// releases refuse. Call it before the first change.
func (d *disk) RaiseFormat() error {
	files, dir := d.options.FS, d.options.Dir
	if err := draftFormat(files, dir); err != nil {
		return err
	}
	return publishFormat(files, dir)
}

func draftFormat(files vfs.FS, dir string) error {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	err := storefiles.WriteFile(files, files.PathJoin(dir, formatDraftFile), fmt.Appendf(nil, formatLine, FormatVersion))
	return errors.Join(err, storefiles.SyncDirectory(files, dir), storefiles.SyncDirectory(files, files.PathDir(dir)))
}

// completeDirectory runs once Pebble is open, and so holds the lock on the store.
func completeDirectory(files vfs.FS, dir string, fresh bool) error {
	staging := files.PathJoin(dir, storefiles.StagingDir)
	if err := errors.Join(files.RemoveAll(staging), files.MkdirAll(staging, 0o700)); err != nil || !fresh {
		return err
	}
	return publishFormat(files, dir)
}

func publishFormat(files vfs.FS, dir string) error {
	return errors.Join(files.Rename(files.PathJoin(dir, formatDraftFile), files.PathJoin(dir, formatFile)), storefiles.SyncDirectory(files, dir))
}
