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
