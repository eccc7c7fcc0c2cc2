package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"lanternfall.example/tallow/internal/base/folders"
)

// A folder is a location on this machine. Files are made in place.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) stranger(_ context.Context, own ...string) (string, error) {
	return folders.Stranger(string(f), own...)
}

func (f folder) createEmpty(_ context.Context, name string) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	file, err := createNew(f.path(name))
	if err != nil {
		return err
	}
	return file.Close()
}

func (f folder) remove(_ context.Context, name string) error { return os.Remove(f.path(name)) }

func (f folder) workFolder() (string, func(), error) { return string(f), func() {}, nil }

func (f folder) keep(_ context.Context, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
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

func (f folder) open(_ context.Context, name string) (io.ReadCloser, int64, error) {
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
