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
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/admin"
)

// Check reads a whole backup, or an instant of an archive, and names the first file that is missing or damaged.
func Check(ctx context.Context, options Options) (*Manifest, error) {
	source, err := options.openSource(ctx)
	if err != nil {
		return nil, err
	}
	files := rand.Perm(len(source.Partitions))
	clearUp, err := options.provide(ctx, source, files, transfer.Export)
	if err != nil {
		return nil, err
	}
	defer clearUp()
	_, err = options.checkFiles(ctx, source.Manifest, files)
	return source.Manifest, err
}

// contents is what a restore needs to know of a backup beyond its manifest.
type contents struct {
	largest largestSets
	shelves [][]byte
	feeds   []feedState
}

// checkFiles reads some files, and notes their counts in the manifest.
func (o Options) checkFiles(ctx context.Context, manifest *Manifest, order []int) (contents, error) {
	count := len(manifest.Partitions)
	meter, generations := o.newMeter("checking", len(order)), make([]uint32, count)
	found := contents{make(largestSets, clustermap.SlotCount), make([][]byte, count), make([]feedState, count)}
	err := o.inParallel(ctx, order, func(ctx context.Context, jobs <-chan int) error {
		files := fileReader{location: o.location, manifest: manifest, meter: meter}
		for job := range jobs {
			t := tally{largest: found.largest} // each slot is in one file
			if err := files.read(ctx, clustermap.PartitionID(job), &t); err != nil {
				return err
			}
			file := &manifest.Partitions[job]
			file.Keys, file.Requests, generations[job], found.shelves[job] = t.keys, t.requests, t.generation, t.shelf
			found.feeds[job] = t.feeds
			meter.add(1, 0)
		}
		return nil
	})
	manifest.Generation = max(manifest.Generation, slices.Max(generations))
	return found, err
}

// Restored is the outcome of one run of a restore.
type Restored struct {
	*Manifest
	// InPart says that this run did not read every file, so the manifest may lack their counts.
	InPart bool
	// Left counts the partitions that other shares have yet to fill. The cluster serves if it is zero.
	Left int
}

// A restorer is one run of a restore.
type restorer struct {
	*cluster
	manifest *Manifest
	// spans are those that it is to fill.
	spans []span
	homes []failover.Retarget
	// abandons says that it only empties the partitions.
	abandons bool
	// newestOf is set for a share of an archive's newest instant, which the others may not have seen as the newest.
	newestOf *archive
	shelves  [][]byte
	// feeds are by file.
	feeds []feedState
	// highest has versions that the old cluster reached after the instant, as by a recovery under wrong clocks.
	highest transfer.Source
}

// Restore fills a cluster that has no keys, or whose restore was interrupted, from a backup or an archive.
func Restore(ctx context.Context, options Options) (*Restored, error) {
	source, c, err := options.openSourceAndCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	r := &restorer{cluster: c, manifest: source.Manifest}
	if options.Share.Of > 1 && options.Until.IsZero() {
		r.newestOf = source.archive
	}
	files, err := r.chooseFiles(ctx)
	if err != nil {
		return nil, err
	}
	clearUp, err := c.provide(ctx, source, files, transfer.Export)
	if err != nil {
		return nil, err
	}
	defer clearUp()
	found, err := c.checkFiles(ctx, r.manifest, files)
	if err != nil {
		return nil, err
	}
	if r.homes, err = findHomes(found.largest, r.manifest, c.Map()); err != nil {
		return nil, err
	}
	if r.highest, err = source.highestVersions(ctx); err != nil {
		return nil, err
	}
	if err := r.prepareFeeds(ctx, source, found.feeds); err != nil {
		return nil, err
	}
	result := &Restored{Manifest: r.manifest, InPart: len(files) < len(r.manifest.Partitions)}
	r.shelves = found.shelves
	result.Left, err = r.restore(ctx)
	return result, err
}

// chooseFiles refuses a cluster that is in use before any time goes into them.
func (r *restorer) chooseFiles(ctx context.Context) (files []int, err error) {
	if err := cmp.Or(r.checkUnusedOrClosed(ctx), r.checkNoRival(ctx, r.Map())); err != nil {
		return nil, err
	}
	r.spans, err = r.spansLeft(ctx, r.manifest)
	return filesOf(r.spans, r.manifest), err
}

// checkNoRival keeps a share from undoing the work of others that began a second sooner or later.
func (r *restorer) checkNoRival(ctx context.Context, m *clustermap.Map) error {
	a := r.newestOf
	if a == nil || !m.Restore.UnderWay() || isSourceOf(m.Restore, r.manifest.Checksum) {
		return nil
	}
	number, err := a.lastNumber(ctx)
	for number >= a.First && !isSourceOf(m.Restore, a.nameOfCut(number)) {
		number--
	}
	if number < a.First {
		return err
	}
	rival, err := a.readHeader(ctx, number)
	if err != nil {
		return err
	}
	return fmt.Errorf("this share would undo an unfinished restore of another instant; to join that, give --until %s, or to start over, give all shares --until %s",
		control.FormatInstant(rival.Instant), control.FormatInstant(r.manifest.Instant.UnixMilli()))
}

// checkUnusedOrClosed also brings the map up to date.
func (c *cluster) checkUnusedOrClosed(ctx context.Context) error {
	if err := c.askControllers(ctx, c.controllers.Fetch); err != nil || c.Map().Restore.UnderWay() {
		return err
	}
	err := c.checkEmpty(ctx)
	if err != nil && c.refresh(ctx, time.Now()) == nil && c.Map().Restore.UnderWay() {
		return nil // the keys are another run's
	}
	return err
}

