package driver

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Each queue retries by itself, so the traffic grows with the backlog, and can keep the links full that a failover needs.
func TestOpenBugBacklogOfALongOutageIsRetriedWithoutBound(t *testing.T) {
	const queues = 1000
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
	for range queues {
		send(t, c.Stream(), "GET", "stuck")
	}
	for deadline := time.Now().Add(patience); attempts.Load() < 2*queues && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	c.mu.Lock()
	for _, q := range c.queues {
		q.firstSetback -= time.Hour
	}
	before := attempts.Load()
	c.unlock()
	time.Sleep(time.Second)
	var symptom error
	if since := attempts.Load() - before; since > 3*queues {
		symptom = fmt.Errorf("%d queues made %d more attempts", queues, since)
	}
	knownbug.ExpectSometimes(t, "F3", symptom)
}
