package faults

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestBackupCatchesUpWhileAnEndlessScriptIsRetried(t *testing.T) {
	scenarioAlone(t, testcluster.Options{}, func(r *rig) {
		_, backup, _ := r.replicas("runaway")
		backup.Stop()

		var stopped atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		script := []string{"EVAL", "redis.call('INCR', KEYS[1]) while true do end", "1", "runaway"}
		for range 2 {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					replies, _ := r.converse(r.Gateway.Addr, testcluster.Patience, script)
					if reply := fmt.Sprint(replies); strings.Contains(reply, "OOM") || strings.Contains(reply, "UNKNOWN") {
						stopped.Add(1)
					}
				}
			})
		}
		time.Sleep(12 * time.Second) // of work for the backup, on a machine of any speed
		r.await("the script has run", func() bool { return stopped.Load() > 0 })
		backup.Start()
		r.awaitWhole()
		cancel()
		clients.Wait()
		r.awaitWrites()
		r.expect(":0", "EXISTS", "runaway")
	})
}
