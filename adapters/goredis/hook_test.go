package goredis

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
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

// A pipelineLog has the length of each pipeline that starts with PUBLISH.
type pipelineLog struct {
	prefixer
	lengths []int
}

func (l *pipelineLog) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		if cmds[0].Name() == "publish" {
			l.lengths = append(l.lengths, len(cmds))
		}
		return next(ctx, cmds)
	}
}

type autoPipelining interface {
	AutoPipelineWithOptions(*redis.AutoPipelineOptions) (*redis.AutoPipeliner, error)
}

func TestHooks(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	ctx := t.Context()
	for mode, seed := range map[string]string{"gateway": cluster.Gateway.Addr, "cluster": cluster.Nodes[0].Addr} {
		dial := func(t *testing.T) redis.UniversalClient {
			c := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{seed}, IsClusterMode: mode == "cluster"})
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
		t.Run("a pipeline's messages keep their order, and go to a gateway together/"+mode, func(t *testing.T) {
			const count = 50
			c, sent := Adapt(dial(t)), new(pipelineLog)
			c.AddHook(sent)
			subscription := dial(t).Subscribe(ctx, mode)
			defer subscription.Close()
			_, confirmation := subscription.Receive(ctx)
			pipeline := c.Pipeline()
			for i := range count {
				pipeline.Publish(ctx, mode, i)
			}
			pipeline.Incr(ctx, t.Name())
			want := map[string][]int{"gateway": {count}, "cluster": slices.Repeat([]int{1}, count)}[mode]
			if _, err := pipeline.Exec(ctx); errors.Join(confirmation, err) != nil || !slices.Equal(sent.lengths, want) {
				t.Fatalf("sent pipelines of %v: %v, %v", sent.lengths, confirmation, err)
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
		t.Run("a full-duplex AutoPipeliner sends a write once/"+mode, func(t *testing.T) {
			if count, err := countTwice(ctx, t, true); count != 2 || err != nil {
				t.Errorf("two increments gave %d, %v", count, err)
			}
			if _, err := countTwice(event, t, true); !errors.Is(err, errFullDuplex) {
				t.Errorf("a write under the caller's ID gave %v", err)
			}
		})
	}
}
