package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// stalledAfter sweeps for a while, with work before each sweep.
func (p *testPrimary) stalledAfter(length time.Duration, work func()) bool {
	h := p.r.host
	for end := h.now + length; h.now < end; h.now += h.tuning.Sweep {
		work()
		p.r.watchForStall()
	}
	status, _ := h.Status(p.r.id)
	return status.Stalled > 0
}

func TestAPrimaryThatAnswersNobodyIsStalled(t *testing.T) {
	idle := func() {}
	p := newTestPrimary()
	hold := p.r.host.tuning.Hold
	if p.stalledAfter(2*hold, idle) {
		t.Error("an idle primary is stalled")
	}

	p.r.running = &runningCall{}
	if p.stalledAfter(2*hold, func() { p.r.applied++ }) {
		t.Error("a primary that finishes one long call after another is stalled")
	}
	if p.stalledAfter(hold/4, idle) || !p.stalledAfter(hold, idle) {
		t.Error("one call must stall its partition once others can't wait for it, and no sooner")
	}
	p.r.running = nil
	if p.stalledAfter(p.r.host.tuning.Sweep, idle) {
		t.Error("the stall outlasts its call")
	}

	p.r.lead.marker = p.r.applied + 1000
	if !p.stalledAfter(hold/2, func() { p.r.applied++ }) {
		t.Error("a primary that replays its log is not stalled")
	}
}

func TestTimeSpentInItsConnectionCountsTowardsARequestsHold(t *testing.T) {
	p := newTestPrimary()
	h := p.r.host
	h.now, p.r.running = h.tuning.Hold, &runningCall{}
	fresh, waited := p.write(1), &call.Request{Write: true, Conn: 2, Payload: []byte("call"), Spent: h.tuning.Hold / 2}
	h.Submit(waited)
	h.now += h.tuning.Hold / 2
	p.r.tickRequests()
	if fresh.Outcome != 0 || waited.Outcome != call.Busy {
		t.Errorf("a fresh request has outcome %d, and one that had waited %d", fresh.Outcome, waited.Outcome)
	}
}
