package pubsub

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestMessageThatItsHubsReadLateIsSentOnlyIfItIsStillWanted(t *testing.T) {
	for name, isWithdrawn := range map[string]bool{"withdrawn": true, "wanted": false} {
		inWorld(t, name, func(w *world) {
			subscriber, r := w.listen(w.relay("s"), news), w.relay("p")
			publish := func(payload string) (withdraw func()) {
				return r.Publish(command.Message{Channel: news.Name, Payload: []byte(payload)}, call.LateWrite, func(int64, error) {})
			}
			w.mustPublish(r, "first", 1)
			w.fail(silent, "p>a", "p>b", "p>c")
			withdraw, want := publish("late"), []string{"first", "late", "young"}
			if time.Sleep(call.LateWrite); isWithdrawn {
				withdraw()
				want = []string{"first", "young"}
			}
			time.Sleep(call.LeaseTime)
			publish("young") // it is read in time, but must not pass the other
			w.fail(none, "p>a", "p>b", "p>c")
			subscriber.expect(nil, want...)
		})
	}
}
