package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tap"
)

const (
	// maxBases is how many bases one partition may need. Only its first maxRenewals are given up by choice.
	maxBases, maxRenewals = 20, 3
	// leastRenewed is the size up to which a spool is replayed, however small its base is.
	leastRenewed = 256 << 10
)

// A capture gathers from a running cluster what one share of a backup of one instant is made from.
type capture struct {
	*taker
	follower *tap.Follower
	cutter   *tap.Cutter
}

func (t *taker) newCapture() *capture {
	f := tap.NewFollower(t.cluster, func(p int) tap.Sink { return &t.spools[p] })
	f.Reader, f.Lease = t.journal.holder, t.ResumeWithin
	return &capture{taker: t, follower: f, cutter: tap.NewCutter(t.cluster)}
}

// gather returns once all shares' spools reach one cut. It then needs no more of the cluster.
func (c *capture) gather(ctx context.Context, from round) (votes []vote, err error) {
	defer c.cutter.Close()
	err = alongside(ctx, c.follower.Run, func(ctx context.Context) (err error) {
		votes, err = c.agree(ctx, from)
		return err
	})
	return votes, err
}

// makeDurable lets the share's material outlast a crash of this machine. Once it has voted, none can be fetched again.
func (c *capture) makeDurable(ctx context.Context) error {
	err := c.inParallel(ctx, c.own(), func(_ context.Context, jobs <-chan int) error {
		for p := range jobs {
			if err := errors.Join(syncFile(c.bases[p].path), ignore(syncFile(c.spools[p].path), fs.ErrNotExist)); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, c.journal.file.Sync(), folders.Sync(c.scratch(), c.work, filepath.Join(c.work, "..")))
}

// lacking returns the partitions that need a base, shuffled.
func (c *capture) lacking() (partitions []int) {
	for _, p := range c.own() {
		if _, open := c.spools[p].Last(); !open {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

func (c *capture) takeBases(ctx context.Context, partitions []int) error {
	if again := slices.DeleteFunc(slices.Clone(partitions), func(p int) bool { return c.bases[p].taken == 0 }); len(again) > 0 {
		c.Progress(fmt.Sprintf("copying %s again, whose later writes are too many, or no longer in the nodes' logs", english.Plural(len(again), "partition", "")))
	}
	meter := c.newMeter("copying", len(partitions))
	return c.inParallel(ctx, partitions, func(ctx context.Context, jobs <-chan int) error {
		compressor, primaries := newCompressor(), primaryClient{cluster: c.cluster}
		defer primaries.close()
		for p := range jobs {
			base, entries := &c.bases[p], &c.spools[p]
			if base.taken++; base.taken > maxBases {
				return fmt.Errorf("the log of partition %d was lost before it could be read, time after time; give the nodes more free disk, or this command a faster link", p)
			}
			request := transfer.Request{Verb: transfer.VerbBase, Partition: clustermap.PartitionID(p), Reader: c.follower.Reader}
			if err := base.fetch(ctx, &primaries, request, entries.begin, compressor, meter); err != nil {
				return err
			}
			if err := c.journal.add(base.note(p)); err != nil {
				return err
			}
			if base.taken <= maxRenewals {
				entries.allow(base.bytes)
			}
			meter.add(1, 0)
		}
		return nil
	})
}

// dropOutgrown leaves for the next round each partition whose entries outgrow its base while it waits for the others.
// That bounds the spools and the replay by the size of the data, however long a backup takes.
func (c *capture) dropOutgrown(ctx context.Context) error {
	for sleep.For(ctx, pollInterval) {
		for p := range c.spools {
			if err := c.spools[p].dropIfOutgrown(); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeCut tries until it has a cut that the share's spools reach, or one of them needs a new base.
func (c *capture) takeCut(ctx context.Context) (vote, error) {
	began := time.Now()
	for len(c.lacking()) == 0 {
		taken, err := c.tryCut(ctx)
		switch failing := time.Since(began); {
		case err == nil, tap.IsFinal(err):
			return taken, err
		case ctx.Err() != nil:
			return vote{}, ctx.Err()
		case failing >= c.Patience && len(c.lacking()) == 0:
			return vote{}, err
		case failing >= time.Second:
			c.cluster.complain(err)
		}
		sleep.For(ctx, retryPause+rand.N(retryPause))
	}
	return vote{}, nil
}

func (c *capture) tryCut(ctx context.Context) (vote, error) {
	if _, err := c.cutter.Survey(ctx); err != nil {
		return vote{}, err
	}
	sleep.For(ctx, tap.SurveyInterval)
	if _, err := c.cutter.Survey(ctx); err != nil {
		return vote{}, err
	}
	began := time.Now() // which is only a label
	ends, err := c.cutter.Take(ctx)
	if err == nil {
		err = c.awaitOwn(ctx, ends)
	}
	if err != nil {
		return vote{}, err
	}
	return vote{Cut: ends, Instant: began.UTC()}, nil
}

// awaitOwn returns when the share's spools reach a cut.
func (c *capture) awaitOwn(ctx context.Context, all cut) error {
	ends := make(cut, len(all))
	for _, p := range c.own() {
		ends[p] = all[p]
	}
	return await(ctx, c.follower, func(p int) *tail { return &c.spools[p].tail }, ends, c.Patience)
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
