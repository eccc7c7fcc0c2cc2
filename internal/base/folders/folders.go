// Package folders has the two things that every owner of a folder must do: not to
// take over someone else's, and to make the names in its own durable.
package folders

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// Stranger names an entry of dir that is not expected, or returns "" if there is
// none, or no such folder. Hidden files and a file system's lost+found don't count.
func Stranger(dir string, expected ...string) (string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, entry := range entries {
		if name := entry.Name(); name[0] != '.' && name != "lost+found" && !slices.Contains(expected, name) {
			return name, nil
		}
	}
	return "", nil
}

// Sync makes the names in each folder survive a crash. It passes over one that may not be read, such as
// a parent of mode 0711: that cannot be synced, and whoever made the name in it had other rights.
func Sync(dirs ...string) error {
	for _, path := range dirs {
		dir, err := os.Open(path)
		if errors.Is(err, fs.ErrPermission) {
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return err
		}
	}
	return nil
}

// IsLocked reports whether a failure to lock a folder means that another process holds it, and not that the lock file can't be opened.
func IsLocked(err error) bool {
	_, unopened := errors.AsType[*fs.PathError](err)
	return err != nil && !unopened
}
