package pubsub

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
)

// An oldSite reaches only some hubs, which are of release 0.3 and have lost their subscribers.
type oldSite struct {
	site
	reached []string
}

func (s oldSite) Dial(_ context.Context, hub string) (net.Conn, error) {
	if !slices.Contains(s.reached, hub) {
		return nil, net.ErrClosed
	}
	ours, theirs := net.Pipe()
	go func() {
		for tag, requests := 0, resp.NewReader(theirs); ; tag++ {
			request, err := valueOf(requests.ReadRaw())
			if err != nil {
				return
			}
			reply := ":0"
			if request.Elements[0].Text() == askClock {
				reply = "-" + string(errBadRequest)
			}
			_, _ = fmt.Fprintf(theirs, ":%d\r\n%s\r\n", tag, reply)
		}
	}()
	return ours, nil
}

func TestHubsOfTheLastReleaseNeedAMajorityToo(t *testing.T) {
	inWorld(t, "", func(w *world) {
		reaching := func(hubs ...string) *Relay { return NewRelay(w.Context(), oldSite{site{w, "publisher"}, hubs}) }
		if _, err := w.publish(reaching("a"), "news", "m"); !errors.Is(err, ErrMayBeSent) {
			w.Errorf("with one hub, got %v", err)
		}
		w.mustPublish(reaching("a", "b"), "m", 0)
	})
}
