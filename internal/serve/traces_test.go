package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestATraceIsToldWhatItsRequestWaitsFor(t *testing.T) {
	p := newTestPrimary()
	machine, r, h := &loadingMachine{testPrimary: p}, p.r, p.r.host
	h.Machine, r.admission.retry = machine, r.admission.wakeHeld
	h.startPeriod(h.tuning.FlushTime)
	trace := new(stages.Sampler).Start("get", 0)
	if h.Submit(&call.Request{Conn: 1, Payload: []byte("call"), Trace: trace}); trace.Stage() != stages.Loading {
		t.Errorf("a read without its data is at %v", trace.Stage())
	}
	machine.loaded = true
	machine.ready()
	if r.admission.dispatchHeld(); trace.Stage() != stages.Confirm {
		t.Errorf("a read that has run is at %v", trace.Stage())
	}
}
