package buffers

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestValueOfAMebibyteWaitsForACollectionOnlyAtTheLimit(t *testing.T) {
	collects := func() bool {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		MakeRoom(1 << 20)
		runtime.ReadMemStats(&after)
		return after.NumForcedGC > before.NumForcedGC
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 40))
	if collects() {
		t.Error("it collected far below the limit")
	}
	debug.SetMemoryLimit(1 << 20)
	if !collects() {
		t.Error("it did not collect at the limit")
	}
}

func TestFreePagesAreNoRoomWhileTheCollectorIsThrottled(t *testing.T) {
	for _, throttled := range []bool{false, true} {
		if fits := (heap{limit: 100, held: 95, free: 30, throttled: throttled}).fits(20); fits == throttled {
			t.Errorf("throttled: %v, and the allocation fits: %v", throttled, fits)
		}
	}
}
