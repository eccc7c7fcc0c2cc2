package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"lanternfall.example/tallow/internal/data/snapshot"
)

// A source is a backup to read, which may have been made from an archive.
type source struct {
	*Manifest
	// files are those that were chosen. No others need be there.
	files []int
	clear func()
}

// A chooser says which files of a backup are needed, before they are made. An exporter writes one.
type (
	chooser  func(*Manifest) ([]int, error)
	exporter func(io.Writer, *snapshot.Snapshot) error
)

// openSource opens a backup or an archive. The options then lead to the source's files.
func (o *Options) openSource(ctx context.Context, export exporter, choose chooser) (*source, error) {
	if err := o.locate(); err != nil {
		return nil, err
	}
	manifest, err := o.openBackup(ctx)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return o.openInstant(ctx, export, choose)
	case err != nil:
		return nil, err
	case !o.Until.IsZero():
		return nil, fmt.Errorf("%q is a backup, which has only one instant; --until needs an archive", o.Dir)
	}
	files, err := choose(manifest)
	return &source{manifest, files, func() {}}, err
}

func (o *Options) openInstant(ctx context.Context, export exporter, choose chooser) (*source, error) {
	a, err := o.openArchive(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is a partial backup, or not a backup: it has no %s, nor an archive's %s", o.Dir, manifestFile, labelFile)
	} else if err != nil {
		return nil, err
	}
	h, err := a.findCut(ctx, o.Until)
	if err != nil {
		return nil, err
	}
	work, clearWork, err := o.temporaryFolder()
	if err != nil {
		return nil, err
	}
	a.work = work
	made, err := a.unpack(ctx, h, export, choose)
	if err != nil {
		clearWork()
		return nil, err
	}
	o.location, made.clear = folder(work), clearWork
	return made, nil
}
