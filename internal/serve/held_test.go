package serve

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// loadingMachine has no call's data until the test says so.
type loadingMachine struct {
	*testPrimary
	loaded bool
	ready  func()
}

func (m *loadingMachine) Prepare(_ clustermap.PartitionID, _ *call.Call, ready func()) bool {
	m.ready = ready
	return m.loaded
}

func TestReadWaitsForItsLoadForTheWholeHoldAndNoLonger(t *testing.T) {
	tuning := DefaultTuning()
	for load, want := range map[time.Duration]call.Outcome{stepTime: 0, tuning.Hold - tuning.Tick: 0, tuning.Hold + tuning.Tick: call.Busy} {
		p := newTestPrimary()
		machine, read := &loadingMachine{testPrimary: p}, &call.Request{Conn: 1, Payload: []byte("call")}
		r, h := p.r, p.r.host
		h.Machine, r.admission.retry = machine, r.admission.wakeHeld
		h.startPeriod(tuning.FlushTime)
		h.Submit(read)
		p.run(load, func() {})
		for len(h.Due()) > 0 {
			h.TakeDue()
		}
		machine.loaded, r.admission.retryHeld = true, false
		if machine.ready(); len(h.Due()) == 0 {
			t.Error("the end of the load gave the replica no turn")
		}
		r.admission.dispatchHeld() // with no tick, which would wake it too
		if ran := r.inflight.reads.Len() == 1; read.Outcome != want || ran != (want == 0) {
			t.Errorf("after a load of %v it has the outcome %d, and has run: %t", load, read.Outcome, ran)
		}
	}
}
