//go:build cgo

package records

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// glibc gives each thread an arena, and goroutines wander between threads, so every
// arena grows towards the size of the whole block cache. This must run before Go starts
// its threads. A fixed threshold also sends freed memtables back to the system.
__attribute__((constructor)) static void shareOneArena(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
}

static void reuseBelow(int bytes) {
	mallopt(M_MMAP_THRESHOLD, bytes);
	mallopt(M_TRIM_THRESHOLD, 8 * bytes);
}
#else
static void reuseBelow(int bytes) {}
#endif
*/
import "C"

// pebbleOffHeap says whether Pebble takes its block cache and memtables from C's allocator.
const pebbleOffHeap = true

// fitAllocator has C's allocator reuse blocks as large as the buckets of any sorted set that fits in some memory.
// Mapping each anew would have a build's workers wait for every page fault in the process.
func fitAllocator(memory int64) {
	C.reuseBelow(C.int(min(max(memory/HashParts, 256*kibibyte), 16*mebibyte)))
}
