package client

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Each lane retries by itself, so the traffic grows with the backlog, and can keep the links full that a failover needs.
func TestOpenBugBacklogOfALongOutageIsRetriedWithoutBound(t *testing.T) {
	const lanes = 1000
	f := newFakeCluster(t)
	var attempts atomic.Int64
	f.setHandler(func(c call) {
		if strings.HasSuffix(c.String(), "stuck") {
			attempts.Add(1)
			c.reply("-CLUSTERDOWN the partition has no primary")
		} else {
			c.redirect(0)
		}
	})
	c := f.client(Options{Timeout: time.Hour})
	for range lanes {
		send(t, c.Stream(), "GET", "stuck")
	}
	for deadline := time.Now().Add(patience); attempts.Load() < 2*lanes && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	c.mu.Lock()
	for _, l := range c.lanes {
		l.firstSetback -= time.Hour
	}
	before := attempts.Load()
	c.unlock()
	time.Sleep(time.Second)
	var symptom error
	if since := attempts.Load() - before; since > 3*lanes {
		symptom = fmt.Errorf("%d lanes made %d more attempts", lanes, since)
	}
	knownbug.ExpectSometimes(t, "F3", symptom)
}
