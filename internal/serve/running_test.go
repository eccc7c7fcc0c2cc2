package serve

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestAPausedCallIsChargedForAllTheTimeThatItKeepsItsPartition(t *testing.T) {
	h := backupsBehind(DefaultTuning(), 1)
	h.Machine = endlessMachine{slices: make([]int, 1)}
	h.pass(time.Minute)
	applyOnce(h)
	r, request := h.partitions[0], new(call.Request)
	r.running.Request = request
	h.pass(4 * time.Second)
	if r.run(r.running); request.Ran != 4*time.Second {
		t.Errorf("it ran for %v", request.Ran)
	}
}
