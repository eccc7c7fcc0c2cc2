package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxReads is how often the read of one key may break off, as it does in a failover.
const maxReads = 5

// A sink is where an export goes.
type sink interface {
	// write takes a key, whose elements it gets by calling read.
	write(ctx context.Context, key *exportedKey, read func(visitor) error) error
	// drop undoes the last write, which has failed.
	drop(ctx context.Context, name string) error
}

// A visitor takes one element, in the form that package rdb gives it.
type visitor func(element []string) error

// export passes every key of Tallow to a sink. Each is as of one instant, apart from a stream's groups.
func (im *importer) export(ctx context.Context, to sink, leavesOut func(name string) bool) (err error) {
	if im.expected, err = im.target.DBSize(ctx); err != nil {
		return err
	}
	defer im.showProgress("exporting")()
	var turn sync.Mutex // at the sink
	return im.eachPageOfKeys(ctx, leavesOut, func(ctx context.Context, names []string) error {
		reads := make([]keyRead, len(names))
		var lookouts errgroup.Group
		for i, name := range names {
			reads[i] = keyRead{importer: im, name: name}
			lookouts.Go(func() error { return reads[i].explain(reads[i].lookAhead(ctx)) })
		}
		if err := lookouts.Wait(); err != nil {
			return err
		}
		turn.Lock()
		defer turn.Unlock()
		for i := range reads {
			if err := reads[i].passTo(ctx, to); err != nil {
				return reads[i].explain(err)
			}
		}
		return nil
	})
}

// eachPageOfKeys works on several pages of Tallow's keys at a time.
func (im *importer) eachPageOfKeys(ctx context.Context, leavesOut func(name string) bool, work func(context.Context, []string) error) error {
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(groupsAtOnce)
	for names, err := range im.target.ScanAll(ctx, "COUNT", strconv.Itoa(scanKeys)) {
		if err != nil {
			return cmp.Or(pages.Wait(), err)
		}
		pages.Go(func() error { return work(ctx, slices.DeleteFunc(names, leavesOut)) })
	}
	return pages.Wait()
}

func (r *keyRead) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("key %.80q: %w", r.name, err)
}

// passTo starts each read afresh, so that nothing of an earlier one is left.
func (r *keyRead) passTo(ctx context.Context, to sink) (err error) {
	for range maxReads {
		if err = r.passOnce(ctx, to); !errors.Is(err, errBrokenRead) {
			break
		}
	}
	return err
}

func (r *keyRead) passOnce(ctx context.Context, to sink) error {
	defer r.reply.close()
	key, err := r.open(ctx)
	if key == nil {
		return err
	}
	err = to.write(ctx, key, func(visit visitor) error {
		return r.readElements(ctx, key, func(element []string) error { r.elements.Add(1); return visit(element) })
	})
	if err != nil {
		return cmp.Or(to.drop(ctx, key.name), err)
	}
	r.keys.Add(1)
	return nil
}
