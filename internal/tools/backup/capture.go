package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// maxBases is how many bases one partition may need. Only its first maxRenewals are given up by choice.
	maxBases, maxRenewals = 20, 3
	// leastRenewed is the size up to which a spool is replayed, however small its base is.
	leastRenewed = 256 << 10
	// surveyInterval is how long the nodes are watched to find the busiest.
	surveyInterval = 100 * time.Millisecond
	// holdShare keeps cuts that fail from holding writes for more than a small part of the time.
	holdShare = 10
	reachPoll = 10 * time.Millisecond
)

// A capture gathers what a backup of one instant is made from: a base of each partition,
// the entries that follow it, and a cut that they all reach.
type capture struct {
	follower
	bases  []base
	cutter cutter
	links  cutLinks

	cut cut
	// instant is this machine's time at the cut. It is only a label.
	instant time.Time
}

// newCapture keeps its spools in scratch. Each base waits in the file that its replay will replace.
func (c *cluster) newCapture(scratch string) *capture {
	count := len(c.currentMap().Partitions)
	made := &capture{
		follower: follower{cluster: c, reader: rand.Uint64(), spools: make([]spool, count)},
		bases:    make([]base, count), cutter: cutter{partitions: count, hold: usualHold}, links: cutLinks{},
	}
	for p := range clustermap.PartitionID(count) {
		made.bases[p].path = c.workPath(p)
		made.spools[p].path = filepath.Join(scratch, fmt.Sprintf("entries-%05d.zst", p))
	}
	return made
}

// gather returns once the spools reach a cut. It then needs no more of the cluster.
func (c *capture) gather(ctx context.Context) error {
	defer c.links.close()
	return alongside(ctx, c.run, func(ctx context.Context) error {
		for c.cut == nil {
			if err := c.takeBases(ctx, c.lacking()); err != nil {
				return err
			}
			if err := c.takeCut(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// lacking returns the partitions that need a base, shuffled.
func (c *capture) lacking() (partitions []int) {
	for _, p := range rand.Perm(len(c.spools)) {
		if _, open := c.spools[p].end(); !open {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// takeBases makes one round.
func (c *capture) takeBases(ctx context.Context, partitions []int) error {
	meter := c.cluster.newMeter("copying", len(partitions))
	return alongside(ctx, c.dropOutgrown, func(ctx context.Context) error {
		return c.cluster.inParallel(ctx, partitions, func(ctx context.Context, jobs <-chan int) error {
			compressor, primaries := newCompressor(), primaryClient{cluster: c.cluster}
			defer primaries.close()
			for p := range jobs {
				base, entries := &c.bases[p], &c.spools[p]
				if base.taken++; base.taken > maxBases {
					return fmt.Errorf("the log of partition %d was lost before it could be read, time after time; give the nodes more free disk, or this command a faster link", p)
				}
				request := transfer.Request{Verb: transfer.VerbBase, Partition: clustermap.PartitionID(p), Reader: c.reader}
				if err := base.fetch(ctx, &primaries, request, entries, compressor, meter); err != nil {
					return err
				}
				if base.taken <= maxRenewals {
					entries.allow(max(base.bytes, leastRenewed))
				}
				meter.add(1, 0)
			}
			return nil
		})
	})
}

// dropOutgrown leaves for the next round each partition whose entries outgrow its base while it waits for the others.
// That bounds the spools and the replay by the size of the data, however long a backup takes.
func (c *capture) dropOutgrown(ctx context.Context) error {
	for sleep(ctx, pollInterval) {
		for p := range c.spools {
			if err := c.spools[p].dropIfOutgrown(); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeCut tries until it has a cut, or some partition needs a new base.
func (c *capture) takeCut(ctx context.Context) error {
	began := time.Now()
	for len(c.lacking()) == 0 {
		err := c.tryCut(ctx)
		switch failing := time.Since(began); {
		case err == nil, isFinal(err):
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case failing >= c.cluster.Patience && len(c.lacking()) == 0:
			return err
		case failing >= time.Second:
			c.cluster.complain(err)
		}
		sleep(ctx, retryPause+rand.N(retryPause))
	}
	return nil
}

func (c *capture) tryCut(ctx context.Context) error {
	if _, err := c.cutter.survey(ctx, c.links.current(c.cluster)); err != nil {
		return err
	}
	sleep(ctx, surveyInterval)
	primaries, err := c.cutter.survey(ctx, c.links.current(c.cluster))
	if err != nil {
		return err
	}
	began, hold := time.Now(), c.cutter.hold
	ends, err := c.cutter.take(ctx, primaries)
	if err != nil {
		sleep(ctx, holdShare*min(hold, time.Since(began)))
		return err
	}
	if err := c.awaitEntries(ctx, ends); err != nil {
		return err
	}
	c.cut, c.instant = ends, began
	return nil
}

// awaitEntries returns when every spool holds its end of a cut.
func (c *capture) awaitEntries(ctx context.Context, ends cut) error {
	for p, end := range ends {
		var last clustermap.Position
		for movedAt := time.Now(); ; {
			reached, never := c.spools[p].reach(end)
			if reached {
				break
			}
			if at, _ := c.spools[p].end(); at != last {
				last, movedAt = at, time.Now()
			}
			switch {
			case never:
				return fmt.Errorf("partition %d has lost entry %s, at which the cut ends", p, end)
			case time.Since(movedAt) >= c.cluster.Patience:
				return fmt.Errorf("partition %d has no primary that sends its entries", p)
			case !sleep(ctx, reachPoll):
				return ctx.Err()
			}
		}
	}
	return nil
}

// alongside runs helper for as long as work takes. An error of either stops both.
func alongside(ctx context.Context, helper, work func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	helped := make(chan error)
	go func() {
		err := helper(ctx)
		if err != nil {
			stop()
		}
		helped <- err
	}()
	err := work(ctx)
	stop()
	if failure := <-helped; failure != nil && (err == nil || errors.Is(err, context.Canceled)) {
		return failure
	}
	return err
}
