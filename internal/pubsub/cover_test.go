package pubsub

import (
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestASubscriberThatMayHaveMissedAMessageIsEnded(t *testing.T) {
	for name, harm := range map[string]func(*world){
		"two links end":        func(w *world) { w.fail(dead, "subscriber>a", "subscriber>b") },
		"two links are silent": func(w *world) { w.fail(silent, "subscriber>a", "subscriber>b") },
		"one is back before the other is found dead": func(w *world) {
			w.fail(dead, "subscriber>a")
			w.fail(silent, "subscriber>b")
			time.Sleep(patience / 2)
			w.fail(none, "subscriber>a")
		},
		"a set comes and goes before its hub is found dead": func(w *world) {
			w.assign("a b c", "a c", "a b c d e")
			w.fail(dead, "subscriber>b")
			time.Sleep(time.Second)
			w.fail(silent, "subscriber>c")
			w.assign("a b c", "b c", "a b c d e")
			time.Sleep(time.Second)
			w.assign("a d", "a d", "a b c d e")
			time.Sleep(patience / 2)
			w.fail(dead, "subscriber>c")
		},
		"the slot moves out of reach": func(w *world) {
			w.fail(silent, "subscriber>d", "subscriber>e")
			time.Sleep(2 * patience)
			w.assign("c d e", "c d e", "a b c d e")
		},
		"it is cut off with half of the set": func(w *world) {
			w.assign("a b c", "a b", "a b c d e")
			w.fail(silent, "b", "c", "d", "e")
		},
	} {
		inWorld(t, name, func(w *world) {
			r := w.relay("subscriber")
			byChannel, byPattern := w.listen(r, news), w.listen(r, Topic{Pattern, "*"})
			time.Sleep(time.Second)
			harm(w)
			byChannel.expect(ErrMayHaveMissed)
			byPattern.expect(ErrMayHaveMissed)
		})
	}
}

func TestAMajorityThatASubscriberCouldHaveDodgedDoesNotCount(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		w.fail(dead, "subscriber>a", "publisher>b", "publisher>c")
		go func() {
			time.Sleep(time.Second)
			w.fail(dead, "publisher>a")
			time.Sleep(time.Second)
			w.fail(none, "subscriber>a")
			time.Sleep(time.Second)
			w.fail(dead, "subscriber>b")
			w.fail(none, "publisher>b")
		}()
		if _, err := w.publish(w.relay("publisher"), "news", "m"); !errors.Is(err, ErrMayBeSent) {
			w.Errorf("got %v", err)
		}
		l.expect(nil)
	})
}

func TestAHubThatJoinsInMidstreamDoesNotPassTheOthers(t *testing.T) {
	inWorld(t, "", func(w *world) {
		w.fail(dead, "subscriber>c")
		l, publisher := w.listen(w.relay("subscriber"), news), w.relay("publisher")
		w.mustPublish(publisher, "0", 1)
		time.Sleep(time.Second)
		w.fail(silent, "subscriber>a", "subscriber>b")
		w.mustPublish(publisher, "1", 1)
		w.fail(none, "subscriber>c")
		time.Sleep(2 * retryPause)
		w.mustPublish(publisher, "2", 1)
		time.Sleep(retryPause)
		w.fail(none, "subscriber>a", "subscriber>b")
		l.expect(nil, "0", "1", "2")
	})
}

func TestASubscriberOutlastsEachHubInTurn(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, publisher := w.listen(w.relay("subscriber"), news), w.relay("publisher")
		for _, inSync := range []string{"b c a", "c a b", "a b c"} {
			hub := parseSet(inSync)[2]
			w.assign("a b c", inSync, "a b c d e")
			w.fail(dead, hub)
			w.mustPublish(publisher, hub, 1)
			w.fail(none, hub)
			time.Sleep(3 * retryPause)
		}
		l.expect(nil, "a", "b", "c")
	})
}

func TestARelayFindsHubsThatHaveComeBackElsewhere(t *testing.T) {
	inWorld(t, "", func(w *world) {
		r := w.relay("subscriber")
		before := w.listen(r, news)
		w.mustPublish(r, "before", 1)
		for _, hub := range parseSet("a b c") {
			time.Sleep(time.Second)
			w.fail(silent, hub)
		}
		w.assign("d e", "d e", "d e")
		w.setRoutes("d e")
		before.expect(ErrMayHaveMissed, "before")
		after := w.listen(r, news)
		w.mustPublish(r, "after", 1)
		after.expect(nil, "after")
	})
}

func TestARevokedTopicEndsOnlyItsOwnSubscribers(t *testing.T) {
	inWorld(t, "", func(w *world) {
		const denial command.Error = "NOPERM no"
		r := w.relay("subscriber")
		kept, revoked := w.listen(r, news), w.listen(r, Topic{Channel, "chat"})
		for l := range w.hubs["a"].audiences[Channel]["news"] {
			l.Guard = func(_, channel string) error {
				if channel == "chat" {
					return denial
				}
				return nil
			}
			l.Review(l.Guard)
		}
		w.mustPublish(r, "m", 1)
		kept.expect(nil, "m")
		revoked.expect(denial)
	})
}

func TestPatternsThatTakeTooLongTogetherAreRevoked(t *testing.T) {
	inWorld(t, "", func(w *world) {
		r, channel, revoked := w.relay("subscriber"), strings.Repeat("a", command.MaxChannelBytes), new(atomic.Int64)
		const costly = 200
		for i := range costly {
			inbox := NewInbox(func() {}, func(cause error) {
				if errors.Is(cause, errCostlyPattern) {
					revoked.Add(1)
				}
			})
			if err := r.Subscribe(w.Context(), inbox, []Topic{{Pattern, "*" + channel[:len(channel)/2] + strconv.Itoa(i)}}); err != nil {
				w.Fatal(err)
			}
		}
		plain := w.listen(r, Topic{Pattern, "a*aa"})
		if subscribers, err := w.publish(r, channel, "m"); subscribers != 1 || err != nil {
			w.Errorf("it counted %d subscribers: %v", subscribers, err)
		}
		if plain.expect(nil, "m"); revoked.Load() < costly-4 {
			w.Errorf("%d of %d patterns were revoked", revoked.Load(), costly)
		}
	})
}

func TestARelayLeavesAHubOnlyOnceThatKnowsOfItsReplacement(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		tell := func(hubs string) (subscribersAtOld int64) {
			w.assign("b c d", "b c d", hubs)
			return w.hubs["a"].count(news)
		}
		if before, after := tell("b c d e"), tell("a"); before != 1 || after != 0 {
			w.Errorf("the old hub has %d subscribers before it knows, and %d after", before, after)
		}
		l.expect(nil)
	})
}
