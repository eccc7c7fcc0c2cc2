package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// GiveUpEmpty closes a cluster to its clients as a restore does, makes sure that it has no keys, and calls claim,
// which must end that attempt. If either fails, it opens the cluster again.
func GiveUpEmpty(ctx context.Context, options Options, claim func(attempt uint64) error) error {
	c, err := options.openCluster(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	checkEmpty := func() error {
		keys, err := c.countKeys(ctx)
		if err == nil && keys > 0 {
			return fmt.Errorf("the cluster holds %s, and only one without keys can become a standby; use a new one, or FLUSHALL this one", english.Plural(int(keys), "key", ""))
		}
		return err
	}
	m := c.Map()
	if m.Restore.Filling {
		return errors.New("the cluster has an unfinished restore; finish it, or run `tallow restore --abandon`")
	}
	if err := checkEmpty(); err != nil { // a cluster in use must not be closed even for a moment
		return err
	}
	closed, err := c.stepRestore(ctx, m.Restore, clustermap.Restore{Attempt: new(Manifest).newAttempt(), Generation: m.Generation()}, nil)
	if err != nil {
		return fmt.Errorf("close the cluster to clients: %w; `tallow status` shows whether it is closed", err)
	}
	if err = checkEmpty(); err == nil {
		err = claim(closed.Attempt)
	}
	if err != nil {
		return cmp.Or(c.open(context.WithoutCancel(ctx), closed), err)
	}
	return nil
}
