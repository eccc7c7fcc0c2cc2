package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGaugeCountsEveryWayOfWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var g waitGauge
		var takes atomic.Int64
		var refuses atomic.Bool
		expect := func(what string, after, least, most time.Duration) {
			t.Helper()
			time.Sleep(after)
			if wait := g.wait(time.Now()); wait < least || wait > most {
				t.Errorf("%s, the wait is %v", what, wait)
			}
		}
		refuses.Store(true)
		go g.run(ctx, func() bool {
			select {
			case <-time.After(time.Duration(takes.Load())):
			case <-ctx.Done():
			}
			return !refuses.Load()
		})
		expect("before any answer", time.Minute, 0, 0)
		takes.Store(int64(5 * time.Millisecond))
		refuses.Store(false)
		expect("after the first answers", 3*readSpacing, 1, 6*time.Millisecond)
		expect("while all is well", time.Second, 4*time.Millisecond, 6*time.Millisecond)
		refuses.Store(true)
		expect("while reads are refused", 2*time.Second, time.Second, 2*time.Second)
		refuses.Store(false)
		expect("after that", time.Second, 4*time.Millisecond, 6*time.Millisecond)
		takes.Store(int64(time.Hour))
		expect("while a read hangs", 2*time.Second, time.Second, 2*time.Second)
	})
}
