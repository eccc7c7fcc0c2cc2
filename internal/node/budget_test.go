package node

import "testing"

func TestHeapLeavesRoomForTheCopiesOfALargeRecord(t *testing.T) {
	const offHeap = 75 << 20
	b := divideMemory(512 << 20)
	usual := b.heapLimit(offHeap, 0)
	if room := usual - b.heapLimit(offHeap, 20<<20); room != 120<<20 {
		t.Errorf("a record of 20 MiB gets %d MiB", room>>20)
	}
	if left := b.heapLimit(offHeap, 100<<20); left != usual/2 {
		t.Errorf("the heap is left %d MiB of %d", left>>20, usual>>20)
	}
}
