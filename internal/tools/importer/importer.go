// Package importer copies the keys of a running Redis or Valkey into Tallow, and
// then compares the two by content.
//
// It is an ordinary client of both. Each key arrives whole or not at all, and one
// that is already equal is left alone, so an import can be run again at any point.
// A key that a client of Tallow writes meanwhile is left alone too.
//
// That is [Run]. [Follow] acts as a replica of a source that is being written to,
// and [Export] and [ExportLines] go the other way.
package importer

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
)

const (
	// groupsAtOnce is how many groups of scanKeys keys are worked on at a time.
	groupsAtOnce = 8
	// largeBytes bounds the pages of the keys that are walked piece by piece at a time.
	largeBytes       = 16 * pageBytes
	progressInterval = 2 * time.Second
	// maxComparisons is how often a comparison is made if the source saves during each.
	maxComparisons = 3
)

// Options describe an import.
type Options struct {
	From Address
	// Authority, if set, signed the source's certificate, and turns TLS on.
	Authority *x509.CertPool
	Target    *client.Client
	// Replace allows keys that Tallow holds with another value to be overwritten.
	Replace bool
	// VerifyOnly compares, and writes nothing.
	VerifyOnly bool
	Progress   func(line string)
}

type importer struct {
	source   *source
	target   *client.Client
	replace  bool
	progress func(line string)
	report   *Report
	large    *semaphore.Weighted
	// askVersion is the target's versionCommand.
	askVersion string
	// expected is about how many keys there are. keys and elements count those of this pass.
	expected       int64
	keys, elements atomic.Int64
	// compared counts the elements that audits have looked at.
	compared atomic.Int64
}

// start reaches both sides, and takes stock of the source, which the caller must close.
func start(ctx context.Context, options Options) (*importer, error) {
	if _, err := options.Target.DBSize(ctx); err != nil {
		return nil, fmt.Errorf("the Tallow cluster: %w", err)
	}
	source, err := openSource(ctx, options.From, options.Authority, options.Target.Now)
	if err != nil {
		return nil, err
	}
	im := &importer{
		source: source, target: options.Target, replace: options.Replace, progress: options.Progress,
		report: new(Report), large: semaphore.NewWeighted(largeBytes), askVersion: versionCommandOf(ctx, options.Target),
	}
	if source.first, err = source.inspectAll(ctx, nil); err == nil {
		im.expected, err = source.survey(ctx, im.report)
	}
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return im, nil
}

// Run imports and verifies. An error means that it could not finish; the report says whether the two agree.
func Run(ctx context.Context, options Options) (*Report, error) {
	im, err := start(ctx, options)
	if err != nil {
		return nil, err
	}
	defer im.source.Close()
	if !options.VerifyOnly {
		if err := im.checkGuards(ctx); err != nil {
			return nil, err
		}
		if err := im.pass(ctx, "copying", im.copyKey); err != nil {
			return nil, err
		}
	}
	for range maxComparisons {
		if err := im.verify(ctx); err != nil {
			return nil, err
		}
		if im.report.activity != hidden {
			break
		}
		im.progress("the source has saved, which hides whether it was written to during the comparison")
	}
	im.warnOfSource(ctx)
	return im.report, nil
}

func (im *importer) warnOfSource(ctx context.Context) {
	im.source.warnOfLeftovers(ctx, im.report)
	if im.source.hasMetFeed.Load() {
		im.report.warn(feedsStayBehind)
	}
	if im.source.primaryUnasked {
		im.report.warn("the source is a replica whose primary could not be asked, so writes that are still on their way to it are missing")
	}
	if im.source.deadlines.skewed.Load() {
		im.report.warn(clocksDiffer)
	}
}

// verify compares every key of both sides, and notes whether the source held still meanwhile.
func (im *importer) verify(ctx context.Context) error {
	im.report.comparison = comparison{}
	before, err := im.source.inspectAll(ctx, nil)
	if err != nil {
		return err
	}
	// What the source was like before the copy says nothing. From here on, any change counts as a write.
	if im.expected, err = im.source.survey(ctx, im.report); err != nil {
		return err
	}
	versions := newCensus()
	if err := im.pass(ctx, "verifying", func(ctx context.Context, key *sourceKey) error {
		err := im.verifyKey(ctx, key)
		if im.source.isTallow && !errors.Is(key.err, errVanished) {
			versions.note(key.name, key.version, sooner(key.expiresAt, key.emptyAt))
		}
		return err
	}); err != nil {
		return err
	}
	if err := im.findExtraKeys(ctx); err != nil {
		return err
	}
	if im.report.activity, err = im.source.activitySince(ctx, before); err != nil || !im.source.isTallow {
		return err
	}
	err = im.source.recount(ctx, versions)
	im.report.activity = max(im.report.activity, versions.activity(&im.source.deadlines))
	return err
}

// pass does work on every key of the source.
func (im *importer) pass(ctx context.Context, name string, work func(context.Context, *sourceKey) error) error {
	defer im.showProgress(name)()
	return im.source.eachGroup(ctx, func(ctx context.Context, names []string) error { return im.workOnGroup(ctx, names, work) })
}

