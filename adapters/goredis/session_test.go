package goredis

import (
	"errors"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The tests that all adapters share are in the folder above.
func TestSessions(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	ctx := t.Context()
	gateway := redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr})
	defer gateway.Close()
	direct := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()})
	defer direct.Close()

	for key, client := range map[string]redis.UniversalClient{"gateway": gateway, "cluster": direct} {
		t.Run("each Tx keeps its own watches/"+key, func(t *testing.T) {
			testcluster.Eventually(t, func() error { return client.Set(ctx, key, 0, 0).Err() }) // it is adapted while in use
			Adapt(Adapt(client))
			const writers = 12
			var running sync.WaitGroup
			for range writers {
				running.Go(func() {
					if err := increment(t, client, key); err != nil {
						t.Error(err)
					}
				})
			}
			running.Wait()
			if got, err := client.Get(ctx, key).Int(); got != writers || err != nil {
				t.Errorf("%d increments gave %d, %v", writers, got, err)
			}
			err := client.Watch(ctx, func(tx *redis.Tx) error { return tx.Incr(WithRequestID(ctx, "malformed"), key).Err() }, key)
			if !redis.HasErrorPrefix(err, "invalid request ID") {
				t.Errorf("a write of a Tx under a malformed ID gave %v", err)
			}
		})
		t.Run("a later hook drops no watch/"+key, func(t *testing.T) {
			err := Adapt(client).Watch(ctx, func(tx *redis.Tx) error {
				tx.AddHook(chainEnd{new(hook)}) // it passes everything on
				client.Set(ctx, key, 150, 0)
				_, err := tx.TxPipelined(ctx, func(block redis.Pipeliner) error { return block.Set(ctx, key, 70, 0).Err() })
				return err
			}, key)
			if got := client.Get(ctx, key).Val(); got != "150" || !errors.Is(err, errLateHook) {
				t.Errorf("a block behind a hook on its Tx left %q, and gave %v", got, err)
			}

			client.Do(ctx, "WATCH", key)
			client.AddHook(chainEnd{new(hook)})
			client.Incr(ctx, key)
			_, err = client.TxPipelined(ctx, func(block redis.Pipeliner) error { return block.Set(ctx, key, 70, 0).Err() })
			if got := client.Get(ctx, key).Val(); got != "151" || !errors.Is(err, redis.TxFailedErr) {
				t.Errorf("a block behind a hook on its client left %q, and gave %v", got, err)
			}
		})
	}

	t.Run("a full pool fails all of a pipeline or none", func(t *testing.T) {
		pool := new(fullPool)
		c := Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr, Limiter: pool}))
		defer c.Close()
		c.RPush(ctx, "mail", "letter")
		for round, want := range []error{redis.ErrPoolExhausted, nil} {
			pool.countdown = round + 1
			pipeline := c.Pipeline()
			read, deleted := pipeline.LRange(ctx, "mail", 0, -1), pipeline.Del(ctx, "mail")
			_, _ = pipeline.Exec(ctx) // its commands have the errors
			if !errors.Is(read.Err(), want) || !errors.Is(deleted.Err(), want) || len(read.Val()) != round {
				t.Errorf("with no connection for round %d: %v; %v", round+1, read, deleted)
			}
		}
	})

	t.Run("a refused SELECT keeps a Conn from the data", func(t *testing.T) {
		conn := Adapt(gateway).Conn()
		defer conn.Close()
		if conn.Select(ctx, 1).Err() == nil || conn.Incr(ctx, "selected").Err() == nil {
			t.Error("a write ran in database 0")
		}
		if count, err := gateway.Incr(ctx, "selected").Result(); count != 1 || err != nil {
			t.Errorf("the client's own write gave %d, %v", count, err)
		}
	})
}

func increment(t *testing.T, client redis.UniversalClient, key string) error {
	ctx := t.Context()
	for {
		err := client.Watch(ctx, func(tx *redis.Tx) error {
			count, err := tx.Get(ctx, key).Int()
			if err == nil {
				_, err = tx.TxPipelined(ctx, func(block redis.Pipeliner) error { return block.Set(ctx, key, count+1, 0).Err() })
			}
			return err
		}, key)
		if !errors.Is(err, redis.TxFailedErr) {
			return err
		}
	}
}

// A fullPool denies one connection.
type fullPool struct{ countdown int }

func (p *fullPool) Allow() error {
	if p.countdown--; p.countdown == 0 {
		return redis.ErrPoolExhausted
	}
	return nil
}

func (*fullPool) ReportResult(error) {}
