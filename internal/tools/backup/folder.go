package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"lanternfall.example/tallow/internal/base/folders"
)

// A folder is a location on this machine. Files are made in place.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) stranger(_ context.Context, own ...string) (string, error) {
	return folders.Stranger(string(f), own...)
}

func (f folder) list(_ context.Context, dir string) (names []string, err error) {
	entries, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (f folder) create(_ context.Context, name string, data []byte) error {
	path := f.path(name)
	if err := f.makeWayTo(name); err != nil {
		return err
	}
	if len(data) == 0 { // which needs no link, so a backup can go to a file system that has none
		file, err := createNew(path)
		if err != nil {
			return err
		}
		return file.Close()
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".draft-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Link(draft.Name(), path); err != nil { // unlike a rename, it replaces nothing
		return err
	}
	return f.syncFoldersOf(name)
}

// makeWayTo makes the folders that a file is in. Only one at the top begins a backup or an archive. Any
// other needs the folder to be there still, or it would be written where the rest of its kind are not.
func (f folder) makeWayTo(name string) error {
	dir := filepath.Dir(name)
	if dir == "." {
		return makeDurably(filepath.Clean(string(f)))
	}
	path := string(f)
	for part := range strings.SplitSeq(dir, "/") {
		path = filepath.Join(path, part)
		if err := ignore(os.Mkdir(path, 0o700), fs.ErrExist); err != nil {
			return err
		}
	}
	return nil
}

// makeDurably is os.MkdirAll for folders that must outlast a power cut.
func makeDurably(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDurably(parent); err != nil {
		return err
	}
	return cmp.Or(ignore(os.Mkdir(dir, 0o700), fs.ErrExist), folders.Sync(parent))
}

func (f folder) createOwn(_ context.Context, name string, data []byte) error {
	path := f.path(name)
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return f.syncFoldersOf(name)
}

// syncFoldersOf makes the way to a file durable.
func (f folder) syncFoldersOf(name string) error {
	var dirs []string
	for name != "." {
		name = filepath.Dir(name)
		dirs = append(dirs, f.path(name))
	}
	return folders.Sync(dirs...)
}

func (f folder) remove(_ context.Context, name string) error { return os.Remove(f.path(name)) }

func (folder) removeUnfinished(context.Context, string) error { return nil }

func (f folder) workFolder(string) (string, func(), error) { return string(f), func() {}, nil }

func (f folder) keep(_ context.Context, name, path string) error {
	if err := syncFile(path); err != nil || filepath.Dir(name) == "." {
		return err // finish syncs that folder once for all
	}
	return f.syncFoldersOf(name)
}

func (f folder) finish(_ context.Context, name string, data []byte) error {
	dir := filepath.Clean(string(f))
	if err := folders.Sync(dir); err != nil {
		return err
	}
	if err := renameio.WriteFile(f.path(name), data, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return folders.Sync(dir, filepath.Dir(dir))
}

func (f folder) open(_ context.Context, name string) (io.ReadSeekCloser, int64, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		if _, dirErr := os.ReadDir(string(f)); dirErr != nil {
			err = fmt.Errorf("%q is not a backup's folder: %s", string(f), errors.Unwrap(dirErr).Error())
		}
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func createNew(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func syncFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