// workOnGroup gives each key a goroutine, which lets the client batch their commands.
func (im *importer) workOnGroup(ctx context.Context, names []string, work func(context.Context, *sourceKey) error) error {
	keys, err := im.source.open(ctx, names)
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for _, key := range keys {
		workers.Go(func() error {
			defer im.keys.Add(1)
			if err := im.workOnKey(ctx, key, work); err != nil {
				return fmt.Errorf("key %.80q: %w", key.name, err)
			}
			return nil
		})
	}
	return workers.Wait()
}

// workOnKey has a key that takes more than a small page wait for its share of memory.
func (im *importer) workOnKey(ctx context.Context, key *sourceKey, work func(context.Context, *sourceKey) error) error {
	if !key.readable() || !key.isLarge() && key.finished() {
		return work(ctx, key)
	}
	share := shareOf(key)
	if err := im.large.Acquire(ctx, share); err != nil {
		return err
	}
	defer im.large.Release(share)
	defer func() { key.page = nil }() // the key lives until its whole group is done
	if key.isLarge() {
		key.rewind(ctx)
	}
	return work(ctx, key)
}

// shareOf has large sorted sets go one at a time. A node holds each whole, so several might evict each other at every piece.
func shareOf(key *sourceKey) int64 {
	const largeBoard = 100_000
	if key.kind.Traits().ElementMemory > 0 && key.length >= largeBoard {
		return largeBytes
	}
	return int64(min(max(key.elementBytes(), pageBytes), largeBytes))
}

func (im *importer) showProgress(pass string) (stop func()) {
	im.keys.Store(0)
	im.elements.Store(0)
	ticker, stopped := time.NewTicker(progressInterval), make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
				im.progress(fmt.Sprintf("%s: %s of about %s keys, %s elements", pass,
					humanize.Comma(im.keys.Load()), humanize.Comma(im.expected), humanize.Comma(im.elements.Load())))
			}
		}
	}()
	return func() {
		ticker.Stop()
		stopped <- struct{}{}
	}
}

// copyKey leaves it to verifyKey to report what could not be copied.
func (im *importer) copyKey(ctx context.Context, key *sourceKey) error {
	err := key.err
	if key.readable() {
		err = im.copyIfNeeded(ctx, key)
	}
	switch {
	case errors.Is(err, client.ErrConflict):
		im.report.Kept.add(key.name)
	case !errors.Is(err, errVanished) && !errors.Is(err, errTooLarge):
		return err
	}
	return nil
}

func (im *importer) copyIfNeeded(ctx context.Context, key *sourceKey) error {
	held, err := im.readHeader(ctx, key)
	if err != nil {
		return err
	}
	onePage, isNew := key.finished(), held.version == 0
	switch equal, err := im.isEqual(ctx, key, held); {
	case err != nil:
		return err
	case equal:
		im.report.Unchanged.add(key.name)
		return nil
	case !isNew && (!im.replace || held.frozen):
		im.report.Kept.add(key.name)
		return nil
	case (!isNew || key.fieldsMayExpire()) && !onePage: // the comparison has read on
		key.rewind(ctx)
	}
	if key.err != nil {
		return key.err
	}
	if err := im.write(ctx, key, held.version); err != nil {
		return err
	}
	im.report.Copied.add(key.name)
	if isNew && !im.replace {
		im.report.created.Add(1)
	}
	return nil
}

func (im *importer) verifyKey(ctx context.Context, key *sourceKey) error {
	if key.kind == nil {
		im.report.skip("type "+key.typeName+", which Tallow lacks", key.name)
		return nil
	}
	equal, err := im.readAndCompare(ctx, key)
	switch { // a later page may show why it was not copied
	case err != nil || equal:
	case key.kind == streamKind:
		err = im.checkStream(ctx, key)
	default:
		err = key.readRest(ctx)
	}
	switch {
	case errors.Is(err, errTooLarge):
		im.report.skip("a name over 64 KiB, a member or field over 256 KiB, a group or consumer over 4 KiB, or a value over 32 MiB", key.name)
		return nil
	case err != nil && !errors.Is(err, errVanished):
		return err
	case err == nil && equal:
		im.report.Verified.add(key.name)
		return nil
	case err != nil && key.fieldsMayExpire(): // it exists for a moment after its last field has expired
		return nil
	case err != nil && key.kind.Type == values.TypeHash && key.length == 0: // Valkey 9.1 can keep a hash without fields
		return nil
	}
	// A key may expire between the two reads. If Tallow still has it, findExtraKeys says so.
	exists, err := im.source.has(ctx, key.name)
	if err == nil && exists[0] {
		im.report.Differing.add(key.name)
	}
	return err
}

func (im *importer) readAndCompare(ctx context.Context, key *sourceKey) (equal bool, err error) {
	if key.err != nil {
		return false, key.err
	}
	held, err := im.readHeader(ctx, key)
	if err != nil {
		return false, err
	}
	return im.isEqual(ctx, key, held)
}
