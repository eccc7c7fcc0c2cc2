package queues

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The limit is met only as the script's entry is applied.
func TestNothingRunsBehindAScriptThatALimitStops(t *testing.T) {
	t.Parallel()
	const pushes = "return redis.call('LPUSH', KEYS[1], 1)"
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	for _, server := range []*testcluster.Process{cluster.Gateway, nil} {
		testcluster.Eventually(t, func() error { // a crowded machine may refuse the script for another reason
			c := redis.NewClient(&redis.Options{Addr: cmp.Or(server, cluster.Primary("{q}")).Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience})
			defer c.Close()
			if err := c.Eval(t.Context(), pushes, []string{"{q}earlier"}).Err(); err != nil {
				return err
			}
			pipeline := c.Pipeline()
			pipeline.Do(t.Context(), "TALLOW", "PIPELINE", 2)
			stopped := pipeline.Eval(t.Context(), "redis.call('SET', KEYS[1], string.rep('x', 2^30))", []string{"{q}data"})
			push := pipeline.Eval(t.Context(), pushes, []string{"{q}"})
			_, _ = pipeline.Exec(t.Context())
			if push.Err() == nil {
				t.Fatalf("the push ran behind a script that got %v", stopped.Err())
			}
			if !redis.IsOOMError(stopped.Err()) {
				return fmt.Errorf("the script got %w", stopped.Err())
			}
			return c.Eval(t.Context(), pushes, []string{"{q}later"}).Err()
		})
	}
	connect(t, cluster.Gateway).send("EXISTS {q}").expect(":0")
}
