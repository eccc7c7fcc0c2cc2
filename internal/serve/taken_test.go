package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestCommittedWriteThatTakesDataWaitsToBeApplied(t *testing.T) {
	p := newTestPrimary()
	r, h := p.r, p.r.host
	h.startPeriod(h.tuning.FlushTime)
	submit := func(conn uint64, takes bool) *call.Request {
		request := &call.Request{Write: true, Takes: takes, Conn: conn, Payload: []byte("call")}
		h.Submit(request)
		return request
	}
	before, pop, other := submit(1, false), submit(1, true), submit(2, false)
	p.fixture.CommitUpTo(r.End().Seq)
	uncommitted := submit(3, true)

	h.pass(2 * h.tuning.Hold)
	r.admission.tick()
	r.apply()
	if before.Outcome != call.Done || pop.Outcome != call.Done {
		t.Errorf("the pop ended with %d, and the write before it with %d", pop.Outcome, before.Outcome)
	}
	if other.Outcome != call.Unknown || uncommitted.Outcome != call.Unknown {
		t.Errorf("another write ended with %d, and a pop that may not commit with %d", other.Outcome, uncommitted.Outcome)
	}
}

func TestNoWriteThatReturnsDataStartsWhileTheBuffersAreOverrun(t *testing.T) {
	p, buffers := newTestPrimary(), budget.New(1<<20)
	p.replyBytes = 1
	buffers.Add(100 << 20)
	pop := &call.Request{Write: true, Payload: []byte("call"), Allowance: &call.Allowance{Budget: buffers}}
	p.r.host.Submit(pop)
	p.run(p.r.host.tuning.Hold/4, func() {})
	if pop.Logged {
		t.Fatal("the write was logged")
	}
	buffers.Add(-100 << 20)
	p.run(p.r.host.tuning.Hold/4, func() {})
	if pop.Outcome != call.Done {
		t.Errorf("with room again it ended with %d", pop.Outcome)
	}
}
