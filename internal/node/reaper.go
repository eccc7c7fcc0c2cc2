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
	// A node's partitions together have leastWindow keys under way, which is what a client's write can wait behind. If keys stay due,
	// the window doubles in each windowDoubling, up to mostWindow. So the reaper keeps up with clients that go on making expiries.
	leastWindow, mostWindow = 256, 4096
	windowDoubling          = 30 * time.Second
	// A partition takes fewReaped of those. Once it has had more due than it took, it gets an even share, within the other two bounds.
	fewReaped, leastShare, mostShare = 4, 64, 512
	// longestShare is when a reap stops counting, so that a partition which is stuck holds up no other.
	longestShare = time.Second
)

// A reaper belongs to the core.
type reaper struct {
	*Node
	reapLine
}

// A reapLine has the partitions that wait for a turn.
type reapLine struct {
	waiting []*reapTurn
	// turns has those too that are under way, whose shares add up to taken.
	turns map[clustermap.PartitionID]*reapTurn
	taken int
	// busySince is when the line was last empty.
	busySince time.Time
}

// A reapTurn is one search, and the reap of what it finds.
type reapTurn struct {
	partition clustermap.PartitionID
	// hasBacklog says that the partition's last turn left some keys.
	hasBacklog bool
	share      int
	began      time.Time
}

func (n *Node) reapExpiries(ctx context.Context) {
	r := &reaper{n, reapLine{turns: map[clustermap.PartitionID]*reapTurn{}}}
	n.every(ctx, reapInterval, func() {
		if n.Map().Events.TellsExpiries() {
			n.OnCore(r.visitAll)
		}
	})
}

func (r *reaper) visitAll() {
	r.age(time.Now())
	for p := range r.served() {
		if p.State().NextExpiry != 0 {
			r.lineUp(p.ID(), false)
		}
	}
	r.advance()
}

// age precedes each visit to all partitions.
func (l *reapLine) age(now time.Time) {
	if len(l.turns) == 0 {
		l.busySince = now
	}
	for _, turn := range l.turns {
		if turn.share > 0 && now.Sub(turn.began) > longestShare {
			l.setShare(turn, 0)
		}
	}
}

func (l *reapLine) lineUp(id clustermap.PartitionID, hasBacklog bool) {
	if l.turns[id] == nil {
		l.turns[id] = &reapTurn{partition: id, hasBacklog: hasBacklog}
		l.waiting = append(l.waiting, l.turns[id])
	}
}

func (l *reapLine) setShare(turn *reapTurn, keys int) {
	l.taken, turn.share = l.taken+keys-turn.share, keys
}

// next starts a turn, or returns nil if none waits or the window has no room.
func (l *reapLine) next(now time.Time) *reapTurn {
	if len(l.waiting) == 0 {
		return nil
	}
	turn, share, window := l.waiting[0], fewReaped, leastWindow
	for busy := now.Sub(l.busySince); busy >= windowDoubling && window < mostWindow; busy -= windowDoubling {
		window *= 2
	}
	if turn.hasBacklog {
		share = min(max(window/len(l.turns), leastShare), mostShare)
	}
	if l.taken+share > window {
		return nil
	}
	l.waiting, turn.began = l.waiting[1:], now
	l.setShare(turn, share)
	return turn
}

func (l *reapLine) end(turn *reapTurn, hasBacklog bool) {
	l.setShare(turn, 0)
	if delete(l.turns, turn.partition); hasBacklog {
		l.lineUp(turn.partition, true)
	}
}

func (r *reaper) advance() {
	now := time.Now()
	for turn := r.next(now); turn != nil; turn = r.next(now) {
		if search := r.searchFor(turn); search == nil {
			r.end(turn, false)
		} else {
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
	return p.SearchOverdue(r.host.Now(), turn.share, func(names [][]byte, isCut bool) { r.reap(turn, names, isCut) })
}

// outrunsPump reports whether more expiries might overflow an outbox that is being emptied. A pump that is stuck holds up no expiry.
func (r *reaper) outrunsPump(p *values.Partition) bool {
	if state := p.Feeds(); state.Head == state.Tail || int64(state.Tail-state.Head) < feed.OutboxLimit(p.Events())/2 {
		return false
	}
	length, _ := r.pumped.stall()
	return length < worryingFeedLag
}

// reap leaves a failure to the next search, which finds the same keys.
func (r *reaper) reap(turn *reapTurn, names [][]byte, isCut bool) {
	defer r.Post(r.advance)
	if len(names) == 0 {
		r.end(turn, isCut && !turn.hasBacklog) // the few that it has looked at may all be locked
		return
	}
	r.setShare(turn, min(turn.share, len(names)))
	request := &call.Request{Partition: turn.partition, Write: true, Payload: command.Reap.OwnPayload(names...)}
	request.Owner = ownRequest(func() {
		r.end(turn, isCut && succeeded(request))
		r.Post(r.advance)
	})
	r.Submit([]*call.Request{request})
}
