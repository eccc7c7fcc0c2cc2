package pubsub

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestSilentHubsHoldUpOnlyOneCensus(t *testing.T) {
	for frozen, want := range map[string]struct {
		count int64
		wait  time.Duration
	}{"a": {1, 0}, "a b": {1, lateAfter}, "a b c": {0, longestCensus}} {
		inWorld(t, frozen, func(w *world) {
			w.listen(w.relay("subscriber"), news)
			primary, messages, began := w.relay("primary"), []command.Message{logged(1)}, time.Now()
			w.fail(silent, parseSet(frozen)...)
			for range 3 {
				if count := primary.Reach(messages)[0]; count != want.count || time.Since(began) != want.wait {
					w.Errorf("it counted %d after %v, want %+v", count, time.Since(began), want)
				}
			}
			w.fail(none, parseSet(frozen)...)
			time.Sleep(retryPause)
			if count := primary.Reach(messages)[0]; count != 1 {
				w.Errorf("once the hubs were back, it counted %d", count)
			}
		})
	}
}
