package serve

import (
	"testing"
	"time"
)

// stalledAfter sweeps for a while, with work before each sweep.
func (p *testPrimary) stalledAfter(length time.Duration, work func()) bool {
	h := p.r.host
	for end := h.now + length; h.now < end; h.pass(h.tuning.Sweep) {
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
	if p.stalledAfter(2*hold, func() { p.r.MarkApplied(p.r.Applied()+1, 0) }) {
		t.Error("a primary that finishes one long call after another is stalled")
	}
	if p.stalledAfter(hold/4, idle) || !p.stalledAfter(hold, idle) {
		t.Error("one call must stall its partition once others can't wait for it, and no sooner")
	}
	p.r.running = nil
	if p.stalledAfter(p.r.host.tuning.Sweep, idle) {
		t.Error("the stall outlasts its call")
	}

	p.fixture.SetMarker(p.r.Applied() + 1000)
	if !p.stalledAfter(hold/2, func() { p.r.MarkApplied(p.r.Applied()+1, 0) }) {
		t.Error("a primary that replays its log is not stalled")
	}
}
