package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
)

// quietTime is how long the source must go without a write before the last comparison begins.
const quietTime = 500 * time.Millisecond

// FollowOptions describe an import that keeps up with its source. Replace and VerifyOnly do not apply.
type FollowOptions struct {
	Options
	Allow Allowances
	// Finish is closed to ask for the cutover. The import goes on until the source's writes have stopped.
	Finish <-chan struct{}
	// VerifyFor bounds the comparison at the cutover, unless it is 0.
	VerifyFor time.Duration
}

type follower struct {
	*importer
	options FollowOptions
	shards  []*shard
}

// Follow copies the source into an empty Tallow and applies its writes, as a replica does, until the cutover.
// An error means that it could not get that far; the report says whether the two agree.
func Follow(ctx context.Context, options FollowOptions) (*Report, error) {
	im, err := start(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	defer im.source.Close()
	im.source.deadlines.following = true
	f := &follower{importer: im, options: options}
	if err := f.prepare(ctx); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	tasks, running := errgroup.WithContext(running)
	for _, s := range f.shards {
		tasks.Go(func() error { return s.explain(s.run(ctx, running)) })
		tasks.Go(func() error { return s.explain(s.watch(running)) })
	}
	tasks.Go(func() error { f.showStatus(running); return nil })
	var report *Report
	tasks.Go(func() (err error) {
		if report, err = f.cutOver(running); err == nil {
			stop()
		}
		return err
	})
	if err := cmp.Or(tasks.Wait(), f.release(ctx)); err != nil {
		return nil, fmt.Errorf("%w\nTallow keeps what it has got, which is not verified; to start again, run FLUSHALL in Tallow", err)
	}
	report.Copied.Count = f.report.Copied.Count
	if report.followed != f.writes() {
		report.activity = written
	}
	for _, warning := range f.report.warnings {
		report.warn(warning)
	}
	return report, nil
}

// prepare refuses at once what would fail later, and makes the shards.
func (f *follower) prepare(ctx context.Context) error {
	switch count, err := f.target.DBSize(ctx); {
	case err != nil:
		return err
	case count > 0:
		return fmt.Errorf("--follow needs an empty Tallow, and this one has keys (%d); if they are of an earlier import, run FLUSHALL there", count)
	case !f.source.deadlines.exact:
		return errors.New("--follow needs Valkey, or Redis 7 or later, and a user who may run PEXPIRETIME")
	}
	if err := f.report.Verdict(f.options.Allow); err != nil {
		return err
	}
	for i, master := range f.source.masters {
		sourceTime, err := master.Time(ctx).Result()
		if err != nil {
			return sourceError(err)
		}
		s := &shard{importer: f.importer, name: master.Options().Addr, slots: f.source.first[i][slotsField], owns: new(slotSet), batch: batchFor(f.target)}
		s.holds, s.clockLead, s.lag.heard = newHolds(s.batch, f.target.Now), sourceTime.Sub(f.target.Now()), time.Now()
		s.doubted = map[string]bool{}
		s.applied.Store(loading)
		if s.clockLead.Abs() > expirySlack {
			f.report.warn("the source's clock differs from Tallow's, and keys keep their moment of expiry")
		}
		if err := s.owns.add(s.slots); err != nil {
			return err
		}
		f.shards = append(f.shards, s)
	}
	return nil
}

func (s *shard) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("following %s: %w", s.name, err)
}

func (f *follower) writes() (total int64) {
	for _, s := range f.shards {
		total += s.writes.Load()
	}
	return total
}

// release lets keys expire again. It runs after a failure too, since Tallow may then have the only copy.
func (f *follower) release(ctx context.Context) error {
	var releases errgroup.Group
	for _, s := range f.shards {
		releases.Go(func() error { return cmp.Or(s.holds.release(ctx), s.holds.releaseFields(ctx, f.target)) })
	}
	return releases.Wait()
}

// cutOver waits to be asked, and then for a comparison during which the source was not written to.
func (f *follower) cutOver(ctx context.Context) (*Report, error) {
	select {
	case <-f.options.Finish:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	f.progress("finishing once the source's writes have stopped; a second signal abandons the import")
	for ctx.Err() == nil {
		writes := f.writes()
		isBusy := func(s *shard) bool { return s.down.Load() || !s.audited.Load() }
		if pause(ctx, quietTime); f.writes() != writes || slices.ContainsFunc(f.shards, isBusy) {
			continue
		}
		report, err := f.compare(ctx)
		if f.writes() == writes && !slices.ContainsFunc(f.shards, isBusy) && err == nil {
			report.following, report.followed = true, writes
			return report, nil
		}
		if ctx.Err() == nil {
			f.progress(fmt.Sprint("not finished yet: ", cmp.Or(err, errors.New("the source is still being written to"))))
		}
	}
	return nil, ctx.Err()
}

// compare looks at the source afresh, since its masters may have changed. Its expiries go on meanwhile.
func (f *follower) compare(ctx context.Context) (*Report, error) {
	im, err := start(ctx, f.options.Options)
	if err != nil {
		return nil, err
	}
	defer im.source.Close()
	im.source.deadlines.following = true
	before, err := f.reach(ctx, im.source, nil)
	if err != nil {
		return nil, err
	}
	count, err := f.target.DBSize(ctx)
	if err != nil {
		return nil, err
	}
	// Without writes the source's count only falls, and Tallow's is one that it has had between these two.
	most := im.expected
	least, err := im.source.survey(ctx, im.report)
	if err != nil {
		return nil, err
	}
	if im.report.miscounted = count < least || count > most; im.report.miscounted {
		im.report.warn(fmt.Sprintf("Tallow has %s keys, and the source %s", humanize.Comma(count), humanize.Comma(least)))
	}
	limited, cut := context.WithCancel(ctx)
	defer cut()
	if f.options.VerifyFor > 0 {
		defer time.AfterFunc(f.options.VerifyFor, cut).Stop()
	}
	if err := im.pass(limited, "verifying again", im.verifyKey); err != nil {
		if limited.Err() == nil {
			return nil, err
		}
		im.report.cutShort = fmt.Sprintf(", and %s elements in all, until --verify-for ran out", humanize.Comma(im.elements.Load()))
	}
	_, err = f.reach(ctx, im.source, before)
	im.warnOfSource()
	return im.report, err
}

// reach waits until Tallow has all that the source has now.
func (f *follower) reach(ctx context.Context, source *source, earlier []serverInfo) ([]serverInfo, error) {
	masters, err := source.inspectAll(ctx, earlier)
	if err != nil {
		return nil, err
	}
	for _, master := range masters {
		at := slices.IndexFunc(f.shards, func(s *shard) bool { return s.slots == master[slotsField] })
		if at < 0 {
			return nil, errResharding
		}
		for s := f.shards[at]; ; pause(ctx, pollInterval/10) {
			if *s.history.Load() != master["master_replid"] {
				return nil, errors.New("the link to " + s.name + " leads to a server that has been replaced")
			}
			if ctx.Err() != nil || s.applied.Load() >= master.offset() && !s.hasDoubts.Load() {
				break
			}
		}
	}
	return masters, ctx.Err()
}
