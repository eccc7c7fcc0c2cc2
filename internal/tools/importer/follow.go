package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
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
	// OtherPSYNCNames are tried in order at a server that does not know PSYNC. Each server may have its own.
	OtherPSYNCNames []string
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
	tasks.Go(func() error { f.source.watchRelatives(running); return nil })
	var report *Report
	tasks.Go(func() (err error) {
		if report, err = f.cutOver(running); err == nil {
			stop()
		}
		return err
	})
	if err := cmp.Or(tasks.Wait(), f.release(ctx)); err != nil {
		return nil, fmt.Errorf("%w\n%sTallow keeps what it has got, which is not verified; to start again, run FLUSHALL in Tallow", err, f.describeDoubts())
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
		return fmt.Errorf("--follow needs an empty Tallow, and this one has keys (%d); if they are of an earlier import, run FLUSHALL there, and delete any feeds", count)
	case !f.source.deadlines.exact:
		return errors.New("--follow needs Valkey, or Redis 7 or later, with PEXPIRETIME")
	}
	if err := f.report.Verdict(f.options.Allow); err != nil {
		return err
	}
	if !f.source.isCluster {
		f.meetRelatives(ctx)
	}
	for i, master := range f.source.masters {
		s := &shard{importer: f.importer, name: master.Options().Addr, slots: f.source.first[i][slotsField], owns: new(slotSet)}
		s.psyncNames = append([]string{"PSYNC"}, f.options.OtherPSYNCNames...)
		s.batch = batchFor(f.target, s.noteEmptied)
		s.keyNotes, s.lag.heard = newKeyNotes(s.batch, f.target.Now), time.Now()
		s.applied.Store(loading)
		if err := cmp.Or(s.readClock(ctx, master), s.owns.add(s.slots)); err != nil {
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

// describeDoubts returns a line about the keys that an import which has ended had yet to fetch, if there are any.
func (f *follower) describeDoubts() string {
	const mostNames = 10
	var names []string
	for _, s := range f.shards {
		names = slices.AppendSeq(slices.AppendSeq(names, maps.Keys(s.doubted)), maps.Keys(s.gone))
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf("keys that lack their last changes (%d): %.80q\n", len(names), names[:min(len(names), mostNames)])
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
		lead := s.clockLead()
		if lead != 0 {
			f.report.warn(clocksDiffer)
		}
		releases.Go(func() error { return cmp.Or(s.holds.release(ctx, lead), s.holds.releaseFields(ctx, f.importer, lead)) })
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
	complaints := rate.Sometimes{Interval: progressInterval}
	for failingSince := time.Now(); ; {
		report, err := f.tryCutOver(ctx)
		switch {
		case err == nil || ctx.Err() != nil:
			return report, ctx.Err()
		case errors.Is(err, errStillWritten), errors.Is(err, errUnaudited):
			failingSince = time.Now()
		case time.Since(failingSince) > linkPatience:
			return nil, fmt.Errorf("the last comparison has failed for %s: %w", linkPatience, err)
		}
		complaints.Do(func() { f.progress(fmt.Sprint("not finished yet: ", err)) })
	}
}

// A cutover waits for as long as these last.
var (
	errStillWritten = errors.New("the source is still being written to; stop its writers, or send a second signal to abandon the import")
	errUnaudited    = errors.New("not every key has been copied and compared, or a link is down; a second signal abandons the import")
)

func (f *follower) tryCutOver(ctx context.Context) (*Report, error) {
	writes := f.writes()
	pause(ctx, quietTime)
	if err := f.checkSettled(writes); err != nil {
		return nil, err
	}
	report, err := f.compare(ctx)
	if err == nil {
		err = f.shards[0].checkSoleMaster(ctx, report)
	}
	if err := cmp.Or(f.checkSettled(writes), err); err != nil {
		return nil, err
	}
	report.following, report.followed = true, writes
	return report, nil
}

// checkSettled takes an earlier count of the writes.
func (f *follower) checkSettled(writes int64) error {
	switch {
	case f.writes() != writes:
		return errStillWritten
	case slices.ContainsFunc(f.shards, func(s *shard) bool { return s.down.Load() || !s.audited.Load() }):
		return errUnaudited
	}
	return nil
}

// compare looks at the source afresh, since its masters may have changed, and the one that was named may be dead. Its expiries go on meanwhile.
func (f *follower) compare(ctx context.Context) (*Report, error) {
	master, err := f.shards[0].server(ctx)
	if err != nil {
		return nil, err
	}
	options := f.options.Options
	options.From.HostPort = master.Options().Addr
	im, err := start(ctx, options)
	if err != nil {
		return nil, err
	}
	defer im.source.Close()
	im.source.deadlines.following = true
	for _, s := range f.shards {
		im.source.deadlines.lead = max(im.source.deadlines.lead, s.clockLead())
	}
	before, err := f.reach(ctx, im.source, nil)
	if err != nil {
		return nil, err
	}
	var hollow int64
	for _, s := range f.shards {
		hollow += s.hollowKeys.Load()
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
	if im.report.miscounted = count < least-hollow || count > most; im.report.miscounted {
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
	im.warnOfSource(ctx)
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
