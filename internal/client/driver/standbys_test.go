package driver

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The cluster becomes a standby just as the wait makes one of its ordinary requests, which would otherwise last for the client's timeout.
func TestWaitEndsAtAStandbyWhateverItIsDoing(t *testing.T) {
	for _, line := range []string{"BLPOP q 0", "BLPOP a b 0", "XREAD BLOCK 0 STREAMS q 0", "XREAD BLOCK 0 STREAMS q $"} {
		t.Run(line, func(t *testing.T) {
			f := newFakeCluster(t)
			f.showsPreflights.Store(true)
			var rounds atomic.Int32
			f.setHandler(func(c call) {
				role := clustermap.Follows
				if c.args[0] == "TALLOW" && rounds.Add(1) <= 2 {
					role = clustermap.Yielding
				}
				c.reply("-" + role.Refusal())
			})
			_ = block(t.Context(), f.client(Options{Timeout: time.Hour, QuietAfter: time.Hour}).Caller, line).wantError(t, clustermap.Follows.Refusal())
		})
	}
}

// In a long outage only the first request of a queue is sent.
func TestStandbysRefusalEndsARequestBehindOneThatAwaitsPromotion(t *testing.T) {
	f := newFakeCluster(t)
	f.setHandler(func(c call) {
		if strings.HasPrefix(c.String(), "GET") {
			c.reply("-" + clustermap.Follows.Refusal())
		}
	})
	c := f.client(Options{Timeout: time.Hour, QuietAfter: time.Hour})
	send(t, c.Caller, "GET", "q")
	for isOut := false; !isOut; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		isOut = len(c.router.outages.byPartition) > 0
		c.mu.Unlock()
	}
	behind := make(outcome, 1)
	c.Send(WithoutAwaitingPromotion(t.Context()), behind, "STRLEN", "q")
	_ = behind.wantError(t, clustermap.Follows.Refusal())
}