// Abandon deletes what an unfinished restore has written, and opens the cluster to clients.
func Abandon(ctx context.Context, options Options) error {
	c, err := options.openCluster(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	earlier := c.Map().Restore
	switch {
	case !earlier.UnderWay():
		return errors.New("the cluster has no unfinished restore")
	case !earlier.Filling:
		return c.open(ctx, earlier)
	}
	r := &restorer{cluster: c, manifest: &Manifest{}, abandons: true}
	restore, err := r.closeCluster(ctx, c.Map())
	if err == nil {
		_, err = r.fillAndOpen(ctx, restore)
	}
	return err
}

// restore closes the cluster to clients, fills it and opens it. Each step is in the
// controllers' map, so after an interruption the cluster stays closed.
func (r *restorer) restore(ctx context.Context) (left int, err error) {
	// A cluster in use must not be closed to its clients even for a moment.
	if err := r.checkUnusedOrClosed(ctx); err != nil {
		return 0, err
	}
	for {
		before := r.Map()
		if err := r.checkNoRival(ctx, before); err != nil {
			return 0, err
		}
		restore, err := r.closeCluster(ctx, before)
		if err == nil {
			return r.fillAndOpen(ctx, restore)
		}
		now := r.Map()
		if overtakenByAlly := now.Restore != before.Restore && r.manifest.canJoin(now); !overtakenByAlly || !errors.Is(err, failover.ErrSuperseded) {
			return 0, cmp.Or(r.checkNoRival(ctx, now), err)
		}
	}
}

// closeCluster begins an attempt, or joins one, and takes it as far as Filling.
func (r *restorer) closeCluster(ctx context.Context, m *clustermap.Map) (restore clustermap.Restore, err error) {
	switch restore = m.Restore; {
	case !r.manifest.canJoin(m):
		begun := clustermap.Restore{Attempt: r.manifest.newAttempt(), Generation: max(r.manifest.Generation, m.Generation()), Filling: restore.Filling}
		restore, err = r.stepRestore(ctx, restore, begun, r.homes)
	case restore.Filling && len(r.homes) > 0:
		restore, err = r.stepRestore(ctx, restore, restore, r.homes)
	}
	if err != nil {
		return restore, fmt.Errorf("close the cluster to clients: %w; `tallow status` shows whether it is closed", err)
	}
	if restore.Filling {
		return restore, nil
	}
	// Only now is it certain that no client is still writing.
	if err := r.checkEmpty(ctx); errors.Is(err, errHoldsData) {
		return restore, cmp.Or(r.open(ctx, restore), err)
	} else if err != nil {
		return restore, r.unfinished(restore, err)
	}
	filling := restore
	filling.Filling = true
	if restore, err = r.stepRestore(ctx, restore, filling, r.homes); err != nil {
		return restore, r.unfinished(restore, err)
	}
	return restore, nil
}

// fillAndOpen leaves the cluster closed if other runs have partitions left.
func (r *restorer) fillAndOpen(ctx context.Context, restore clustermap.Restore) (left int, err error) {
	var filled []bool
	if err = r.replaceAll(ctx, restore.Attempt); err == nil && !r.abandons {
		filled, err = r.filledPartitions(ctx)
	}
	if err != nil {
		_ = r.refresh(ctx, time.Now()) // to see whether the restore is still this run's
		return 0, r.unfinished(restore, err)
	}
	if err := r.askControllers(ctx, r.controllers.Fetch); err != nil {
		return 0, r.unfinished(restore, err)
	}
	switch now, left := r.Map().Restore, unfilled(filled); {
	case now.Ended == restore.Attempt: // by another run
		return 0, r.awaitServing(ctx)
	case now.Attempt != restore.Attempt, left > 0 && r.Share.Of == 0:
		return 0, r.unfinished(restore, failover.ErrSuperseded)
	case left > 0:
		return left, nil
	default:
		return 0, r.loadScriptsAndOpen(ctx, now)
	}
}

func (r *restorer) loadScriptsAndOpen(ctx context.Context, restore clustermap.Restore) error {
	if err := r.loadScripts(ctx, r.shelves); err != nil {
		return r.unfinished(restore, err)
	}
	return r.open(ctx, restore)
}

// unfinished adds the ways out to an error that leaves the cluster closed by this run.
func (c *cluster) unfinished(restore clustermap.Restore, err error) error {
	if c.Map().Restore.Attempt != restore.Attempt {
		return err
	}
	return fmt.Errorf("%w; the restore is unfinished, and clients get LOADING until you run it again, or run `tallow restore --abandon`", err)
}

// open ends the restore, and waits until every primary knows it.
func (c *cluster) open(ctx context.Context, restore clustermap.Restore) error {
	if _, err := c.stepRestore(ctx, restore, clustermap.Restore{Ended: restore.Attempt}, nil); err != nil {
		return c.unfinished(restore, fmt.Errorf("open the cluster to clients: %w", err))
	}
	return c.awaitServing(ctx)
}

func (c *cluster) awaitServing(ctx context.Context) error {
	opened := c.Map().Version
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
	keys, err := c.countKeys(ctx)
	if err == nil && keys > 0 {
		return fmt.Errorf("the cluster holds %s, and %w", english.Plural(int(keys), "key", ""), errHoldsData)
	}
	return err
}

func (c *cluster) countKeys(ctx context.Context) (int64, error) {
	var keys atomic.Int64
	err := c.askEach(ctx, transfer.Request{Verb: transfer.VerbCount}, func(_ int, reply transfer.Reply) { keys.Add(reply.Number) })
	return keys.Load(), err
}
