package buffers

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// leastAwaitedBytes is the smallest allocation that is worth waiting for a collection.
const leastAwaitedBytes = 512 << 10

// collecting lets those who lack room at the same time share one collection.
var collecting sync.Mutex

// MakeRoom precedes a large allocation by a goroutine that may wait. Go's memory limit is soft: it lets such
// an allocation through, and only then starts to collect. So this collects first, if the limit would be passed.
func MakeRoom(bytes int) {
	if bytes < leastAwaitedBytes || readHeap().fits(bytes) {
		return
	}
	collecting.Lock()
	defer collecting.Unlock()
	switch now := readHeap(); {
	case now.fits(bytes):
	case now.throttled:
		debug.FreeOSMemory()
	default:
		runtime.GC()
	}
}

type heap struct {
	// held is resident, and free is the part of it that nothing uses.
	limit, held, free uint64
	// throttled says that the collector has used up its share of the CPU.
	throttled bool
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/limiter/last-enabled:gc-cycle"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heap{limit: value(0), held: value(1) - value(2), free: value(3), throttled: value(4) > 0 && value(4) >= value(5)}
}

// fits reports whether an allocation leaves the heap within its limit. One that finds no run of free pages takes
// new ones. The runtime then gives back as many of the free ones, unless it is throttled.
func (h heap) fits(bytes int) bool {
	if h.throttled {
		return h.held+uint64(bytes) <= h.limit
	}
	return h.held-h.free+uint64(bytes) <= h.limit
}
