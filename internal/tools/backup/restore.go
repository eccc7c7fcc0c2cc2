package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/admin"
)

// Check reads a whole backup, or an instant of an archive, and names the first file that is missing or damaged.
func Check(ctx context.Context, options Options) (*Manifest, error) {
	manifest, clearUp, err := options.openSource(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer clearUp()
	_, err = options.checkFiles(ctx, manifest)
	return manifest, err
}

// contents is what a restore needs to know of a backup beyond its manifest.
type contents struct {
	largest largestSets
	shelves [][]byte
}

// checkFiles reads every file, and notes its counts in the manifest.
func (o Options) checkFiles(ctx context.Context, manifest *Manifest) (contents, error) {
	count := len(manifest.Partitions)
	meter, generations := o.newMeter("checking", count), make([]uint32, count)
	found := contents{make(largestSets, clustermap.SlotCount), make([][]byte, count)}
	err := o.inParallel(ctx, rand.Perm(count), func(ctx context.Context, jobs <-chan int) error {
		files := fileReader{location: o.location, manifest: manifest, meter: meter}
		for job := range jobs {
			t := tally{largest: found.largest} // each slot is in one file
			if err := files.read(ctx, clustermap.PartitionID(job), &t); err != nil {
				return err
			}
			file := &manifest.Partitions[job]
			file.Keys, file.Requests, generations[job], found.shelves[job] = t.keys, t.requests, t.generation, t.shelf
			meter.add(1, 0)
		}
		return nil
	})
	manifest.Generation = max(manifest.Generation, slices.Max(generations))
	return found, err
}

// Restore fills a cluster that has no keys, or whose restore was interrupted, from
// a backup or an archive.
func Restore(ctx context.Context, options Options) (*Manifest, error) {
	manifest, clearUp, err := options.openSource(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer clearUp()
	found, err := options.checkFiles(ctx, manifest)
	if err != nil {
		return nil, err
	}
	c, err := options.openCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	homes, err := findHomes(found.largest, manifest, c.currentMap())
	if err != nil {
		return nil, err
	}
	// A cluster in use must not be closed to its clients even for a moment.
	earlier := c.currentMap().Restore
	if !earlier.UnderWay() {
		if err := c.checkEmpty(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.restore(ctx, manifest, homes, earlier); err != nil {
		return nil, err
	}
	return manifest, c.loadScripts(ctx, found.shelves)
}

// Abandon deletes what an unfinished restore has written, and opens the cluster to clients.
func Abandon(ctx context.Context, options Options) error {
	c, err := options.openCluster(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	earlier := c.currentMap().Restore
	switch {
	case !earlier.UnderWay():
		return errors.New("the cluster has no unfinished restore")
	case !earlier.Filling:
		return c.open(ctx, earlier)
	}
	return c.restore(ctx, &Manifest{}, nil, earlier)
}

// restore closes the cluster to clients, fills it and opens it. Each step is in the
// controllers' map, so after an interruption the cluster stays closed.
func (c *cluster) restore(ctx context.Context, manifest *Manifest, homes []failover.Retarget, earlier clustermap.Restore) error {
	generation := max(manifest.Generation, c.currentMap().Generation())
	restore, err := c.stepRestore(ctx, earlier, clustermap.Restore{Attempt: rand.Uint64() | 1, Generation: generation, Filling: earlier.Filling}, homes)
	if err != nil {
		return fmt.Errorf("close the cluster to clients: %w; `tallow status` shows whether it is closed", err)
	}
	if !restore.Filling {
		// Only now is it certain that no client is still writing.
		if err := c.checkEmpty(ctx); errors.Is(err, errHoldsData) {
			return cmp.Or(c.open(ctx, restore), err)
		} else if err != nil {
			return c.unfinished(restore, err)
		}
		filling := restore
		filling.Filling = true
		if restore, err = c.stepRestore(ctx, restore, filling, homes); err != nil {
			return c.unfinished(restore, err)
		}
	}
	if err := c.replaceAll(ctx, manifest, homes, restore.Attempt); err != nil {
		_ = c.refresh(ctx, time.Now()) // to see whether the restore is still this run's
		return c.unfinished(restore, err)
	}
	return c.open(ctx, restore)
}

// unfinished adds the ways out to an error that leaves the cluster closed by this run.
func (c *cluster) unfinished(restore clustermap.Restore, err error) error {
	if c.currentMap().Restore.Attempt != restore.Attempt {
		return err
	}
	return fmt.Errorf("%w; the restore is unfinished, and clients get LOADING until you run it again, or run `tallow restore --abandon`", err)
}

// open ends the restore, and waits until every primary knows it.
func (c *cluster) open(ctx context.Context, restore clustermap.Restore) error {
	if _, err := c.stepRestore(ctx, restore, clustermap.Restore{Ended: restore.Attempt}, nil); err != nil {
		return c.unfinished(restore, fmt.Errorf("open the cluster to clients: %w", err))
	}
	opened := c.currentMap().Version
	ctx, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	_, err := c.controllers.Await(ctx, c.Progress, func(view *admin.Cluster) (string, error) {
		if slices.ContainsFunc(view.Partitions, func(p *clustermap.Partition) bool {
			return !view.Serving(p) || view.View.Health[p.Leader.Node-1].Have < opened
		}) {
			return "the restore is over, but not every partition serves yet", nil
		}
		return "", nil
	})
	return err
}

var errHoldsData = errors.New("a restore needs a cluster without keys; use a new one, or FLUSHALL this one")

func (c *cluster) checkEmpty(ctx context.Context) error {
	var keys atomic.Int64
	err := c.askEach(ctx, transfer.Request{Verb: transfer.VerbCount}, func(reply transfer.Reply) { keys.Add(reply.Number) })
	if err == nil && keys.Load() > 0 {
		return fmt.Errorf("the cluster holds %s, and %w", english.Plural(int(keys.Load()), "key", ""), errHoldsData)
	}
	return err
}
