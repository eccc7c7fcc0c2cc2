package node

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// This file takes changes from the outboxes of a node's primaries to the feeds' streams. Package feed has the rules.

const (
	pumpInterval = 25 * time.Millisecond
	// roundBytes is about the most that is on its way at once. Other partitions share the streams' logs and links.
	roundBytes = 512 << 10
	// An outbox is trimmed after trimInterval, or sooner if one of trimParts of its limit has been delivered.
	trimInterval, trimParts = 2 * time.Second, 16
	choreInterval           = 200 * time.Millisecond
	// worryingFeedLag is longer than a failover.
	worryingFeedLag = 10 * time.Second
)

// A pump works in rounds. Each reads a part of some outboxes, and ends when every stream has its share.
type pump struct {
	*Node
	courier *librarian
	// These belong to the core.
	cursors map[clustermap.PartitionID]*outboxCursor
	turn    int
}

// pumpState is what others may know of the pump.
type pumpState struct {
	sync.Mutex
	// oldest is the time of the oldest change in this round, or 0 if the pump has caught up.
	oldest  int64
	failure error
}

// An outboxCursor says how far every stream has an outbox, as far as this primary knows.
type outboxCursor struct {
	epoch              clustermap.Epoch
	delivered, trimmed uint64
	trimmedAt          time.Time
}

// A load is one outbox's part in a round.
type load struct {
	values.OutboxView
	partition clustermap.PartitionID
	events    *clustermap.Events
	cursor    *outboxCursor
	end       uint64
}

type shardOfFeed struct {
	feed  uint64
	shard int
}

// A delivery is one stream's part in a round.
type delivery struct {
	shardOfFeed
	key   string
	batch feed.Batch
}

func (n *Node) pumpFeeds(ctx context.Context) {
	p := &pump{Node: n, courier: newCourier(n, clustermap.MostShards), cursors: map[clustermap.PartitionID]*outboxCursor{}}
	n.every(ctx, pumpInterval, func() {
		for more := len(n.Map().Events.Feeds) > 0; more && ctx.Err() == nil; {
			more = p.round(ctx)
		}
		p.note(func(s *pumpState) { s.oldest = 0 })
	})
}

func (p *pump) note(change func(*pumpState)) {
	p.pumped.Lock()
	defer p.pumped.Unlock()
	change(&p.pumped)
}

// round reports whether it has left something for the next.
func (p *pump) round(ctx context.Context) (more bool) {
	var loads []*load
	p.OnCore(func() { loads, more = p.collect() })
	deliveries, oldest := sortChanges(loads)
	p.note(func(s *pumpState) { s.oldest = oldest })
	byPrimary, m := map[clustermap.Member][]*delivery{}, p.Map()
	for _, d := range deliveries {
		primary := m.Partitions[clustermap.SlotOf(d.key).Partition(len(m.Partitions))].Leader
		byPrimary[primary] = append(byPrimary[primary], d)
	}
	var sending sync.WaitGroup
	for _, some := range byPrimary {
		sending.Go(func() {
			for _, d := range some {
				p.deliver(ctx, d)
			}
		})
	}
	if sending.Wait(); ctx.Err() != nil {
		return false
	}
	for _, l := range loads { // the core uses these only while the pump waits for it
		l.cursor.delivered = l.end
	}
	return more
}

// collect runs on the core. Partitions take turns to come first, so a hot one keeps out no other.
func (p *pump) collect() (loads []*load, more bool) {
	var waiting []*values.Partition
	for partition := range p.served() {
		if state := partition.Feeds(); state.Head != state.Tail {
			waiting = append(waiting, partition)
		}
	}
	p.turn++
	for i, left := 0, roundBytes; i < len(waiting); i++ {
		partition := waiting[(p.turn+i)%len(waiting)]
		c := p.cursorOf(partition)
		p.trim(partition, c)
		pending := int(partition.Feeds().Tail - c.delivered)
		if more = more || pending > max(left, 0); pending > 0 && left > 0 {
			loads = append(loads, &load{OutboxView: partition.ViewOutbox(c.delivered, left), partition: partition.ID(), events: partition.Events(), cursor: c})
			left -= pending
		}
	}
	return loads, more
}

// cursorOf starts each epoch at the head (F1).
func (p *pump) cursorOf(partition *values.Partition) *outboxCursor {
	c := p.cursors[partition.ID()]
	if c == nil || c.epoch != partition.Applied().Epoch {
		c = &outboxCursor{epoch: partition.Applied().Epoch}
		p.cursors[partition.ID()] = c
	}
	c.delivered = max(c.delivered, partition.Feeds().Head)
	return c
}

func (p *pump) trim(partition *values.Partition, c *outboxCursor) {
	spare := int64(c.delivered - max(c.trimmed, partition.Feeds().Head))
	if spare > 0 && (spare >= feed.OutboxLimit(partition.Events())/trimParts || time.Since(c.trimmedAt) >= trimInterval) {
		c.trimmed, c.trimmedAt = c.delivered, time.Now()
		p.host.Propose(partition.ID(), call.DeliveryPayload(c.delivered))
	}
}

