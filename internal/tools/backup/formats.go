package backup

import (
	"context"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// newestFormats are the highest that this release reads.
var newestFormats = clustermap.NewestLevel.Formats()

// formats returns those that cover all that the cluster has sent so far. During an upgrade, its level may have risen since the last map.
func (c *cluster) formats(ctx context.Context) clustermap.Formats {
	if c.Map().Level < clustermap.NewestLevel {
		asking, cancel := context.WithTimeout(ctx, cutInterval)
		defer cancel()
		_ = c.refresh(asking, time.Now()) // controllers that don't answer raise no level either
	}
	return c.Map().Level.Formats()
}

// raiseFormat comes before each segment, so that no older release opens an archive with anything that it would misread.
func (a *archiver) raiseFormat(ctx context.Context) error {
	wanted := a.cluster.formats(ctx).Archive
	if wanted <= max(a.Format, a.raisedFormat) {
		return nil
	}
	a.labelMutex.Lock()
	defer a.labelMutex.Unlock()
	current, err := a.openArchive(ctx)
	if err == nil {
		current.Format = max(current.Format, wanted)
		err = current.moveStart(ctx, current.First)
	}
	if err != nil {
		return fmt.Errorf("cannot raise the archive's format: %w", err)
	}
	a.raisedFormat = wanted
	return nil
}
