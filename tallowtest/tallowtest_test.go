package tallowtest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/tallowtest"
)

func TestAScoreCountsOnceThroughEachFault(t *testing.T) {
	cluster := tallowtest.Start(t, tallowtest.Options{Password: "wick"})
	store := cluster.Client()
	for round, fault := range []func(string) string{cluster.KillPrimary, cluster.PausePrimary} {
		score := store.Once(client.NewRequestID(time.Now(), fmt.Sprint("match", round)))
		expectCountedOnce := func() {
			t.Helper()
			reply, err := score.Do(t.Context(), "ZINCRBY", "board", 1, "alice")
			if got, _ := reply.Int(); err != nil || got != int64(round+1) {
				t.Fatalf("round %d gives %v (error: %v)", round, reply, err)
			}
		}
		expectCountedOnce()
		before := store.Stats()
		fault("board")
		expectCountedOnce()
		if store.Stats() == before {
			t.Errorf("in round %d the client met no fault", round)
		}
		cluster.Heal()
	}
	gateway := redis.NewClient(&redis.Options{Addr: cluster.Gateway(), Password: "wick"})
	defer gateway.Close()
	testcluster.Eventually(t, func() error {
		got, err := gateway.ZScore(t.Context(), "board", "alice").Result()
		if err == nil && got != 2 {
			t.Errorf("the gateway reads %v", got)
		}
		return err
	})
}
