package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// settlePrimary returns a client of the key's primary, and leaves the controllers paused, so that a busy machine causes no failover.
func settlePrimary(t *testing.T, cluster *testcluster.Cluster, key string) (plain *redis.Client) {
	testcluster.Eventually(t, func() error {
		for _, controller := range cluster.Controllers {
			controller.Resume()
		}
		primary := redis.NewClient(&redis.Options{Addr: cluster.Primary(key).Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience})
		t.Cleanup(func() { _ = primary.Close() })
		for _, controller := range cluster.Controllers {
			controller.Pause()
		}
		plain = primary
		return plain.Del(t.Context(), key).Err()
	})
	return plain
}

func TestNothingIsDeletedBehindAReplyThatIsRefusedForItsSize(t *testing.T) {
	const elements = 40
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_MEMORY=512MiB"}})
	gateway := (&follower{t: t, clients: map[string]*redis.Client{}}).at(cluster.Gateway.Addr)
	for i := range elements {
		requireReply(t, gateway, fmt.Sprint(i+1), "RPUSH", "{k}list", noise(i, 1_000_000))
	}
	requireReply(t, gateway, "OK", "SET", "{k}text", strings.Repeat("x", mebibyte))
	direct := settlePrimary(t, cluster, "{k}")
	mget := append([]any{"MGET"}, slices.Repeat([]any{"{k}text"}, 130)...)
	for name, plain := range map[string]*redis.Client{"node": direct, "gateway": gateway} {
		for _, commands := range [][][]any{
			{mget},
			{{"MULTI"}, mget, {"EXEC"}},
			{{"LPOP", "{k}list", elements}},
			{{"SORT", "{k}list", "ALPHA", "GET", "#", "GET", "#", "GET", "#", "GET", "#"}},
			{{"MULTI"}, {"SORT", "{k}list", "ALPHA"}, {"DEL", "{k}list"}, {"EXEC"}},
		} {
			pipeline := plain.Pipeline()
			var fetch *redis.Cmd
			for _, words := range commands {
				fetch = pipeline.Do(t.Context(), words...)
			}
			removal := pipeline.Del(t.Context(), "{k}list", "{k}text")
			_, _ = pipeline.Exec(t.Context()) // each command has its error
			if fetch.Err() == nil || !redis.IsTryAgainError(removal.Err()) {
				t.Fatalf("at the %s, %.40v got %v and the DEL behind it %v", name, fmt.Sprint(commands), fetch.Err(), removal)
			}
		}
	}
	requireReply(t, gateway, "2", "EXISTS", "{k}list", "{k}text")

	// Its reply is larger than that of a write may be.
	for name, plain := range map[string]*redis.Client{"node": direct, "gateway": gateway} {
		sorted, err := plain.Do(t.Context(), "SORT", "{k}list", "ALPHA").StringSlice()
		if err != nil || len(sorted) != elements || !slices.IsSorted(sorted) {
			t.Errorf("at the %s, SORT gave %d elements and %v", name, len(sorted), err)
		}
	}
}

// The second block waits behind the first, while those of other partitions take the streams that a connection may have.
func TestPipelinedBlocksWithLongRepliesAreAllDelivered(t *testing.T) {
	const elements = 2000
	cluster := testcluster.Start(t, testcluster.Options{})
	plain, keys := settlePrimary(t, cluster, "{a}"), []string{"{a}1", "{a}2"}
	for tag := 0; len(keys) < 8; tag++ {
		if key := fmt.Sprint("{", tag, "}"); plain.Del(t.Context(), key).Err() == nil {
			keys = append(keys, key)
		}
	}
	for range 3 {
		pipeline := plain.Pipeline()
		var blocks []*redis.Cmd
		for _, key := range keys {
			requireReply(t, plain, fmt.Sprint(elements), append([]any{"RPUSH", key}, slices.Repeat([]any{noise(0, 1000)}, elements)...)...)
			pipeline.Do(t.Context(), "MULTI")
			pipeline.Do(t.Context(), "LRANGE", key, 0, -1)
			pipeline.Do(t.Context(), "DEL", key)
			blocks = append(blocks, pipeline.Do(t.Context(), "EXEC"))
		}
		if _, err := pipeline.Exec(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i, block := range blocks {
			if got := len(block.Val().([]any)[0].([]any)); got != elements {
				t.Fatalf("%s gave %d elements", keys[i], got)
			}
		}
	}
}
