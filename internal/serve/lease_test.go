package serve

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestWriteThatIsPastItsTimeIsHeldUntilItsLeaseIsRenewed(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		p, asked := newTestPrimary(), 0
		r, h := p.r, p.r.host
		r.admission.retry = r.admission.wakeHeld
		h.startPeriod(DefaultTuning().FlushTime)
		lease := &call.Lease{Clock: func() time.Duration { return time.Hour }, Ask: func() { asked++ }}
		write := &call.Request{Conn: 1, Write: true, Payload: []byte("call"), Lease: lease, StartBy: time.Second}
		if h.Submit(write); r.admission.held.Len() != 1 || asked != 1 {
			t.Fatalf("%d writes are held, and the lease was asked for %d times", r.admission.held.Len(), asked)
		}
		if write.Abandoned.Store(isCancelled); lease.Renew(time.Hour, time.Hour+call.LeaseTime) {
			lease.Wake()
		}
		if r.admission.dispatchHeld(); r.admission.held.Len() != 0 || write.Logged == isCancelled {
			t.Errorf("cancelled: %t. It is logged: %t", isCancelled, write.Logged)
		}
	}
}
