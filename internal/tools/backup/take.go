package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Taken is the outcome of one run of a backup.
type Taken struct {
	// Manifest is nil while any shares are Left. The last to finish writes it.
	*Manifest
	Left []int
}

// Take writes a backup of a running cluster, or a share of one, into a new or empty location, or goes on with the unfinished one there.
// That has every write acknowledged before it was begun. It is of one instant.
func Take(ctx context.Context, options Options) (*Taken, error) {
	if err := options.locate(); err != nil {
		return nil, err
	}
	begun, err := options.checkUnusedOrBegun(ctx)
	if err != nil {
		return nil, err
	}
	options.Share = cmp.Or(options.Share, Share{1, 1})
	c, err := options.openCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	switch m := c.Map(); {
	case m.Restore.UnderWay():
		return nil, errors.New("the cluster is being restored, so a backup of it would not be whole")
	case c.Share.Of > len(m.Partitions):
		return nil, fmt.Errorf("--share %v: the cluster has only %d partitions to share", c.Share, len(m.Partitions))
	}
	return c.takeInstant(ctx, begun)
}

func (c *cluster) newManifest() *Manifest {
	m := c.Map()
	return &Manifest{
		Kind: manifestKind, Cluster: m.Cluster, Started: time.Now().UTC(),
		Generation: m.Generation(), NodeMemory: roomiestPartition(m), Partitions: make([]File, len(m.Partitions)),
	}
}

// takeInstant does one share of a backup of one instant.
func (c *cluster) takeInstant(ctx context.Context, begun bool) (*Taken, error) {
	b, err := c.join(ctx, begun)
	if errors.Is(err, errFinished) {
		c.clearBoard(ctx)
		return nil, c.usedError(manifestFile)
	} else if err != nil {
		return nil, err
	}
	work, clearWork, err := c.location.workFolder(fmt.Sprint(b.plan, "/", c.Share))
	if err != nil {
		return nil, err
	}
	c.work = work
	switch err := c.takeShare(ctx, b); {
	case errors.Is(err, errRunning):
		return nil, fmt.Errorf("%q: %w; %w", c.Dir, err, errOtherPlan)
	case errors.Is(err, errFinished):
		clearWork()
		return nil, c.usedError(manifestFile)
	case errors.Is(err, errHopeless), errors.Is(err, errNoPlan):
		clearWork()
		return nil, c.partial(err)
	case err != nil:
		return nil, fmt.Errorf("%w; run the command again, and it goes on from what it has left in %q", c.partial(err), work)
	}
	clearWork()
	taken, err := b.conclude(ctx)
	if err == nil {
		return taken, nil
	}
	// Another share may have got there first, and cleared the board.
	if manifest, _ := c.openBackup(ctx); manifest != nil {
		return &Taken{Manifest: manifest}, nil
	}
	return nil, c.partial(err)
}

func (c *cluster) join(ctx context.Context, begun bool) (_ *board, err error) {
	switch {
	case begun:
	case c.Share.Of == 1:
		err = c.claim(ctx)
	default:
		err = ignore(c.location.create(ctx, claimFile, nil), fs.ErrExist)
	}
	if err != nil {
		return nil, err
	}
	return c.joinBoard(ctx)
}

func (o Options) partial(err error) error {
	return fmt.Errorf("%w; %q holds a partial backup, which cannot be restored", err, o.Dir)
}

// conclude writes the manifest if every share has posted its part. Any that do so write the same.
func (b *board) conclude(ctx context.Context) (*Taken, error) {
	if err := b.refresh(ctx); err != nil {
		return nil, err
	}
	if left := b.lacking(filesNotice, b.everyone()); slices.Contains(left, b.Share.Number) {
		return nil, fmt.Errorf("%q is missing, though it was just written", b.location.path(onBoard(noticeName(b.Share.Number, filesNotice))))
	} else if len(left) > 0 {
		return &Taken{Left: left}, nil
	}
	var whole *Manifest
	for _, share := range b.everyone() {
		part := new(Manifest)
		if err := b.read(ctx, share, filesNotice, part); err != nil {
			return nil, err
		}
		whole = cmp.Or(whole, part)
		if err := whole.merge(part, Share{share, b.Share.Of}); err != nil {
			return nil, err
		}
	}
	if err := b.checkPresent(ctx, whole); err != nil {
		return nil, err
	}
	if err := whole.save(ctx, b.location); err != nil {
		return nil, err
	}
	b.clearBoard(ctx)
	return &Taken{Manifest: whole}, nil
}

func (m *Manifest) merge(part *Manifest, share Share) error {
	if !part.Instant.Equal(m.Instant) || len(part.Partitions) != len(m.Partitions) {
		return fmt.Errorf("share %v is of another instant, %w", share, errHopeless)
	}
	for p, file := range part.Partitions {
		if share.has(p) {
			m.Partitions[p] = file
		}
	}
	times := []time.Time{m.Started, m.Finished, part.Started, part.Finished}
	m.Started, m.Finished = slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
	m.Format = max(m.Format, part.Format)
	m.Generation, m.NodeMemory = max(m.Generation, part.Generation), max(m.NodeMemory, part.NodeMemory)
	return nil
}

// checkPresent looks for files that have gone since their share read them back, which may be long ago.
func (o Options) checkPresent(ctx context.Context, manifest *Manifest) error {
	names, err := o.location.list(ctx, "")
	if err != nil {
		return err
	}
	slices.Sort(names)
	for p := range clustermap.PartitionID(len(manifest.Partitions)) {
		if _, found := slices.BinarySearch(names, partitionFile(p)); !found {
			return fmt.Errorf("%q is missing, %w", o.location.path(partitionFile(p)), errHopeless)
		}
	}
	return nil
}
