package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/tap"
)

// claimFile is in a location until its backup is finished.
const claimFile = "in-progress"

// A location holds a backup's files: a folder, or a prefix in an S3 bucket.
type location interface {
	// path names a file in messages.
	path(name string) string
	// stranger names a file that is not one of own, or returns "".
	stranger(ctx context.Context, own ...string) (string, error)
	// list returns the names in a folder, which need not exist.
	list(ctx context.Context, dir string) ([]string, error)
	// create writes a durable file, whole or not at all. It fails with fs.ErrExist if there is one.
	create(ctx context.Context, name string, data []byte) error
	// createOwn is create for a name of one share. In a folder that share's lock keeps rivals out, so it needs no hard link.
	createOwn(ctx context.Context, name string, data []byte) error
	remove(ctx context.Context, name string) error
	// removeUnfinished deletes what killed runs have left, outside any listing, of files whose names have some start.
	removeUnfinished(ctx context.Context, start string) error
	// workFolder returns the local folder in which files are made, and what clears it up. A later run finds it again by its key, if it has one.
	workFolder(key string) (dir string, clear func(), err error)
	// keep takes over a finished file of that folder, and makes it durable.
	keep(ctx context.Context, name, path string) error
	// finish writes the last file, whole or not at all, once the others are durable.
	finish(ctx context.Context, name string, data []byte) error
	// open fails with fs.ErrNotExist if only that file is missing. An error of the reader is final if it says nothing of the content.
	open(ctx context.Context, name string) (file io.ReadSeekCloser, size int64, err error)
}

// locate completes the options.
func (o *Options) locate() (err error) {
	if strings.HasPrefix(o.Dir, BucketScheme) {
		o.location, err = openBucket(*o)
	} else {
		o.location = folder(o.Dir)
	}
	return err
}

func (o Options) checkUnused(ctx context.Context, own ...string) error {
	name, err := o.location.stranger(ctx, own...)
	if err == nil && name != "" {
		return o.usedError(name)
	}
	return err
}

// checkUnusedOrBegun accepts a location that is empty, or has been claimed for a backup.
func (o Options) checkUnusedOrBegun(ctx context.Context) (begun bool, err error) {
	name, err := o.location.stranger(ctx)
	if name == "" {
		return false, err
	}
	if begun, err = o.holds(ctx, claimFile); err == nil && !begun {
		err = o.usedError(name)
	}
	return begun, err
}

func (o Options) holds(ctx context.Context, name string) (bool, error) {
	file, _, err := o.location.open(ctx, name)
	if err != nil {
		return false, ignore(err, fs.ErrNotExist)
	}
	return true, file.Close()
}

func (o Options) removeAll(ctx context.Context, names []string) error {
	var removals errgroup.Group
	removals.SetLimit(o.Parallel)
	for _, name := range names {
		removals.Go(func() error { return ignore(o.location.remove(ctx, name), fs.ErrNotExist) })
	}
	return removals.Wait()
}

func (o Options) usedError(name string) error {
	return fmt.Errorf("%q already holds %q; a backup needs a new or empty folder", o.Dir, name)
}

// claim takes a new or empty location. Of any number of backups that try at once, on any hosts, one at most succeeds.
func (o Options) claim(ctx context.Context) error {
	if err := o.location.create(ctx, claimFile, nil); errors.Is(err, fs.ErrExist) {
		return o.usedError(claimFile)
	} else if err != nil {
		return err
	}
	// Another backup may have come and gone since the location was last looked at.
	err := o.checkUnused(ctx, claimFile)
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tap.SilenceTimeout)
		defer cancel()
		_ = o.location.remove(ctx, claimFile) // a restore ignores one that is left
	}
	return err
}
