//go:build !cgo

package records

// pebbleOffHeap says whether Pebble takes its block cache and memtables from C's allocator.
const pebbleOffHeap = false

func fitAllocator(int64) {}
