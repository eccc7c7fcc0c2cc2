package serve

import "testing"

// The store will need space for them, so the disk's budget must know of them all.
func TestEntriesThatLeaveMemoryStillCountAsUnapplied(t *testing.T) {
	unapplied := func(tailBytes int) (h *Host, inMemory, spilled int64) {
		tuning := DefaultTuning()
		tuning.TailBytes = tailBytes
		h = backupsBehind(tuning, 10*farBehind)
		h.Flush()
		inMemory, spilled = h.UnappliedBytes()
		return h, inMemory, spilled
	}
	_, all, none := unapplied(1 << 30)
	h, inMemory, spilled := unapplied(64 << 10)
	if none != 0 || spilled == 0 || inMemory+spilled < all {
		t.Errorf("of %d bytes, %d count as in memory and %d as spilled (%d with room for all)", all, inMemory, spilled, none)
	}
	for h.Flush() {
	}
	if inMemory, spilled := h.UnappliedBytes(); inMemory+spilled != 0 {
		t.Errorf("%d and %d bytes still count once all is applied", inMemory, spilled)
	}
}
