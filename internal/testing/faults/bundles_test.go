package faults

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Each replica cuts its own bundles from a flood of updates, among which are retries, new members, and blocks that are rolled back.
// Whichever leads next must have counted each update once, and must remember its reply.
func TestFloodOfUpdatesCountsOnceAtEveryReplica(t *testing.T) {
	const updates, members = 20_000, 6000
	scenario(t, testcluster.Options{}, func(r *rig) {
		date, replies := time.Now().UnixMilli(), make([]string, updates)
		var mu sync.Mutex
		flood := func(halfway func()) {
			var pending sync.WaitGroup
			update := func(i int) {
				pending.Add(1)
				r.client.Send(t.Context(), func(reply client.Reply, err error) {
					defer pending.Done()
					mu.Lock()
					defer mu.Unlock()
					if got := reply.String(); err == nil && replies[i] == "" {
						replies[i] = got
					} else if (err != nil || got != replies[i]) && !t.Failed() {
						t.Errorf("update %d got %s, %v after %q", i, got, err, replies[i])
					}
				}, "ONCE", fmt.Sprint(date, "-", i), "ZINCRBY", "board", 1, i%members)
			}
			for i := range updates {
				if update(i); i%50 == 49 {
					update(i - i%7)
					r.client.SendMulti(t.Context(), func(client.Reply, error) {},
						client.Command{"ZINCRBY", "board", 1000, i % members}, client.Command{"STRICT", "INCR", "board"})
				}
				if i == updates/2 {
					halfway()
				}
				if i%1000 == 999 {
					pending.Wait()
				}
			}
		}
		flood(r.Primary("board").Kill)
		r.mend()
		flood(r.Primary("board").Kill)
		r.expect(fmt.Sprint(":", updates%members), "ZCOUNT", "board", updates/members+1, updates/members+1)
		r.expect(fmt.Sprint(":", members-updates%members), "ZCOUNT", "board", updates/members, updates/members)
	})
}
