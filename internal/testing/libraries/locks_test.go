package libraries

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const workers = 8

// throughFailover has each worker do so many turns, and kills the primary of a key a third of the way through.
func throughFailover(t *testing.T, cluster *testcluster.Cluster, key string, turns int, turn func() error) {
	primary, due := cluster.Primary(key), make(chan struct{})
	var done atomic.Int64
	group, ended := errgroup.WithContext(t.Context())
	for range workers {
		group.Go(func() (err error) {
			for i := 0; i < turns && err == nil; i++ {
				if err = turn(); done.Add(1) == int64(workers*turns/3) {
					close(due)
				}
			}
			return err
		})
	}
	select {
	case <-due:
		primary.Kill()
	case <-ended.Done():
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestRedsyncLockHasOneHolderThroughAFailover(t *testing.T) {
	t.Parallel()
	const turns = 25
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway, ctx := plain(t, cluster.Gateway), t.Context()
	locks := redsync.New(goredis.NewPool(gateway))
	expect(t, gateway, "OK", "SET", "gold", 0)
	throughFailover(t, cluster, "vault", turns, func() error {
		lock := locks.NewMutex("vault", redsync.WithExpiry(time.Hour), redsync.WithTries(10_000), redsync.WithRetryDelay(10*time.Millisecond))
		if err := lock.Lock(); err != nil {
			return err
		}
		gold, err := gateway.Get(ctx, "gold").Int()
		extended, extendErr := lock.Extend()
		err = errors.Join(err, extendErr, gateway.Set(ctx, "gold", gold+1, 0).Err())
		released, releaseErr := lock.Unlock()
		if !extended || !released {
			err = errors.Join(err, fmt.Errorf("extended: %v, released: %v", extended, released))
		}
		return errors.Join(err, releaseErr)
	})
	expect(t, gateway, fmt.Sprint(workers*turns), "GET", "gold")
}

func TestRateLimiterAllowsExactlyItsBurstThroughAFailover(t *testing.T) {
	t.Parallel()
	const turns, burst = 250, 1500
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, DefaultTimeouts: true})
	limiter := redis_rate.NewLimiter(plain(t, cluster.Gateway))
	var allowed atomic.Int64
	throughFailover(t, cluster, "rate:chat", turns, func() error {
		result, err := limiter.Allow(t.Context(), "chat", redis_rate.Limit{Rate: 1, Period: 24 * time.Hour, Burst: burst})
		if err == nil {
			allowed.Add(int64(result.Allowed))
		}
		return err
	})
	if allowed.Load() != burst {
		t.Errorf("a limit of %d let %d through", burst, allowed.Load())
	}
}
