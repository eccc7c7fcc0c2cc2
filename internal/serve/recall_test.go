package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

// A gateway cancels a pop at its timeout, and goes on waiting for the node's word.
func TestCancelledPopThatHasCommittedIsAnswered(t *testing.T) {
	p := newTestPrimary()
	r, h := p.r, p.r.host
	h.startPeriod(h.tuning.FlushTime)
	pop := &call.Request{Write: true, Takes: true, Conn: 1, Payload: []byte("call")}
	pop.InRuns = true
	h.Submit(pop)
	pop.Abandoned.Store(true)
	logged := r.inflight.writes.Front()
	logged.arrived, logged.started = h.now-2*h.tuning.Hold, h.now-2*h.tuning.Hold
	p.fixture.CommitUpTo(logged.at.Seq)
	r.admission.tick()
	if pop.Outcome != 0 {
		t.Errorf("it ended with %d before it was applied", pop.Outcome)
	}
}

func TestWriteThatItsClientTimesEndsByWhetherItMayCommit(t *testing.T) {
	p := newTestPrimary()
	r, h := p.r, p.r.host
	h.startPeriod(h.tuning.FlushTime)
	write := &call.Request{Write: true, Conn: 1, Payload: []byte("call")}
	write.InRuns = true
	h.Submit(write)
	write.Abandoned.Store(true)

	r.inflight.writes.Front().arrived -= 2 * h.tuning.Hold
	r.admission.tick()
	if write.Outcome != 0 {
		t.Fatalf("a write that was held for long and has just been logged ended with %d", write.Outcome)
	}
	r.inflight.writes.Front().arrived = h.now
	p.backup.SetSilent(true)
	r.admission.tick()
	if write.Outcome != call.Unknown {
		t.Errorf("with no backup, a cancelled write has the outcome %d", write.Outcome)
	}
}
