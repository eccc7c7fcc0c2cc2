package goredis

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestCallsThatGoRedisChangesBetweenAttempts(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	ctx := t.Context()
	t.Run("an MSet counts once in any order of its pairs", func(t *testing.T) {
		gateway := Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr}))
		defer gateway.Close()
		once := WithRequestID(ctx, client.NewRequestID(time.Now(), "match"))
		for _, cmd := range []redis.Cmder{
			gateway.MSet(once, "{p}a", 1, "{p}b", 0, "{p}b", 1), gateway.Incr(ctx, "{p}b"), gateway.MSet(once, "{p}b", 0, "{p}b", 1, "{p}a", 1),
		} {
			if cmd.Err() != nil {
				t.Fatal(cmd)
			}
		}
		if got := gateway.Get(ctx, "{p}b"); got.Val() != "2" {
			t.Error(got)
		}
	})
	t.Run("a read without keys forgets its redirect", func(t *testing.T) {
		direct := Adapt(redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds(), ReadTimeout: testcluster.Patience}))
		defer direct.Close()
		for i := range 30 { // go-redis draws the first node
			if got := direct.EvalRO(ctx, "return redis.call('EXISTS', ARGV[1])", nil, fmt.Sprint("key", i)); got.Err() != nil {
				t.Fatal(got)
			}
		}
	})
}

func TestOpenBugFieldsOfAMapInAnotherOrderGetIDReused(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	gateway := Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr}))
	defer gateway.Close()
	once := WithRequestID(t.Context(), client.NewRequestID(time.Now(), "match"))
	if err := gateway.HSet(once, "player", "a", 1, "b", 2).Err(); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "go-redis-maps", gateway.HSet(once, "player", "b", 2, "a", 1).Err()) // as go-redis may flatten the same map
}
