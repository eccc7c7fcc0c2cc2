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

func TestABoardEarnsTheHeapLittleRoomForGarbage(t *testing.T) {
	for _, c := range []struct{ live, sets, least, most int64 }{ // in MiB
		{live: 900, sets: 0, least: 900, most: 900},
		{live: 2600, sets: 2200, least: 400, most: 430},
		{live: 2210, sets: 2200, least: 220, most: 250},
		{live: 310, sets: 300, least: 128, most: 135},
		{live: 1000, sets: 2200, least: 1000, most: 1000}, // it is being built
	} {
		if garbage := c.live * int64(gcPercent(c.live<<20, c.sets<<20)) / 100; garbage < c.least || garbage > c.most {
			t.Errorf("%+v: %d MiB of garbage", c, garbage)
		}
	}
}
