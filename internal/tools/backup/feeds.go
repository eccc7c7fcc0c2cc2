package backup

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/admin"
)

// makeFeeds gives a rebuilt cluster the feeds whose streams it is about to get, or their readers would wait for ever.
// They must be there first, to hear of the timers that have fallen due. A cluster's own backup brings back none that it has deleted.
func (r *restorer) makeFeeds(ctx context.Context, backedUp *clustermap.Events) error {
	for _, f := range backedUp.Feeds {
		m := r.Map()
		if m.Events.FeedNamed(f.Name) != nil {
			continue
		}
		if m.Cluster == r.manifest.Cluster || m.Restore.UnderWay() || m.Level < clustermap.Level6 {
			r.Progress(fmt.Sprintf("WARNING this cluster has no feed %q, so nothing will be added to the streams that the backup has of it", f.Name))
			continue
		}
		f.ID, f.Since = 0, 0
		err := r.askControllers(ctx, func(ctx context.Context) (*admin.Cluster, error) {
			if err := r.controllers.CreateFeed(ctx, f, r.Progress); err != nil {
				return nil, err
			}
			return r.controllers.Fetch(ctx)
		})
		if err != nil {
			return fmt.Errorf("make the backup's feed %q: %w", f.Name, err)
		}
		r.Progress(fmt.Sprintf("made the backup's feed %q", f.Name))
	}
	return nil
}

// newestEvents returns the last that any partition had taken up.
func newestEvents(all []clustermap.PackedEvents) *clustermap.Events {
	newest := new(clustermap.Events)
	for _, packed := range all {
		if events, err := packed.Unpack(); err == nil && events.Revision > newest.Revision { // they were checked as they were read
			newest = events
		}
	}
	return newest
}
