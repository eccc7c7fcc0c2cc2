package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Take writes a backup of a running cluster into a new or empty location. It has every write acknowledged
// before the call. From Level4 on it is of one instant. Before that only each partition is, and the manifest has no Instant.
func Take(ctx context.Context, options Options) (*Manifest, error) {
	if err := options.locate(); err != nil {
		return nil, err
	}
	if err := options.checkUnused(ctx); err != nil {
		return nil, err
	}
	c, err := options.openCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	first := c.currentMap()
	if first.Restore.UnderWay() {
		return nil, errors.New("the cluster is being restored, so a backup of it would not be whole")
	}
	if err := first.Level.CheckSupported(); err != nil {
		return nil, err
	}
	release, err := options.claim(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	work, clearWork, err := c.location.workFolder()
	if err != nil {
		return nil, err
	}
	defer clearWork()
	c.work = work
	manifest := &Manifest{
		Kind: manifestKind, Format: folderFormat, Cluster: first.Cluster, Started: time.Now().UTC(),
		Generation: first.Generation(), NodeMemory: roomiestPartition(first), Partitions: make([]File, len(first.Partitions)),
	}
	write := c.writeInstant
	if first.Level < clustermap.Level4 {
		write = c.exportEach
	}
	if err = write(ctx, manifest); err == nil {
		// The checksums are of what was written, and only a reading shows that the location still holds that.
		_, err = options.checkFiles(ctx, manifest, rand.Perm(len(manifest.Partitions)))
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %q holds a partial backup, which cannot be restored", err, options.Dir)
	}
	manifest.Finished = time.Now().UTC()
	return manifest, manifest.save(ctx, c.location)
}

// writeInstant writes the files of one instant.
func (c *cluster) writeInstant(ctx context.Context, manifest *Manifest) (err error) {
	m := c.currentMap()
	gathered, err := c.newMaterial(len(m.Partitions), m.IDRetention)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gathered.clear()) }()
	capture := c.newCapture(gathered)
	if err := capture.gather(ctx); err != nil {
		return err
	}
	manifest.Instant = capture.instant.UTC()
	return gathered.newRebuilder(manifest).rebuild(ctx, rand.Perm(len(m.Partitions)))
}

// exportEach writes each partition as it is when its turn comes, which is all that release 0.2 can give.
func (c *cluster) exportEach(ctx context.Context, manifest *Manifest) error {
	count := len(manifest.Partitions)
	meter := c.newMeter("backing up", count)
	return c.inParallel(ctx, rand.Perm(count), func(ctx context.Context, jobs <-chan int) error {
		compressor, primaries := newCompressor(), primaryClient{cluster: c}
		defer primaries.close()
		for job := range jobs {
			p := clustermap.PartitionID(job)
			file := fileWriter{path: c.workPath(p), compressor: compressor}
			_, err := primaries.deliver(ctx, transfer.Request{Verb: transfer.VerbExport, Partition: p}, func(export io.Reader) (err error) {
				manifest.Partitions[p], err = file.write(func(into io.Writer) error {
					return transfer.ReadExport(io.TeeReader(meter.reader(ctx, export), into), new(tally))
				})
				return err
			})
			if err := errors.Join(err, file.close()); err != nil {
				return err
			}
			if err := c.location.keep(ctx, partitionFile(p), file.path); err != nil {
				return err
			}
			meter.add(1, 0)
		}
		return nil
	})
}
