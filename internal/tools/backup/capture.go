package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
)

// A capture gathers from a running cluster what a backup of one instant is made from.
type capture struct {
	*material
	cluster  *cluster
	follower *follower
	cutter   cutter
	links    cutLinks
	// instant is this machine's time at the cut. It is only a label.
	instant time.Time
}

func (c *cluster) newCapture(into *material) *capture {
	return &capture{
		material: into, cluster: c, follower: c.newFollower(func(p int) sink { return &into.spools[p] }),
		cutter: cutter{partitions: len(into.spools), hold: usualHold}, links: cutLinks{},
	}
}

// gather returns once the spools reach a cut. It then needs no more of the cluster.
func (c *capture) gather(ctx context.Context) error {
	defer c.links.close()
	return alongside(ctx, c.follower.run, func(ctx context.Context) error {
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
				request := transfer.Request{Verb: transfer.VerbBase, Partition: clustermap.PartitionID(p), Reader: c.follower.reader}
				if err := base.fetch(ctx, &primaries, request, entries.begin, compressor, meter); err != nil {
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
	began := time.Now()
	ends, err := c.cutter.takeSparingly(ctx, primaries)
	if err != nil {
		return err
	}
	if err := c.follower.await(ctx, ends, c.cluster.Patience); err != nil {
		return err
	}
	c.cut, c.instant = ends, began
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
