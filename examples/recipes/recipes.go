// Package recipes shows how to add points exactly once with stock Redis clients: go-redis and
// rueidis here, redis-py in once.py, and ioredis and node-redis in once.mjs.
//
// All but rueidis have an adapter, to which the recipe gives the event's ID. The recipe for rueidis shows what a
// library without one needs: it wraps the write in ONCE, names the key so that the command goes
// straight to the right node, and repeats the very same command until it has a definite answer.
// The tests run every library against a real cluster, directly and through the gateway.
package recipes

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"lanternfall.example/tallow/adapters/goredis"
)

// GoRedis adds points to a member's score once for each id, and returns the new score.
// It adapts the client, whose other writes then count once too.
func GoRedis(ctx context.Context, client redis.UniversalClient, id, board string, points int64, member string) (float64, error) {
	return goredis.Adapt(client).ZIncrBy(goredis.WithRequestID(ctx, id), board, float64(points), member).Result()
}

// Rueidis adds points to a member's score once for each id, and returns the new score.
// Make the client with DisableCache: Tallow has no client tracking.
func Rueidis(ctx context.Context, client rueidis.Client, id, board string, points int64, member string) (float64, error) {
	for {
		command := client.B().Arbitrary("ONCE", id, "ZINCRBY").Keys(board).Args(strconv.FormatInt(points, 10), member).Build()
		score, err := client.Do(ctx, command).AsFloat64()
		if _, isReply := rueidis.IsRedisErr(err); !again(ctx, err, isReply) {
			return score, err
		}
	}
}

// again reports, after a short pause, whether to repeat a command: when
// the connection failed, or the reply says so, and until the context ends.
func again(ctx context.Context, err error, isReply bool) bool {
	if err == nil {
		return false
	}
	code, _, _ := strings.Cut(err.Error(), " ")
	if isReply && code != "UNKNOWN" && code != "TRYAGAIN" && code != "CLUSTERDOWN" && code != "MOVED" {
		return false
	}
	select {
	case <-time.After(50 * time.Millisecond):
		return true
	case <-ctx.Done():
		return false
	}
}
