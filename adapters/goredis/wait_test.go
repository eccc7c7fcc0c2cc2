package goredis

import (
	"context"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestAWaitThatLeavesASilentServerFreesItsConnection(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	for mode, seed := range map[string]string{"gateway": cluster.Gateway.Addr, "cluster": cluster.Nodes[0].Addr} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience) // less than a round
			defer cancel()
			proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
			c := Adapt(redis.NewUniversalClient(&redis.UniversalOptions{
				Addrs: []string{seed}, IsClusterMode: mode == "cluster", Dialer: proxy.Dialer(proxies.Addresses), PoolSize: 1,
			}))
			defer c.Close()
			if err := c.RPush(ctx, mode, "first", "second").Err(); err != nil {
				t.Fatal(err)
			}
			proxies.Inject(proxy.Fault{Marker: "blpop", Mutes: true, Times: 1, Next: &proxy.Fault{Marker: "\nPING\r", Mutes: true, Times: 1}})
			if popped, err := c.BLPop(ctx, 0, mode).Result(); err != nil || popped[1] != "first" {
				t.Errorf("the pop gave %q, %v", popped, err)
			}
		})
	}
}
