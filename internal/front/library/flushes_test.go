package library

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/script"
)

func TestFlushEndsOnceTheGatewaysHaveEmptiedTheirCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Millisecond
		node, gateway := Library{Cache: new(script.Cache)}, Library{Cache: new(script.Cache)}
		link, cut := context.WithCancel(t.Context())
		follow := func(link context.Context, connection uint64, known int64) int64 {
			return gateway.FollowFlushes(known, func(known int64) (int64, error) {
				defer time.Sleep(delay)
				return node.AwaitFlush(link, connection, known), link.Err()
			})
		}
		known := make(chan int64)
		go func() { known <- follow(link, 1, 0) }()
		flush := func() (took time.Duration, cached int) {
			gateway.Cache.Add(script.NewSource([]byte("return 1")))
			time.Sleep(FlushPoll * 3 / 2)
			began := time.Now()
			node.Hear(t.Context(), nil)
			cached, _ = gateway.Cache.Size()
			return time.Since(began), cached
		}
		if took, cached := flush(); took != delay || cached > 0 {
			t.Errorf("the flush took %v, and left %d scripts", took, cached)
		}
		cut()
		last := <-known
		if took, cached := flush(); took > 0 || cached == 0 {
			t.Errorf("with the gateway gone, the flush took %v, and left %d scripts", took, cached)
		}
		link, cut = context.WithTimeout(t.Context(), FlushPoll)
		defer cut()
		follow(link, 2, last)
		if cached, _ := gateway.Cache.Size(); cached > 0 {
			t.Error("the gateway has not heard of the flush that it missed")
		}
	})
}
