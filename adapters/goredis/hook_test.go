package goredis

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// prefixer stands in for the key prefix that go-redis lacks.
type prefixer struct{}

func (prefixer) DialHook(next redis.DialHook) redis.DialHook { return next }

func (prefixer) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		addPrefix(cmd)
		return next(ctx, cmd)
	}
}

func (prefixer) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		addPrefix(cmds...)
		return next(ctx, cmds)
	}
}

func addPrefix(cmds ...redis.Cmder) {
	for _, cmd := range cmds {
		if name := cmd.Name(); name == "get" || name == "set" {
			cmd.Args()[1] = "game:" + text(cmd.Args()[1])
		}
	}
}

type autoPipelining interface {
	AutoPipelineWithOptions(*redis.AutoPipelineOptions) (*redis.AutoPipeliner, error)
	AsyncAutoPipeline() (*redis.AutoPipeliner, error)
}

func TestHooks(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	ctx := t.Context()
	for mode, seed := range map[string]string{"gateway": cluster.Gateway.Addr, "cluster": cluster.Nodes[0].Addr} {
		proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
		dial := func(t *testing.T) redis.UniversalClient {
			c := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{seed}, IsClusterMode: mode == "cluster", Dialer: proxy.Dialer(proxies.Addresses)})
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		// countTwice increments the test's key twice through an AutoPipeliner, and returns the second result.
		countTwice := func(ctx context.Context, t *testing.T, fullDuplex bool) (int64, error) {
			auto, err := Adapt(dial(t)).(autoPipelining).AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: fullDuplex})
			if err != nil {
				t.Fatal(err)
			}
			auto.Incr(ctx, t.Name())
			return auto.Incr(ctx, t.Name()).Result()
		}
		event := WithRequestID(ctx, client.NewRequestID(time.Now(), "event"))

		t.Run("the program's own see a command once/"+mode, func(t *testing.T) {
			c := dial(t)
			c.AddHook(prefixer{})
			Adapt(c).Set(ctx, mode, "value", 0)
			pipeline := c.Pipeline()
			gets := []*redis.StringCmd{c.Get(ctx, mode), pipeline.Get(ctx, mode), pipeline.Get(ctx, mode)}
			_, _ = pipeline.Exec(ctx) // its commands have the errors
			for _, get := range gets {
				if get.Val() != "value" {
					t.Error(get)
				}
			}
		})
		t.Run("a pipeline's messages keep their order, and go together/"+mode, func(t *testing.T) {
			const count = 50
			c := Adapt(dial(t))
			subscription := dial(t).Subscribe(ctx, mode)
			defer subscription.Close()
			_, confirmation := subscription.Receive(ctx)
			pipeline := c.Pipeline()
			for i := range count {
				pipeline.Publish(ctx, mode, i)
			}
			pipeline.Incr(ctx, t.Name())
			_, err := pipeline.Exec(ctx)
			if sent := proxies.TakeRequests(); errors.Join(confirmation, err) != nil || !strings.Contains(sent, "PIPELINE\r\n$2\r\n50\r\n") {
				t.Fatalf("sent %q: %v, %v", sent, confirmation, err)
			}
			for i := range count {
				if message, err := subscription.ReceiveMessage(ctx); err != nil || message.Payload != strconv.Itoa(i) {
					t.Fatalf("message %d is %v, %v", i, message, err)
				}
			}
		})
		t.Run("an AutoPipeliner keeps the caller's ID/"+mode, func(t *testing.T) {
			if count, err := countTwice(event, t, false); count != 1 || err != nil {
				t.Errorf("one event, handled twice, gave %d, %v", count, err)
			}
		})
		t.Run("an AutoPipeliner's callers keep their own errors/"+mode, func(t *testing.T) {
			auto, err := Adapt(dial(t)).(autoPipelining).AsyncAutoPipeline()
			if err != nil {
				t.Fatal(err)
			}
			var counts []*redis.IntCmd
			for i := range 200 {
				auto.Get(ctx, "absent")
				counts = append(counts, auto.Incr(ctx, t.Name()+strconv.Itoa(i)))
			}
			for _, count := range counts {
				if count.Val() != 1 || count.Err() != nil {
					t.Fatal(count)
				}
			}
		})
		t.Run("a full-duplex AutoPipeliner sends nothing/"+mode, func(t *testing.T) {
			for _, scope := range []context.Context{ctx, event} {
				if _, err := countTwice(scope, t, true); !errors.Is(err, errFullDuplex) {
					t.Errorf("a write gave %v", err)
				}
			}
			if count := dial(t).Get(ctx, t.Name()); !errors.Is(count.Err(), redis.Nil) {
				t.Error(count)
			}
		})
		t.Run("a writer gets one whole reply/"+mode, func(t *testing.T) {
			c, written := Adapt(dial(t)), new(strings.Builder)
			c.Set(ctx, t.Name(), "whole", 0)
			proxies.Inject(proxy.Fault{Marker: "GETEX", Reply: "-TRYAGAIN not now\r\n", Times: 1})
			if err := c.Process(ctx, redis.NewRawWriteToCmd(ctx, written, "GETEX", t.Name())); err != nil || written.String() != "$5\r\nwhole\r\n" {
				t.Errorf("it got %q, %v", written, err)
			}
		})
		t.Run("a block that is spelled out in a pipeline/"+mode, func(t *testing.T) {
			c := Adapt(dial(t))
			run := func() *redis.Cmd {
				pipeline := c.Pipeline()
				pipeline.Do(ctx, "watch", t.Name())
				pipeline.Do(ctx, "multi")
				pipeline.Do(ctx, "incrby", t.Name(), 10)
				exec := pipeline.Do(ctx, "exec")
				_, _ = pipeline.Exec(ctx) // its commands have the errors
				return exec
			}
			proxies.Inject(proxy.Fault{Marker: "WATCHTOKEN", Reply: "-NOPERM not this key\r\n", Times: 1})
			if exec := run(); !errors.Is(exec.Err(), errNoWatch) {
				t.Errorf("behind a WATCH that failed: %v", exec)
			}
			if counts, err := run().Int64Slice(); err != nil || len(counts) != 1 || counts[0] != 10 {
				t.Errorf("EXEC gave %v, %v", counts, err)
			}
		})
	}
}
