package node

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
)

// This file has a primary log the expiries that are to be told.

const (
	// reapInterval is most of the time from an expiry to its event.
	reapInterval = 50 * time.Millisecond
	// reapedAtOnce bounds the keys that all of a node's partitions have under way, and so what a client's write can wait behind.
	reapedAtOnce = 512
	// A partition takes fewReaped of those, or manyReaped once it has had more keys due than it took.
	fewReaped, manyReaped = 8, 128
	// longestShare is when a reap stops counting, so that a partition which is stuck holds up no other.
	longestShare = time.Second
)

// A reaper belongs to the core. Its partitions wait in one line.
type reaper struct {
	*Node
	line []*reapTurn
	// turns has those in the line, and those under way, whose shares add up to taken.
	turns map[clustermap.PartitionID]*reapTurn
	taken int
}

// A reapTurn is one search, and the reap of what it finds.
type reapTurn struct {
	partition   clustermap.PartitionID
	most, share int
	began       time.Time
}

func (n *Node) reapExpiries(ctx context.Context) {
	r := &reaper{Node: n, turns: map[clustermap.PartitionID]*reapTurn{}}
	n.every(ctx, reapInterval, func() {
		if n.Map().Events.TellsExpiries() {
			n.OnCore(r.visitAll)
		}
	})
}

func (r *reaper) visitAll() {
	for _, turn := range r.turns {
		if turn.share > 0 && time.Since(turn.began) > longestShare {
			r.setShare(turn, 0)
		}
	}
	for p := range r.served() {
		if p.State().NextExpiry != 0 {
			r.lineUp(p.ID(), fewReaped)
		}
	}
	r.advance()
}

func (r *reaper) lineUp(id clustermap.PartitionID, most int) {
	if r.turns[id] == nil {
		r.turns[id] = &reapTurn{partition: id, most: most}
		r.line = append(r.line, r.turns[id])
	}
}

func (r *reaper) setShare(turn *reapTurn, keys int) {
	r.taken, turn.share = r.taken+keys-turn.share, keys
}

// advance starts the turns that there is room for.
func (r *reaper) advance() {
	for len(r.line) > 0 && r.taken+r.line[0].most <= reapedAtOnce {
		turn := r.line[0]
		r.line = r.line[1:]
		if search := r.searchFor(turn); search == nil {
			delete(r.turns, turn.partition)
		} else {
			turn.began = time.Now()
			r.setShare(turn, turn.most)
			r.tasks.Go(search)
		}
	}
}

func (r *reaper) searchFor(turn *reapTurn) (search func()) {
	if r.life.Err() != nil || r.host.Now() == 0 || !r.serves(turn.partition) || r.Map().Restore.UnderWay() {
		return nil
	}
	p := r.store.Partition(turn.partition)
	if r.outrunsPump(p) {
		return nil
	}
	return p.SearchOverdue(r.host.Now(), turn.most, func(names [][]byte, isCut bool) { r.reap(turn, names, isCut) })
}

// outrunsPump reports whether more expiries might overflow an outbox that is being emptied. A pump that is stuck holds up no expiry.
func (r *reaper) outrunsPump(p *values.Partition) bool {
	if state := p.Feeds(); state.Head == state.Tail || int64(state.Tail-state.Head) < feed.OutboxLimit(p.Events())/2 {
		return false
	}
	stall, _ := r.pumped.stall()
	return stall < worryingFeedLag
}

// reap leaves a failure to the next search, which finds the same keys.
func (r *reaper) reap(turn *reapTurn, names [][]byte, isCut bool) {
	if len(names) == 0 {
		r.end(turn, false)
		return
	}
	r.setShare(turn, min(turn.share, len(names)))
	request := &call.Request{Partition: turn.partition, Write: true, Payload: command.Reap.OwnPayload(names...)}
	request.Owner = ownRequest(func() { r.end(turn, isCut && succeeded(request)) })
	r.Submit([]*call.Request{request})
	r.Post(r.advance)
}

func (r *reaper) end(turn *reapTurn, hasMore bool) {
	r.setShare(turn, 0)
	if delete(r.turns, turn.partition); hasMore {
		r.lineUp(turn.partition, manyReaped)
	}
	r.Post(r.advance)
}