// sortChanges reads the loads, and deals their changes out to the streams. It drops those of a feed that has been deleted.
func sortChanges(loads []*load) (deliveries map[shardOfFeed]*delivery, oldest int64) {
	deliveries = map[shardOfFeed]*delivery{}
	add := func(f *clustermap.Feed, shard int, source feed.Source, change feed.Change) {
		to := shardOfFeed{f.ID, shard}
		d := deliveries[to]
		if d == nil {
			d = &delivery{shardOfFeed: to, key: feed.StreamKey(f.Name, shard)}
			deliveries[to] = d
		}
		d.batch.Add(source, change)
	}
	for _, l := range loads {
		l.end = l.From
		for change := range feed.Changes(l.From, l.Read()) {
			if l.end = change.End; oldest == 0 || 0 < change.Time && change.Time < oldest {
				oldest = change.Time
			}
			source := feed.Source{Partition: l.partition, Era: l.State.EraAt(change.End)}
			op, key := feed.Peek(change.Record)
			for ids := wire.NewReader(change.Feeds); ids.Len() > 0; {
				switch f := l.events.Feed(ids.Uint()); {
				case f == nil:
				case op == feed.Gap:
					for shard := range f.Shards {
						add(f, shard, source, change)
					}
				default:
					add(f, feed.ShardOf(f, key), source, change)
				}
			}
		}
	}
	return deliveries, oldest
}

func putPayload(key string, feedID uint64, batch []byte) []byte {
	return command.FeedPut.OwnPayload([]byte(key), binary.AppendUvarint(nil, feedID), batch)
}

// deliver tries until the stream has the batch, its feed has been deleted, or ctx ends.
func (p *pump) deliver(ctx context.Context, d *delivery) {
	frame := append([]byte{scriptsCommand}, putPayload(d.key, d.feed, d.batch.Bytes)...)
	for m := p.Map(); ctx.Err() == nil && (m.Events.Feed(d.feed) != nil || m.Events.Revision < d.feed); m = p.Map() {
		reply, err := p.courier.askPrimary(ctx, clustermap.SlotOf(d.key).Partition(len(m.Partitions)), frame)
		if message := resp.ErrorMessage(reply); err == nil && message == "" {
			return
		} else if err == nil {
			err = errors.New(message)
		}
		p.note(func(s *pumpState) { s.failure = err })
		time.Sleep(pumpInterval)
	}
}

// tendStreams makes the streams of new feeds, before they have any change, and deletes those of deleted feeds.
func (n *Node) tendStreams(ctx context.Context) {
	n.every(ctx, choreInterval, func() {
		if n.Map().Events.Revision == 0 {
			return
		}
		var chores []*call.Request
		n.OnCore(func() {
			for id, payloads := range n.streamChores() {
				for _, payload := range payloads {
					chores = append(chores, &call.Request{Partition: id, Write: true, Payload: payload})
				}
			}
		})
		if len(chores) > 0 {
			n.runOwn(chores, func() {}) // one that fails is found again
		}
	})
}

// streamChores returns the payloads that each partition needs for that. It runs on the core.
func (n *Node) streamChores() map[clustermap.PartitionID][][]byte {
	chores, m := map[clustermap.PartitionID][][]byte{}, n.Map()
	var open []string
	for p, inbox := range n.openInboxes {
		if events := p.Events(); events == nil || events.Feed(inbox.Feed) == nil {
			chores[p.ID()] = append(chores[p.ID()], command.FeedDrop.OwnPayload([]byte(inbox.Key)))
		}
		open = append(open, inbox.Key)
	}
	for _, f := range m.Events.Feeds {
		for shard := range f.Shards {
			key := feed.StreamKey(f.Name, shard)
			if id := clustermap.SlotOf(key).Partition(len(m.Partitions)); n.serves(id) && m.Standby.Role.ServesClients() && !slices.Contains(open, key) {
				chores[id] = append(chores[id], putPayload(key, f.ID, nil))
			}
		}
	}
	return chores
}

// openInboxes yields those of the streams that are served here. It runs on the core.
func (n *Node) openInboxes(yield func(*values.Partition, feed.Inbox) bool) {
	for p := range n.served() {
		for _, inbox := range feed.UnpackInboxes(p.Feeds().Inboxes) {
			if inbox.Feed != 0 && !yield(p, inbox) {
				return
			}
		}
	}
}

func (n *Node) feedStreams() map[string]survey.Stream {
	streams := map[string]survey.Stream{}
	for _, inbox := range n.openInboxes {
		streams[inbox.Key] = survey.Stream{Records: inbox.Count, Gaps: inbox.Gaps}
	}
	return streams
}

func (n *Node) feedLag() time.Duration {
	n.pumped.Lock()
	defer n.pumped.Unlock()
	if n.pumped.oldest == 0 {
		return 0
	}
	return time.Duration(max(n.Time()-n.pumped.oldest, 0)) * time.Millisecond
}

func (n *Node) feedFigures() []figure {
	var total survey.Stream
	var outboxBytes uint64
	for _, s := range n.feedStreams() {
		total.Records, total.Gaps = total.Records+s.Records, total.Gaps+s.Gaps
	}
	for p := range n.served() {
		outboxBytes += p.Feeds().Tail - p.Feeds().Head
	}
	return []figure{
		{"feed_records_total", int64(total.Records), "Records that the feeds' streams led here have ever been given."},
		{"feed_gaps_total", int64(total.Gaps), "Gaps among those, apart from trimming."},
		{"feed_outbox_bytes", int64(outboxBytes), "Changes that the partitions led here keep for the feeds."},
	}
}

func (n *Node) findFeedLag(found *control.Findings) {
	if lag := n.feedLag(); lag >= worryingFeedLag {
		n.pumped.Lock()
		defer n.pumped.Unlock()
		found.Notice("its changes reach the feeds %v late; the last failure to deliver them was: %v", lag.Round(time.Second), n.pumped.failure)
	}
}

func succeeded(request *call.Request) bool {
	return request.Outcome == call.Done && !resp.IsError(request.Reply.Body)
}
