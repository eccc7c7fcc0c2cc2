package bench

import (
	"context"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
)

const (
	nudgeEvery = time.Millisecond
	// tooManyReplicas makes a WAIT block, which is when a primary polls its replicas.
	tooManyReplicas = 1000
)

// nudgeReplicas is fair play to durable Valkey. WAITAOF polls the replicas
// once, and they often answer before their fsync; it then waits for the next
// poll, up to a second later. So each primary gets an endless series of short
// WAITs, which poll and write nothing, and of PINGs, which wake an idle primary
// so that it sees the WAIT expire.
func nudgeReplicas(options client.Options) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: options.Seeds, Username: options.User, Password: options.Password, TLSConfig: options.TLS,
	})
	var nudgers sync.WaitGroup
	for _, command := range [][]any{{"WAIT", tooManyReplicas, nudgeEvery.Milliseconds()}, {"PING"}} {
		nudgers.Go(func() {
			// A failed nudge costs only time, and the run reports a failing primary.
			for ctx.Err() == nil {
				_ = cluster.ForEachMaster(ctx, func(ctx context.Context, primary *redis.Client) error {
					return repeatForASecond(ctx, primary, command)
				})
				time.Sleep(nudgeEvery)
			}
		})
	}
	return func() {
		cancel()
		nudgers.Wait()
		_ = cluster.Close()
	}
}

// repeatForASecond returns so that its caller can notice new primaries.
func repeatForASecond(ctx context.Context, primary *redis.Client, command []any) error {
	ticker := time.NewTicker(nudgeEvery)
	defer ticker.Stop()
	for end := time.Now().Add(time.Second); time.Now().Before(end); <-ticker.C {
		if err := primary.Do(ctx, command...).Err(); err != nil {
			return err
		}
	}
	return nil
}
