package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/sleep"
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
	// longestDelivery ends a round whose stream does not take its batch. The next starts again from what the node then leads.
	// That repeats the whole round, so a stream that is merely slow must never meet it.
	longestDelivery = time.Minute
	// worryingFeedLag is longer than a failover.
	worryingFeedLag = 10 * time.Second
)

// A pump works in rounds. Each reads a part of some outboxes, and counts only if every stream takes its share.
type pump struct {
	*Node
	courier *librarian
	turn    int
}

// pumpState is what others may know of the pump.
type pumpState struct {
	// cursors belongs to the core.
	cursors map[clustermap.PartitionID]*outboxCursor

	sync.Mutex
	// oldest is the time of the oldest change in this round, or 0 if the pump has caught up.
	oldest int64
	// stalls has the deliveries that are under way, or have ended the last round.
	stalls map[shardOfFeed]stall
}

// A stall is the wait for one stream, with its last failure.
type stall struct {
	since time.Time
	cause error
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
	key       string
	partition clustermap.PartitionID
	batch     feed.Batch
}

func (n *Node) pumpFeeds(ctx context.Context) {
	p := &pump{Node: n, courier: newCourier(n, clustermap.MostShards)}
	n.every(ctx, pumpInterval, func() {
		for more := true; more && len(n.Map().Events.Feeds) > 0 && !n.Map().Restore.UnderWay() && ctx.Err() == nil; {
			more = p.round(ctx)
		}
		p.note(func(s *pumpState) { s.oldest, s.stalls = 0, nil })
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
	m := p.Map()
	p.OnCore(func() { loads, more = p.collect() })
	if len(loads) == 0 {
		return false
	}
	sorted := sortChanges(loads, len(m.Partitions))
	p.note(func(s *pumpState) { s.oldest = sorted.oldest })
	if !p.deliverAll(ctx, m, sorted.deliveries) {
		return true
	}
	p.note(func(s *pumpState) { s.stalls = nil })
	p.OnCore(func() {
		for _, l := range loads {
			l.cursor.delivered = max(l.cursor.delivered, l.end)
		}
	})
	return more || sorted.bytes >= roundBytes
}

// deliverAll gives each primary one batch at a time, and reports whether all have been taken.
func (p *pump) deliverAll(ctx context.Context, m *clustermap.Map, deliveries map[shardOfFeed]*delivery) bool {
	byPrimary := map[clustermap.Member][]*delivery{}
	for _, d := range deliveries {
		primary := m.Partitions[d.partition].Leader
		byPrimary[primary] = append(byPrimary[primary], d)
	}
	sending, ctx := errgroup.WithContext(ctx)
	for _, some := range byPrimary {
		sending.Go(func() error {
			for _, d := range some {
				if err := p.deliver(ctx, m.Standby.Term, d); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return sending.Wait() == nil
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
		c := p.pumped.cursorOf(partition)
		p.trimOutbox(partition, c, trimInterval)
		pending := int(partition.Feeds().Tail - c.delivered)
		if more = more || pending > max(left, 0); pending > 0 && left > 0 {
			loads = append(loads, &load{OutboxView: partition.ViewOutbox(c.delivered, left), partition: partition.ID(), events: partition.Events(), cursor: c})
			left -= pending
		}
	}
	return loads, more
}

// cursorOf starts each epoch at the head (F1).
func (s *pumpState) cursorOf(partition *values.Partition) *outboxCursor {
	if s.cursors == nil {
		s.cursors = map[clustermap.PartitionID]*outboxCursor{}
	}
	c := s.cursors[partition.ID()]
	if c == nil || c.epoch != partition.Applied().Epoch {
		c = &outboxCursor{epoch: partition.Applied().Epoch}
		s.cursors[partition.ID()] = c
	}
	c.delivered = max(c.delivered, partition.Feeds().Head)
	return c
}

func (n *Node) trimOutbox(partition *values.Partition, c *outboxCursor, interval time.Duration) {
	spare := int64(c.delivered - max(c.trimmed, partition.Feeds().Head))
	if spare > 0 && (spare >= feed.OutboxLimit(partition.Events())/trimParts || time.Since(c.trimmedAt) >= interval) {
		c.trimmed, c.trimmedAt = c.delivered, time.Now()
		n.host.Propose(partition.ID(), call.DeliveryPayload(c.delivered))
	}
}

// A sorting has a round's changes by their streams.
type sorting struct {
	partitions int
	deliveries map[shardOfFeed]*delivery
	// bytes counts a change once for each stream that gets it.
	bytes  int
	oldest int64
}

// sortChanges reads the loads, and ends each where the round is full.
func sortChanges(loads []*load, partitions int) *sorting {
	s := &sorting{partitions: partitions, deliveries: map[shardOfFeed]*delivery{}}
	for _, l := range loads {
		l.end = l.From
		for change := range feed.Changes(l.From, l.Read()) {
			if s.bytes >= roundBytes {
				break
			}
			l.end = change.End
			s.deal(change, feed.Source{Partition: l.partition, Era: l.State.EraAt(change.End)}, l.events)
		}
	}
	return s
}

// deal passes over a feed that has been deleted.
func (s *sorting) deal(change feed.Change, source feed.Source, events *clustermap.Events) {
	if s.oldest == 0 || 0 < change.Time && change.Time < s.oldest {
		s.oldest = change.Time
	}
	op, key := feed.Peek(change.Record)
	for ids := wire.NewReader(change.Feeds); ids.Len() > 0; {
		switch f := events.Feed(ids.Uint()); {
		case f == nil:
		case op == feed.Gap:
			for _, shard := range feed.ShardsHearing(f, source.Partition, s.partitions) {
				s.add(f, shard, source, change)
			}
		default:
			s.add(f, feed.ShardOf(f, key), source, change)
		}
	}
}

func (s *sorting) add(f *clustermap.Feed, shard int, source feed.Source, change feed.Change) {
	to := shardOfFeed{f.ID, shard}
	d := s.deliveries[to]
	if d == nil {
		key := feed.StreamKey(f.Name, shard)
		d = &delivery{shardOfFeed: to, key: key, partition: clustermap.SlotOf(key).Partition(s.partitions)}
		s.deliveries[to] = d
	}
	before := len(d.batch.Bytes)
	d.batch.Add(source, change)
	s.bytes += len(d.batch.Bytes) - before
}

func putPayload(key string, feedID uint64, batch []byte) []byte {
	return command.FeedPut.OwnPayload([]byte(key), binary.AppendUvarint(nil, feedID), batch)
}

var errNoAnswer = errors.New("it has yet to answer")

var errBatchOutdated = errors.New("the cluster's role has changed, or it is being restored")

// deliver tries until the stream has the batch, or its feed has been deleted. A batch belongs to the term in which it was read,
// since the cluster may have another's history after that.
func (p *pump) deliver(ctx context.Context, term uint64, d *delivery) error {
	ctx, cancel := context.WithTimeout(ctx, longestDelivery)
	defer cancel()
	frame := append([]byte{scriptsCommand}, putPayload(d.key, d.feed, d.batch.Bytes)...)
	p.noteStall(d, errNoAnswer)
	for {
		switch m := p.Map(); {
		case !m.Standby.Role.ServesClients() || m.Standby.Term != term || m.Restore.UnderWay():
			return errBatchOutdated
		case m.Events.Feed(d.feed) == nil && m.Events.Revision >= d.feed:
			return nil
		}
		reply, err := p.courier.askPrimary(ctx, d.partition, frame)
		if message := resp.ErrorMessage(reply); err == nil && message == "" {
			p.note(func(s *pumpState) { delete(s.stalls, d.shardOfFeed) })
			return nil
		} else if err == nil {
			err = errors.New(message)
		}
		p.noteStall(d, err)
		if sleep.For(ctx, pumpInterval); ctx.Err() != nil {
			return err
		}
	}
}

func (p *pump) noteStall(d *delivery, cause error) {
	p.note(func(s *pumpState) {
		if s.stalls == nil {
			s.stalls = map[shardOfFeed]stall{}
		}
		s.stalls[d.shardOfFeed] = stall{cmp.Or(s.stalls[d.shardOfFeed].since, time.Now()), fmt.Errorf("%s: %w", d.key, cause)}
	})
}

// stall returns the longest, and its cause.
func (s *pumpState) stall() (longest time.Duration, cause error) {
	s.Lock()
	defer s.Unlock()
	for _, one := range s.stalls {
		if length := time.Since(one.since); length > longest {
			longest, cause = length, one.cause
		}
	}
	return longest, cause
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
	if length, cause := n.pumped.stall(); length >= worryingFeedLag {
		found.Problem("it has delivered nothing to the feeds for %v, since it can't write to %v", length.Round(time.Second), cause)
	} else if lag := n.feedLag(); lag >= worryingFeedLag {
		found.Notice("its changes reach the feeds %v late", lag.Round(time.Second))
	}
}

func succeeded(request *call.Request) bool {
	return request.Outcome == call.Done && !resp.IsError(request.Reply.Body)
}
