package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/transfer"
)

// A source is a backup, or an archive's cut that stands for one.
type source struct {
	*Manifest
	archive *archive // nil for a backup
	cut     *header
}

// An exporter writes a partition's file.
type exporter func(io.Writer, *snapshot.Snapshot) error

// openSource reads only what describes a backup or an archive.
func (o *Options) openSource(ctx context.Context) (*source, error) {
	if err := o.locate(); err != nil {
		return nil, err
	}
	manifest, err := o.openBackup(ctx)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return o.openInstant(ctx)
	case err != nil:
		return nil, err
	case !o.Until.IsZero():
		return nil, fmt.Errorf("%q is a backup, which has only one instant; --until needs an archive", o.Dir)
	}
	return &source{Manifest: manifest}, nil
}

// openSourceAndCluster opens the source first, so that a wrong one is refused without waiting for the controllers.
func (o Options) openSourceAndCluster(ctx context.Context) (*source, *cluster, error) {
	s, err := o.openSource(ctx)
	if err != nil {
		return nil, nil, err
	}
	c, err := o.openCluster(ctx)
	return s, c, err
}

func (o *Options) openInstant(ctx context.Context) (*source, error) {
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
	return &source{a.manifestOf(h), a, h}, nil
}

// highestVersions returns those that the cluster has had by the end of an archive, whichever instant is restored. It is zero for a backup.
func (s *source) highestVersions(ctx context.Context) (transfer.Source, error) {
	if s.archive == nil {
		return transfer.Source{}, nil
	}
	last, err := s.archive.lastNumber(ctx)
	if err != nil {
		return transfer.Source{}, err
	}
	newest, err := s.archive.lastSound(ctx, last)
	return cmp.Or(newest, s.cut).Highest, err
}

// provide makes some files of a source, if it is an archive, and points the options at them. It returns what deletes them.
func (o *Options) provide(ctx context.Context, s *source, files []int, export exporter) (clearUp func(), err error) {
	if s.archive == nil {
		return func() {}, nil
	}
	if s.archive.work, clearUp, err = o.temporaryFolder(); err != nil {
		return nil, err
	}
	if err := s.archive.unpack(ctx, s.cut, s.Manifest, files, export); err != nil {
		clearUp()
		return nil, err
	}
	o.location = folder(s.archive.work)
	return clearUp, nil
}
