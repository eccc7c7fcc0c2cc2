package importer

import (
	"context"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
)

// findExtraKeys lists the keys that only Tallow has.
func (im *importer) findExtraKeys(ctx context.Context) error {
	im.progress("looking for keys that only Tallow has")
	for names, err := range im.target.ScanAll(ctx, "COUNT", "1000") {
		if err != nil {
			return err
		}
		atSource, err := im.source.has(ctx, names...)
		if err != nil {
			return err
		}
		var checks errgroup.Group
		for i, name := range names {
			if !atSource[i] && !isTallowsOwn(name) {
				checks.Go(func() error { return im.noteExtra(ctx, name) })
			}
		}
		if err := checks.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// noteExtra passes over a key that is expiring, since the source may have been a moment sooner.
func (im *importer) noteExtra(ctx context.Context, name string) error {
	reply, err := im.do(ctx, client.Command{"PTTL", name})
	if err != nil {
		return err
	}
	const lasting = -1
	left, err := reply.Int()
	if left == lasting || left > expirySlack.Milliseconds() {
		im.report.Extra.add(name)
	}
	return err
}
