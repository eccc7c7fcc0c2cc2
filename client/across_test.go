package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func dialPatiently(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	c, err := client.New(client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Patient: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func increment(key string) client.Command { return client.Command{"INCR", key} }

func TestGuardsCoverABlockAcrossSlots(t *testing.T) {
	c, ctx := dialPatiently(t, testcluster.Start(t, testcluster.Options{})), t.Context()
	once := c.Once(client.NewRequestID(time.Now(), "match"))
	for range 2 {
		if reply, err := once.Multi(ctx, increment("a"), increment("b").IfVersion(0)); reply.String() != "*[:1 :1]" {
			t.Fatalf("got %v, %v", reply, err)
		}
	}
	watching, err := c.Watch(ctx, "a", "elsewhere")
	if err := errors.Join(err, c.Set(ctx, "elsewhere", "text", 0)); err != nil {
		t.Fatal(err)
	}
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	for _, test := range []struct {
		ctx    context.Context
		caller client.Caller
		last   client.Command
		want   error
	}{
		{ctx, watching, increment("b"), client.ErrConflict},
		{ctx, c.Caller, increment("b").IfVersion(0), client.ErrConflict},
		{ctx, c.Caller, client.Command{"LPOP", "elsewhere"}.Strict(), client.ErrWrongType},
		{ctx, once, increment("b"), client.ErrIDReused},
		{ctx, c.Once(client.NewRequestID(time.Now().Add(-time.Hour), "old")), increment("b"), client.ErrIDExpired},
		{ctx, c.Once(client.NewRequestID(time.Now().Add(time.Hour), "early")), increment("b"), client.Error("ERR")},
		{ctx, c.Once("undated"), increment("b"), client.Error("ERR")},
		{ctx, c.Caller, client.Command{"SORT", "list", "STORE", "b"}, client.ErrCrossSlot},
		{cancelled, c.Stream(), increment("b"), context.Canceled},
	} {
		if _, err := test.caller.Multi(test.ctx, increment("a"), increment("c"), test.last); !errors.Is(err, test.want) {
			t.Errorf("%v: got %v, want %v", test.last, err, test.want)
		}
	}
	if reply, err := c.Multi(ctx, client.Command{"MGET", "a", "b", "c"}); reply.String() != `*[*["1" "1" _]]` {
		t.Errorf("the refused blocks have left %v, %v", reply, err)
	}
}

func TestStreamKeepsOrderAroundBlocksAcrossSlots(t *testing.T) {
	const rounds = 150
	cluster := testcluster.Start(t, testcluster.Options{})
	stream, primary := dialPatiently(t, cluster).Stream(), cluster.Primary("b")
	outcomes := make(chan error, 4*rounds)
	expect := func(format string, numbers ...any) client.Callback {
		return func(reply client.Reply, err error) {
			if want := fmt.Sprintf(format, numbers...); err == nil && reply.String() != want {
				err = fmt.Errorf("got %v, want %s", reply, want)
			}
			outcomes <- err
		}
	}
	for i := range rounds {
		stream.Send(t.Context(), expect(":%d", 2*i+1), "INCR", "b")
		stream.SendMulti(t.Context(), expect("*[:%d :%d]", 2*i+1, 2*i+2), increment("a"), increment("b"))
		stream.Send(t.Context(), expect(`"%d"`, 2*i+2), "GET", "b")
		stream.Send(t.Context(), expect(":%d", 2*i+2), "INCR", "a")
	}
	for i := range cap(outcomes) {
		if i == rounds {
			primary.Kill()
		}
		if err := <-outcomes; err != nil {
			t.Fatal(err)
		}
	}
}

func TestWorkersOnTheSameTwoKeysTakeTurns(t *testing.T) {
	const workers, turns = 200, 3
	cluster := testcluster.Start(t, testcluster.Options{})
	clients := []*client.Client{dialPatiently(t, cluster), dialPatiently(t, cluster), dialPatiently(t, cluster)}
	var served, committed atomic.Int64
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			keys := []string{"a", "b"} // half of them put each first
			// Nobody stops until all have had their turns.
			for turn := 1; served.Load() < workers && !t.Failed(); turn++ {
				reply, err := clients[worker%len(clients)].Multi(t.Context(), increment(keys[worker%2]), increment(keys[1-worker%2]))
				if counts, _ := reply.Strings(); err != nil || counts[0] != counts[1] {
					t.Errorf("got %v, %v", reply, err)
				}
				if committed.Add(1) == 10*workers*turns {
					t.Errorf("after ten times their share of blocks, %d workers have not had it", workers-served.Load())
				}
				if turn == turns {
					served.Add(1)
				}
			}
		})
	}
	running.Wait()
	if count, err := clients[0].Get(t.Context(), "b"); count != fmt.Sprint(committed.Load()) {
		t.Errorf("%d blocks committed, and the count is %s, %v", committed.Load(), count, err)
	}
	t.Logf("%d blocks", committed.Load())
}
