package queues

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The limit is met only as the script's entry is applied.
func TestNothingRunsBehindAScriptThatALimitStops(t *testing.T) {
	t.Parallel()
	const pushes = "return redis.call('LPUSH', KEYS[1], 1)"
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{testcluster.SteadyPrimaries}})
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

func TestScriptsThatAreRefusedLeaveOtherClientsWritesAlone(t *testing.T) {
	t.Parallel()
	const writers, refusals = 8, 100
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	c := redis.NewClient(&redis.Options{Addr: cluster.Primary("{q}").Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience, PoolSize: writers + 1})
	defer c.Close()
	var ended atomic.Bool
	var group sync.WaitGroup
	for i := range writers {
		group.Go(func() {
			for sent := int64(1); !ended.Load(); sent++ {
				if count, _ := c.Incr(t.Context(), fmt.Sprint("{q}", i)).Result(); count > sent {
					t.Errorf("%d increments have added %d", sent, count)
					return
				}
			}
		})
	}
	stopped := 0
	for range refusals {
		conn := redis.NewClient(c.Options())
		if redis.IsOOMError(conn.Eval(t.Context(), "redis.call('SET', KEYS[1], string.rep('x', 2^30))", []string{"{q}data"}).Err()) {
			stopped++
		}
		_ = conn.Close()
	}
	ended.Store(true)
	group.Wait()
	if stopped == 0 {
		t.Error("no script met its limit")
	}
}

// Libraries send EVALSHA first, and EVAL once that has failed.
func TestUnknownScriptHoldsNothingBack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	c := connect(t, cluster.Primary("{q}"))
	c.send("INCR {q}").expect(":1")
	c.send("EVALSHA "+strings.Repeat("0", 40)+" 1 {q}", "INCR {q}").expect("-"+string(command.ErrNoScript), ":2")
	c.send("EVAL return(7) 1 {q}").expect(":7")
}
