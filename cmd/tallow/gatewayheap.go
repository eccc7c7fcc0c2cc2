package main

import (
	"context"
	"log/slog"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/hugepages"
)

// gatewayHeap returns the collector's limit. Left alone, it lets the heap grow to twice what full buffers hold.
// Connections within their share can overdraw the buffers by half. What they take outside the buffers shows in the live bytes.
func gatewayHeap(buffers, live int64) int64 {
	const runtimeBytes, ampleBytes = 16 << 20, 512 << 20
	const programBytes = 96 << 20 // the runtime and the executable's pages, which must fit in the half that large buffers add
	overdraft, garbage := buffers/2, buffers/4
	spare := min(overdraft+garbage, max(overdraft, ampleBytes)-programBytes)
	return runtimeBytes + max(buffers+spare, live+live/4)
}

// gatewayGCPercent allows more garbage than Go does. A gateway's own heap is so small that the garbage
// of blocks would otherwise have it collected dozens of times a second. It moves in steps, since a change stops the world.
func gatewayGCPercent(live int64) int {
	const extraGarbage, leastLive = 64 << 20, 4 << 20
	return 100 * int(1+extraGarbage/max(live, leastLive))
}

// gatherHugePages begins once a gateway has a large copy, whose work is mostly cache misses, as a node's is.
func gatherHugePages(ctx context.Context, copies *atomic.Int64, logger *slog.Logger) {
	const largeBytes = 64 << 20
	for ctx.Err() == nil && copies.Load() < largeBytes {
		time.Sleep(100 * time.Millisecond)
	}
	go hugepages.KeepAhead(ctx)
	if err := hugepages.Gather(ctx); err != nil {
		logger.Info("running without huge pages", "error", err)
	}
}

// governGatewayHeap fits the collector to the buffers, the copies and the live heap, with a limit of no more than most, until ctx ends.
func governGatewayHeap(ctx context.Context, buffers int64, copies *atomic.Int64, most int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	var limit int64
	var percent int
	var recent [20]int64 // a slow collection takes new garbage for live, so only what lasts may raise the limit
	for check := 0; ctx.Err() == nil; check++ {
		metrics.Read(samples)
		live := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		recent[check%len(recent)] = live
		copied := copies.Load() &^ (1<<20 - 1) // in steps, since a change stops the world
		if next := min(gatewayHeap(buffers, slices.Min(recent[:])-copied)+copied, most); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if next := gatewayGCPercent(live); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
