package pubsub

import (
	"fmt"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestABurstThatOneHubBringsFirstEndsNoSubscriber(t *testing.T) {
	for _, burst := range []struct{ patterns, channels, messages int }{{300, 1, 400}, {300, 700, 700}, {1, 1, 70_000}} {
		inWorld(t, fmt.Sprintf("%+v", burst), func(w *world) {
			r, publisher := w.relay("s"), w.relay("p")
			var listeners []listener
			for i := range burst.patterns {
				listeners = append(listeners, w.listen(r, Topic{Pattern, fmt.Sprintf("[c%d]*", i)}))
			}
			time.Sleep(time.Second)
			w.fail(silent, "s>b", "s>c")
			for i := range burst.messages {
				publisher.Publish(command.Message{Channel: fmt.Sprint("c", i%burst.channels)}, call.LateWrite, func(int64, error) {})
			}
			time.Sleep(time.Second)
			w.fail(none, "s>b", "s>c")
			time.Sleep(3 * patience)
			for _, l := range listeners {
				if got := len(l.inbox.TakeAll()); got != burst.messages || len(l.ended) > 0 {
					w.Fatalf("a subscriber got %d messages and %d errors", got, len(l.ended))
				}
			}
		})
	}
}
