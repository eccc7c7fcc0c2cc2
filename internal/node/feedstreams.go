package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/survey"
)

// This file makes and deletes the feeds' streams, and keeps them and the outboxes from filling a disk.

const choreInterval = 200 * time.Millisecond

// tendStreams makes the streams of new feeds, before they have any change, and deletes those of deleted feeds.
func (n *Node) tendStreams(ctx context.Context) {
	var freed freeing
	n.every(ctx, choreInterval, func() {
		if n.Map().Events.Revision == 0 {
			return
		}
		var chores []*call.Request
		n.OnCore(func() {
			chores = n.makeRoom(&freed)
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
	isOpen := map[string]bool{}
	for p, inbox := range n.openInboxes {
		if events := p.Events(); events == nil || events.Feed(inbox.Feed) == nil {
			chores[p.ID()] = append(chores[p.ID()], command.FeedDrop.OwnPayload([]byte(inbox.Key)))
		}
		isOpen[inbox.Key] = true
	}
	for _, f := range m.Events.Feeds {
		for shard := range f.Shards {
			key := feed.StreamKey(f.Name, shard)
			if id := clustermap.SlotOf(key).Partition(len(m.Partitions)); n.serves(id) && m.Standby.Role.ServesClients() && !isOpen[key] {
				chores[id] = append(chores[id], putPayload(key, f.ID, nil))
			}
		}
	}
	return chores
}

// openInboxes yields those of the streams that are served here. It runs on the core.
func (n *Node) openInboxes(yield func(*values.Partition, feed.Inbox) bool) {
	for p := range n.served() {
		for inbox := range feed.OpenInboxes(p.Feeds().Inboxes) {
			if !yield(p, inbox) {
				return
			}
		}
	}
}

func (n *Node) feedStreams() map[string]survey.Stream {
	streams := map[string]survey.Stream{}
	for _, inbox := range n.openInboxes {
		streams[inbox.Key] = survey.Stream{Records: feed.RecordsIn(inbox.Count), Gaps: inbox.Gaps}
	}
	return streams
}

const (
	// feedsGiveWayAt is the room for growth below which a disk is short. Writes go on meanwhile, and freed space takes a while to show.
	feedsGiveWayAt = 64 << 20
	// keptFeedBytes are too few to be the cause of a shortage, so a node's primaries never give those up.
	keptFeedBytes = 4 << 20
	// freeingTime is how long what has been given up counts as room, since compactions have yet to free it.
	freeingTime = 5 * time.Second
)

// A feedHolding is the unsent part of an outbox, or a stream.
type feedHolding struct {
	partition clustermap.PartitionID
	stream    string
	bytes     int64
	// room is the least that a replica of the partition has for growth.
	room int64
}

// freeing is what a node's primaries have given up since some time.
type freeing struct {
	bytes int64
	since time.Time
}

// makeRoom sheds outboxes, and returns the requests that trim streams (F7). It runs on the core.
func (n *Node) makeRoom(freed *freeing) (trims []*call.Request) {
	if time.Since(freed.since) > freeingTime {
		*freed = freeing{since: time.Now()}
	}
	for _, h := range surplusOf(n.feedHoldings(), n.Map().Copies(), freed.bytes) {
		freed.bytes += h.bytes
		if h.stream == "" {
			n.host.Propose(h.partition, call.DeliveryPayload(feed.ShedAll))
		} else {
			payload := command.FeedTrim.OwnPayload([]byte(h.stream), binary.AppendVarint(nil, h.bytes))
			trims = append(trims, &call.Request{Partition: h.partition, Write: true, Payload: payload})
		}
	}
	return trims
}

// feedHoldings returns those that are on short disks.
func (n *Node) feedHoldings() (all []feedHolding) {
	ownRoom := n.engine.Capacity().Growth
	for p := range n.served() {
		room, state := ownRoom, p.Feeds()
		if backups := n.host.Replica(p.ID()).FollowersCapacity(); backups != nil {
			room = min(room, backups.Growth)
		}
		if room >= feedsGiveWayAt || p.Settings().Level < clustermap.Level7 {
			continue
		}
		if state.Head != state.Tail {
			cursor := n.pumped.cursorOf(p)
			n.trimOutbox(p, cursor, 0)
			all = append(all, feedHolding{p.ID(), "", int64(state.Tail - cursor.delivered), room})
		}
		for inbox := range feed.OpenInboxes(state.Inboxes) {
			key, isKnown := p.Summarize([]byte(inbox.Key))
			if all = append(all, feedHolding{p.ID(), inbox.Key, key.Bytes, room}); !isKnown {
				p.LoadHeaders([][]byte{[]byte(inbox.Key)}, records.Usual, func() {})
			}
		}
	}
	return all
}

// surplusOf chooses what to give up, the largest first. A disk has about copies times what its node's primaries hold.
// Nothing is given up while the disk has more room than that, or if it would still be full without it.
// A stream's oldest records have most likely been read, so they go at once. An outbox waits for what is being freed.
func surplusOf(all []feedHolding, copies int, beingFreed int64) (surplus []feedHolding) {
	var total, freed int64
	for _, h := range all {
		total += h.bytes
	}
	onDisk := total * int64(copies)
	slices.SortFunc(all, func(a, b feedHolding) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, h := range all {
		missing := min(onDisk, feedsGiveWayAt) - h.room - freed
		if h.stream == "" {
			missing -= beingFreed
		}
		wanted := min(missing, total-freed-keptFeedBytes)
		if wanted <= 0 || h.bytes == 0 || h.room+onDisk <= 0 {
			continue
		}
		if h.stream != "" { // an outbox goes whole
			h.bytes = min(h.bytes, wanted, feed.MostTrimmed)
		}
		surplus, freed = append(surplus, h), freed+h.bytes
	}
	return surplus
}
