package backup

import (
	"context"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/tools/admin"
)

// feedState is what one file has of the feeds.
type feedState struct {
	isRead, hasOutbox bool
	events            clustermap.PackedEvents
	inboxes           feed.Inboxes
}

// prepareFeeds takes what the files that this run fills from have shown. It reads those with the feeds' streams too, if it needs their marks (F9).
func (r *restorer) prepareFeeds(ctx context.Context, source *source, found []feedState) error {
	r.feeds = found
	events := newestEvents(found)
	var unread []int
	for _, f := range events.Feeds {
		for shard := range f.Shards {
			if file := int(clustermap.SlotOf(feed.StreamKey(f.Name, shard)).Partition(len(found))); !found[file].isRead && !slices.Contains(unread, file) {
				unread = append(unread, file)
			}
		}
	}
	if len(unread) > 0 && slices.ContainsFunc(found, func(s feedState) bool { return s.hasOutbox }) {
		aside := r.Options
		clearUp, err := aside.provide(ctx, source, unread, transfer.Export)
		if err != nil {
			return err
		}
		defer clearUp()
		more, err := aside.checkFiles(ctx, r.manifest, unread)
		if err != nil {
			return err
		}
		for _, file := range unread {
			found[file] = more.feeds[file]
		}
	}
	return r.makeFeeds(ctx, events)
}

// Outbox deals out the expiries that had yet to reach their streams. The restore's gap stands for all other changes.
func (d *dealer) Outbox(piece []byte) error {
	events, _ := d.source.Settings.Events.Unpack() // they were checked as they were read
	start := d.outboxAt
	d.outboxAt += uint64(len(piece))
	for change := range feed.Changes(start, piece) {
		if !feed.IsExpiry(change.Record) {
			continue
		}
		_, key := feed.Peek(change.Record)
		t := d.targetOf(clustermap.SlotOf(key))
		for ids := wire.NewReader(change.Feeds); t != nil && ids.Len() > 0; {
			if f := events.Feed(ids.Uint()); f != nil && !d.wasDelivered(f, key, change.End) {
				t.batch.Expiry([]byte(f.Name), change.Record)
			}
		}
		if t != nil && isFull(&t.batch) {
			if err := d.endBatch(t, false); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *dealer) wasDelivered(f *clustermap.Feed, key []byte, end uint64) bool {
	stream := feed.StreamKey(f.Name, feed.ShardOf(f, key))
	inbox := d.feeds[clustermap.SlotOf(stream).Partition(len(d.feeds))].inboxes.Find(stream)
	return inbox != nil && inbox.Feed == f.ID && inbox.Has(feed.Source{Partition: d.file, Era: d.source.Feeds.EraAt(end)}, end)
}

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
func newestEvents(all []feedState) *clustermap.Events {
	newest := new(clustermap.Events)
	for _, file := range all {
		if events, err := file.events.Unpack(); err == nil && events.Revision > newest.Revision { // they were checked as they were read
			newest = events
		}
	}
	return newest
}
