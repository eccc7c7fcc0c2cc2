package node

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/front/server"
)

func TestClientsGetLongerToLeaveAfterASlowHandover(t *testing.T) {
	for _, c := range []struct{ handover, lastClientLeaves, want time.Duration }{
		{50 * time.Millisecond, time.Hour, lingerQuiet},
		{2 * time.Second, time.Hour, 4 * time.Second},
		{2 * time.Second, time.Second, time.Second},
		{7 * time.Second, time.Hour, retireLimit},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			linger(c.handover, func() (stats server.Stats) {
				if time.Since(began) < c.lastClientLeaves {
					stats.Connections = 1
				}
				return stats
			})
			if got := time.Since(began); got != c.want {
				t.Errorf("after a handover of %v the node stayed for %v, want %v", c.handover, got, c.want)
			}
		})
	}
}
