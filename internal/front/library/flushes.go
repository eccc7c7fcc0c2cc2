package library

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// A flush must empty the gateways' caches too, since a gateway sends the text of a script in a block, and runs one across slots
// itself. Nodes can't call gateways. So each gateway keeps asking every node how many flushes that has heard of, and the
// node holds the question until the count changes. The gateway empties its cache before it asks again, which the flush awaits.
// A flush does not wait for good, so a gateway trusts its cache only for a while after a node has last answered, and otherwise asks the shelf.

const (
	// FlushPoll is the longest that a node holds the question.
	FlushPoll = time.Second
	// cacheLease is that while, and GatewayPatience how long a flush waits for a gateway.
	cacheLease      = FlushPoll + 300*time.Millisecond
	GatewayPatience = cacheLease + 100*time.Millisecond
)

// A flushCount is a node's count of flushes, and what each gateway knows of that.
type flushCount struct {
	mu    sync.Mutex
	count int64
	// known has the count in the latest question of each connection, until that ends.
	known map[uint64]int64
	// changed is closed and replaced at each change of the two.
	changed chan struct{}
}

func (f *flushCount) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.changed == nil {
		f.known = map[uint64]int64{}
	} else {
		close(f.changed)
	}
	change()
	f.changed = make(chan struct{})
}

// await returns the count once a condition holds, or the patience or ctx has ended. It must follow a change.
func (f *flushCount) await(ctx context.Context, patience time.Duration, holds func() bool) int64 {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		f.mu.Lock()
		count, changed, isOver := f.count, f.changed, holds() || ctx.Err() != nil
		f.mu.Unlock()
		if isOver {
			return count
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// tellGateways counts a flush, and waits until the gateways have heard of it.
func (f *flushCount) tellGateways(ctx context.Context) {
	var count int64
	f.change(func() { f.count++; count = f.count })
	f.await(ctx, GatewayPatience, func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(f.known)), func(known int64) bool { return known < count })
	})
}

// Outdate empties a node's cache, and has the gateways empty theirs. It does not wait for them.
func (l *Library) Outdate() {
	l.clearCache()
	l.flushCount.change(func() { l.flushCount.count++ })
}

// AwaitFlush answers a gateway's question at a node. It returns the node's count once that differs
// from the known one, or else after FlushPoll. The context must end when the connection does.
func (l *Library) AwaitFlush(ctx context.Context, connection uint64, known int64) int64 {
	f := &l.flushCount
	f.change(func() {
		if _, hasAsked := f.known[connection]; !hasAsked {
			context.AfterFunc(ctx, func() { f.change(func() { delete(f.known, connection) }) })
		}
		f.known[connection] = known
	})
	return f.await(ctx, FlushPoll, func() bool { return f.count != known })
}

// FollowFlushes keeps a gateway's cache in step with one node, until ask fails. It returns the count to go on from.
func (l *Library) FollowFlushes(known int64, ask func(known int64) (int64, error)) int64 {
	l.leaseEnds.CompareAndSwap(nil, new(time.Now().Add(cacheLease))) // the cache begins empty
	for {
		asOf := time.Now() // its answer may be read much later
		count, err := ask(known)
		if err != nil {
			return known
		}
		if count != known {
			l.clearCache()
		} else if time.Since(asOf) >= FlushPoll { // the node has held the question
			asOf = asOf.Add(FlushPoll)
		}
		known = count
		if ends := asOf.Add(cacheLease); ends.After(*l.leaseEnds.Load()) {
			l.leaseEnds.Store(&ends)
		}
	}
}

// mayHaveMissedFlush is false at a node.
func (l *Library) mayHaveMissedFlush() bool {
	ends := l.leaseEnds.Load()
	return ends != nil && time.Now().After(*ends)
}
