package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestAPausedCallIsChargedForAllTheTimeThatItKeepsItsPartition(t *testing.T) {
	h := backupsBehind(DefaultTuning(), 1)
	h.Machine, h.now = endlessMachine{slices: make([]int, 1)}, time.Minute
	applyOnce(h)
	r, request := h.replicas[0], new(call.Request)
	r.running.Request = request
	h.now += 4 * time.Second
	if r.run(r.running); request.Ran != 4*time.Second {
		t.Errorf("it ran for %v", request.Ran)
	}
}
