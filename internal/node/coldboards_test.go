package node_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Each update needs a load from the disk. The gateway's timeout is scaled down with the data.
func TestOpenBugUpdatesOfManyColdBoardsEndInDoubt(t *testing.T) {
	const boards, members, callers, depth = 600, 1500, 30, 200
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_MEMORY=96MiB", "TALLOW_REQUEST_TIMEOUT=500ms"}})
	loader, err := client.New(client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Patient: true})
	if err != nil {
		t.Fatal(err)
	}
	defer loader.Close()
	for board := range boards {
		fill := []any{"ZADD", fmt.Sprint("guild:", board)}
		for member := range members {
			fill = append(fill, member, fmt.Sprintf("player-%09d", member))
		}
		testcluster.Eventually(t, func() error {
			_, err := loader.Do(t.Context(), fill...)
			return err
		})
	}

	gateway := redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr, PoolSize: callers, MaxRetries: -1, ReadTimeout: testcluster.Patience})
	defer gateway.Close()
	var doubtful atomic.Int64
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			pipeline := gateway.Pipeline()
			for range depth {
				pipeline.ZIncrBy(t.Context(), fmt.Sprint("guild:", rand.IntN(boards)), 1, "player-000000000")
			}
			updates, _ := pipeline.Exec(t.Context()) // each has its own error
			for _, update := range updates {
				if redis.HasErrorPrefix(update.Err(), "UNKNOWN") {
					doubtful.Add(1)
				}
			}
		})
	}
	running.Wait()
	var symptom error
	if doubtful.Load() > 0 {
		symptom = fmt.Errorf("with no fault, %d of %d updates got UNKNOWN", doubtful.Load(), callers*depth)
	}
	knownbug.ExpectSometimes(t, "D31", symptom)
}
