package library

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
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

// The gateway is paused as it waits for an answer, or just after that has come.
func TestPausedGatewayAsksTheShelfOnceAFlushHasEnded(t *testing.T) {
	for _, flushAt := range []time.Duration{FlushPoll / 2, FlushPoll - 1, FlushPoll + 1, 2 * FlushPoll} {
		synctest.Test(t, func(t *testing.T) {
			node, gateway := Library{Cache: new(script.Cache)}, Library{Cache: new(script.Cache)}
			source := script.NewSource([]byte("return 1"))
			gateway.Cache.Add(source)
			cmd, _ := command.Parse([][]byte{[]byte("EVALSHA"), source.Digest[:], []byte("1"), []byte("key")})
			isTrusted := func() bool { return gateway.atHand(&cmd, Use{InBlock: true}) != nil }

			var isPaused atomic.Bool
			link, cut := context.WithCancel(t.Context())
			defer cut()
			resumed := make(chan struct{})
			go gateway.FollowFlushes(0, func(known int64) (int64, error) {
				count := node.AwaitFlush(link, 1, known)
				if isPaused.Load() {
					select {
					case <-resumed:
					case <-link.Done():
					}
				}
				return count, link.Err()
			})
			time.Sleep(10*FlushPoll - 1)
			if !isTrusted() {
				t.Fatal("a gateway that is in touch does not use its cache")
			}
			time.Sleep(2 * time.Nanosecond)
			isPaused.Store(true)
			time.Sleep(flushAt)
			if node.Hear(t.Context(), nil); isTrusted() {
				t.Errorf("it still has a script that was flushed after %v", flushAt)
			}
			resumed <- struct{}{} // it reads only the answer that has waited
			if synctest.Wait(); isTrusted() {
				t.Errorf("an old answer has renewed its lease, with a flush after %v", flushAt)
			}
		})
	}
}
