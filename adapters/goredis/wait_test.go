package goredis

import (
	"context"
	"fmt"
	"strings"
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

// The pop has run, and its reply is kept from the client until the context has ended.
func TestPopThatHasRunOutlastsItsContext(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	direct := Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr}))
	defer direct.Close()
	for _, pop := range [][]any{{"lpop", "q"}, {"blpop", "q", 0}, {"eval", "return redis.call('LPOP', KEYS[1])", 1, "q"}} {
		proxies := proxy.Start(t, []string{cluster.Gateway.Addr})
		c := Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr, Dialer: proxy.Dialer(proxies.Addresses)}))
		defer c.Close()
		if err := c.RPush(t.Context(), "q", "job").Err(); err != nil {
			t.Fatal(err)
		}
		proxies.Inject(proxy.Fault{Marker: pop[0].(string), Mutes: true, Times: 1})
		ctx, cancel := context.WithCancel(t.Context())
		popped := make(chan *redis.Cmd)
		go func() { popped <- c.Do(ctx, pop...) }()
		testcluster.Eventually(t, func() error {
			if left, err := direct.LLen(t.Context(), "q").Result(); err != nil || left > 0 {
				return fmt.Errorf("%d jobs are left (%w)", left, err)
			}
			return nil
		})
		cancel()
		proxies.Cut()
		if cmd := <-popped; !strings.Contains(fmt.Sprint(cmd.Val()), "job") {
			t.Errorf("%s gave %v, %v", pop, cmd.Val(), cmd.Err())
		}
	}
}
