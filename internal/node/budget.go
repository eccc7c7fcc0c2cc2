package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

// budget divides a node's memory. The shares are ceilings that are seldom reached
// together, and much has no share at all: replicas, connections, the log's index and
// buffers, snapshots in flight. So the node measures its heap, and the store's cache
// gets what the rest leaves.
type budget struct {
	total   int64
	program int64 // the executable
	store   int64 // cache, block cache and memtables
	boards  int64 // the store by which the share of sorted sets is sized, so that a larger executable makes no board too large
	clients int64 // requests and replies
	tail    int64 // log entries not yet applied
	window  int64 // entries on their way to one peer
}

const (
	// MinMemory is the smallest budget that a node runs in.
	MinMemory = 64 << 20
	// UsualMemory is the default budget where memory is plentiful.
	UsualMemory = 2 << 30
	// programBytes is the executable's code and constants, nearly all of which a kernel that maps files in large pieces keeps resident.
	// The smallest nodes can't spare that, and set aside leastProgram or a third.
	programBytes, leastProgram = 56 << 20, 32 << 20
	// The heap passes its limit by what is allocated during one collection, so some of the budget is left for that.
	overshootShare, mostOvershoot = 20, 96 << 20
	// A collection that is short of CPU lasts as long in a small node, so that leaves leastOvershoot, or an eighth.
	leastOvershoot = 20 << 20
	// largestCopies is how many copies of a very large record Pebble may make beyond the heap's limit.
	largestCopies = 6
	// Live data that outlasts so many checks is not that of one large command.
	lastingChecks = 20
	// heapCheckInterval is shorter than the time between collections under most loads.
	heapCheckInterval = 100 * time.Millisecond
)

func divideMemory(total int64) budget {
	program, store := min(max(total/3, leastProgram), programBytes), total*70/100
	return budget{
		total:   total,
		program: program,
		store:   store - (program - leastProgram),
		boards:  store,
		clients: total * 10 / 100,
		tail:    min(max(total/32, (total-256<<20)/8), 64<<20), // entries that do not fit are read back from the log
		window:  min(total/64, 8<<20),
	}
}

// heapLimit is what the Go runtime may hold.
func (n *Node) heapLimit() int64 {
	return n.budget.heapLimit(n.store.OffHeapBytes(), n.store.LargestRecord())
}

func (b budget) heapLimit(offHeap, largestRecord int64) int64 {
	overshoot := min(max(b.total/overshootShare, min(b.total/8, leastOvershoot)), mostOvershoot)
	usual := b.total - b.program - offHeap - overshoot
	return max(usual-largestCopies*largestRecord, usual/2)
}

// garbageRoom is the part of the heap's limit that is not for live data, without which the
// collector would run all the time. A large heap needs a smaller share, since most of it
// is cache that holds no pointers and adds nothing to a collection's work.
func garbageRoom(limit int64) int64 { return min(limit*30/100, 64<<20+limit*15/100) }

// gcPercent lets garbage grow as large as the live heap, as Go does by default, but counts little for the sorted sets.
// They make none, and are quick to mark. Those being built are counted in sets before they are live.
func gcPercent(live, sets int64) int {
	const usual, leastGarbage, setsShare = 100, 128 << 20, 10
	garbage := max(live-sets, sets/setsShare, leastGarbage) + max(sets-live, 0)
	return int(min(usual*garbage/max(live, 1)+1, usual))
}

// governMemory resizes the cache after each garbage collection, until ctx ends.
func (n *Node) governMemory(ctx context.Context) {
	var seenLive, seenLimit, others int64
	var recent [lastingChecks]int64
	check, seenPercent := 0, gcPercent(0, 0)
	n.every(ctx, heapCheckInterval, func() {
		live := readRuntime("/gc/heap/live:bytes") + readRuntime("/gc/scan/stack:bytes")
		recent[check%lastingChecks] = live
		check++
		// If even an empty cache is not enough for long, passing the budget beats collecting without end.
		lasting := slices.Min(recent[:])
		limit := max(n.heapLimit(), lasting+garbageRoom(lasting)*3/4)
		if limit != seenLimit { // setting it stops the world
			seenLimit = limit
			debug.SetMemoryLimit(limit)
		}
		if live == seenLive {
			return
		}
		seenLive = live
		var percent int
		n.OnCore(func() {
			cache := n.store.Stats()
			percent = gcPercent(live, cache.SortedSetBytes+n.edge.copyBytes.Load())
			n.edge.noteSortedSets(cache.SortedSetBytes)
			// The cache gives way at once, and takes room back slowly in case the burst returns.
			others = max(live-cache.RecordBytes-cache.SortedSetBytes, n.edge.copyBytes.Load(), others*7/8)
			n.store.LimitCache(n.heapLimit() - garbageRoom(n.heapLimit()) - others)
		})
		if percent != seenPercent { // this stops the world too
			seenPercent = percent
			debug.SetGCPercent(percent)
		}
	})
}

// usedMemory returns what the Go runtime holds, and what is set aside for Pebble beyond that.
func (n *Node) usedMemory() int64 {
	return readRuntime("/memory/classes/total:bytes") - readRuntime("/memory/classes/heap/released:bytes") + n.store.OffHeapBytes()
}

func readRuntime(metric string) int64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
