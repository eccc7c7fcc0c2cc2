package hugepages

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

const (
	// aheadInterval is how often KeepAhead looks at the heap.
	aheadInterval = 250 * time.Millisecond
	// Below leastGrowth a second, page faults are too few to matter.
	leastGrowth = 512 << 10
	// When the heap's free memory would last for less than lowSeconds, it gets enough for fullSeconds.
	lowSeconds, fullSeconds = 4, 24
	// pieceSize is large, so that few huge pages straddle two pieces.
	pieceSize = 4 * hugeSize
)

// KeepAhead gives the heap the memory that it will take next, on huge pages, until ctx ends.
func KeepAhead(ctx context.Context) {
	ticks := time.Tick(aheadInterval)
	for allocated, at := readHeap().allocated, time.Now(); await(ctx, ticks); {
		heap, now := readHeap(), time.Now()
		growth := int64(float64(heap.allocated-allocated) / now.Sub(at).Seconds())
		allocated, at = heap.allocated+growHeap(ctx, heap.shortfall(growth), growth), now
	}
}

// heapState is in bytes.
type heapState struct {
	allocated  int64 // since the start
	free       int64 // and resident
	untilCycle int64 // what may be allocated before the next collection
	untilLimit int64 // what may become resident before the runtime starts to give memory back
}

func readHeap() heapState {
	var samples []metrics.Sample
	for _, name := range []string{
		"/gc/heap/allocs", "/memory/classes/heap/free", "/gc/heap/goal", "/memory/classes/heap/objects",
		"/gc/gomemlimit", "/memory/classes/total", "/memory/classes/heap/released",
	} {
		samples = append(samples, metrics.Sample{Name: name + ":bytes"})
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapState{allocated: value(0), free: value(1), untilCycle: value(2) - value(3), untilLimit: value(4)/10*9 - value(5) + value(6)}
}

// shortfall returns how much free memory the heap should be given, if it grows by so much a
// second. That is never more than it would have touched by itself before its next collection.
func (h heapState) shortfall(growth int64) int64 {
	most := min(h.untilCycle/2, h.free+h.untilLimit)
	if growth < leastGrowth || h.free >= min(lowSeconds*growth, most/2) {
		return 0
	}
	return min(fullSeconds*growth, most)
}

// growHeap allocates up to size, puts it on huge pages and frees it. The runtime keeps it for later allocations.
// It goes no faster than it must to stay ahead of growth, and returns how much it has allocated.
func growHeap(ctx context.Context, size, growth int64) (allocated int64) {
	var pieces [][]byte
	for began := time.Now(); ctx.Err() == nil && allocated+pieceSize <= size; allocated += pieceSize {
		due := time.Duration(float64(allocated) / float64(growth) / fullSeconds * float64(time.Second))
		await(ctx, time.After(due-time.Since(began)))
		piece := make([]byte, pieceSize)
		pieces = append(pieces, piece)
		touchHuge(piece)
	}
	runtime.KeepAlive(pieces)
	if allocated > 0 {
		runtime.GC()
	}
	return allocated
}

// touchHuge makes the huge pages that start in a piece resident. The runtime maps whole huge pages, so the last one exists.
func touchHuge(piece []byte) {
	first := -address(piece) % hugeSize
	allowHuge(address(piece)+first, pieceSize, func() {
		for start := first; start < pieceSize; start += hugeSize {
			onOneCore(func() { raw.Touch(piece[start:]) })
		}
	})
	// Where the kernel had no huge page to give, this gets small ones, for Gather to find.
	_ = raw.Advise(address(piece)+first, pieceSize, unix.MADV_POPULATE_WRITE)
}

// allowHuge lets some memory have huge pages, only while get runs. Later the runtime may give a part of one
// back, and the kernel must neither fill the hole by itself nor have the core wait for a whole new page.
func allowHuge(at, length uintptr, get func()) {
	// Without huge pages these fail, which leaves the memory as it was.
	_ = raw.Advise(at, length, unix.MADV_HUGEPAGE)
	get()
	_ = raw.Advise(at, length, unix.MADV_NOHUGEPAGE)
}

func address(memory []byte) uintptr { return uintptr(unsafe.Pointer(&memory[0])) }
