package pubsub

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// eachFault has the steps by which a slot comes to do without hub a.
var eachFault = map[string][]func(*world){
	"kill":              {strikeBackup(dead), dropA, reviveA, restoreA},
	"pause":             {strikeBackup(silent), dropA, reviveA, restoreA},
	"kill the primary":  {strikePrimary(dead), reviveA, restoreA},
	"pause the primary": {strikePrimary(silent), reviveA, restoreA},
	"cut from the primary": {
		func(w *world) { w.fail(silent, "subscriber>a", "publisher>a") }, func(*world) {}, func(w *world) { w.fail(none, "subscriber>a", "publisher>a") },
	},
	"cut": {func(w *world) { w.fail(silent, "subscriber>a", "publisher>b") }, func(w *world) { w.fail(none, "subscriber>a", "publisher>b") }},
	"move": {
		func(w *world) { w.assign("a b c d e", "a b c", "a b c d e") },
		func(w *world) { w.assign("a b c d e", "a b c d e", "a b c d e") },
		func(w *world) { w.assign("c d e", "c d e", "b c d e") },
	},
}

func strikeBackup(how fault) func(*world) {
	return func(w *world) {
		w.assign("a b c", "b a c", "a b c d e")
		w.fail(how, "a")
	}
}

func strikePrimary(how fault) func(*world) {
	const failoverTime = 350 * time.Millisecond
	return func(w *world) {
		w.fail(how, "a")
		time.AfterFunc(failoverTime, func() { w.tell(w.record("a b c", "b c"), "b c d e") })
	}
}

func reviveA(w *world)  { w.fail(none, "a") }
func dropA(w *world)    { w.assign("a b c", "b c", "b c d e") }
func restoreA(w *world) { w.assign("a b c", "a b c", "a b c d e") }

func TestEachMessageComesOnceInOrderAndSoonThroughEachFault(t *testing.T) {
	for name, steps := range eachFault {
		for _, pace := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
			inWorld(t, fmt.Sprint(name, " ", pace), func(w *world) {
				subscriber, publisher := w.relay("subscriber"), w.relay("publisher")
				listeners, wanted := []listener{w.listen(subscriber, news), w.listen(subscriber, Topic{Pattern, "n*"})}, [][]string{nil, nil}
				for _, step := range steps {
					step(w)
					for range 20 {
						payload, began := strconv.Itoa(len(wanted[0])), time.Now()
						for i := range wanted {
							wanted[i] = append(wanted[i], payload)
						}
						publisher.Publish(command.Message{Channel: news.Name, Payload: []byte(payload)}, call.LateWrite, func(_ int64, err error) {
							if err != nil || time.Since(began) > lateAfter+retryPause {
								w.Errorf("message %s took %v: %v", payload, time.Since(began), err)
							}
						})
						time.Sleep(pace)
					}
					began := time.Now()
					listeners, wanted = append(listeners, w.listen(subscriber, news), w.listen(subscriber, Topic{Pattern, "*"})), append(wanted, nil, nil)
					if time.Since(began) > 2*(lateAfter+retryPause) {
						w.Errorf("two subscriptions took %v", time.Since(began))
					}
				}
				for i, l := range listeners {
					l.expect(nil, wanted[i]...)
				}
			})
		}
	}
}

func TestHubThatMissedAMessageDoesNotOvertakeItsHeldCopies(t *testing.T) {
	inWorld(t, "a new audience", func(w *world) {
		r := w.relay("subscriber")
		l := w.listen(r, news)
		bring := func(hub string, number uint64) {
			r.locked(func() {
				s, body := stamp{id: command.MessageID{Source: 1, Number: number}, at: r.now()}, messageBody([]byte(news.Name), fmt.Append(nil, number))
				r.merge(r.audienceOf(news), r.uplinks[hub], arrival{s, news.slot(), Frame{Body: body}})
			})
		}
		bring("a", 1)
		bring("b", 3)
		bring("c", 2)
		bring("a", 4)
		bring("b", 5)
		l.expect(nil, "1", "2", "3", "4", "5")
	})
}

func TestQuestionsAreAnsweredThroughEachFault(t *testing.T) {
	for name, steps := range eachFault {
		inWorld(t, name, func(w *world) {
			asker := w.relay("publisher")
			w.listen(w.relay("subscriber"), news)
			for _, step := range steps {
				step(w)
				began := time.Now()
				counts, countErr := asker.Counts(w.Context(), []Topic{news})
				names, namesErr := asker.Names(w.Context(), Channel, "*")
				if got := fmt.Sprint(counts, countErr, names, namesErr); got != "[1] <nil> [news] <nil>" || time.Since(began) > lateAfter {
					w.Errorf("got %s after %v", got, time.Since(began))
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAMessageThatAMinorityHasTakenIsNotPublished(t *testing.T) {
	for name, how := range map[string]fault{"dead": dead, "silent": silent} {
		inWorld(t, name, func(w *world) {
			w.fail(how, "a>b", "a>c")
			if _, err := w.publish(w.hubs["a"].own, "news", "m"); !errors.Is(err, ErrMayBeSent) {
				w.Errorf("with one hub, got %v", err)
			}
			w.fail(how, "a", "b", "c")
			if _, err := w.publish(w.relay("publisher"), "news", "m"); !errors.Is(err, ErrNoHub) {
				w.Errorf("with none, got %v", err)
			}
		})
	}
}

func TestARefusedMessageNeverLeaves(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, publisher := w.listen(w.relay("subscriber"), news), w.relay("publisher")
		w.mustPublish(publisher, "first", 1)
		time.Sleep(staleAfter)
		w.fail(silent, "publisher>a", "publisher>b", "publisher>c")
		if _, err := w.publish(publisher, "news", "refused"); !errors.Is(err, ErrNoHub) {
			w.Errorf("got %v", err)
		}
		w.fail(none, "publisher>a", "publisher>b", "publisher>c")
		l.expect(nil, "first")
	})
}

func TestAHubWithAnOldMapPublishesToThoseWhoHaveNeverHeardOfIt(t *testing.T) {
	inWorld(t, "", func(w *world) {
		w.assign("b c d", "b c d", "b c d e")
		w.fail(dead, "subscriber>a")
		l := w.listen(w.relay("subscriber"), news)
		w.mustPublish(w.hubs["a"].own, "m", 1)
		l.expect(nil, "m")
	})
}

func TestAMessageIsNotPassedByOneThatItHasCaused(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, first := w.listen(w.relay("subscriber"), news), w.relay("first")
		w.mustPublish(first, "0", 1)
		time.Sleep(lateAfter)
		w.fail(silent, "first>c", "subscriber>a", "subscriber>b")
		time.AfterFunc(lateAfter/2, func() { w.fail(none, "first>c") })
		w.mustPublish(first, "1", 1)
		w.mustPublish(w.relay("second"), "2", 1)
		synctest.Wait()
		w.fail(none, "subscriber>a", "subscriber>b")
		l.expect(nil, "0", "1", "2")
	})
}

func TestAFrozenHubIsOwedLittle(t *testing.T) {
	for role, freeze := range map[string]func(*world){"backup": strikeBackup(silent), "primary": strikePrimary(silent)} {
		inWorld(t, role, func(w *world) {
			publisher, payload := w.relay("publisher"), string(make([]byte, 1<<20))
			w.mustPublish(publisher, "", 0)
			freeze(w)
			for range 64 {
				w.mustPublish(publisher, payload, 0)
			}
			publisher.locked(func() {
				if l := publisher.uplinks["a"]; l.queuedBytes+l.sentBytes > 3*windowBytes {
					w.Errorf("its link holds %d bytes", l.queuedBytes+l.sentBytes)
				}
			})
		})
	}
}

func TestARelayOfRelease03IsRefused(t *testing.T) {
	inWorld(t, "", func(w *world) {
		out := NewInbox(func() {}, nil)
		w.hubs["a"].Open(out).Handle([][]byte{[]byte(askSubscribe), nil, []byte("news"), []byte("1")})
		if frames := out.TakeAll(); len(frames) != 1 || !strings.Contains(string(frames[0].Head)+string(frames[0].Body), string(errOldRelay)) {
			w.Errorf("it got %+v", frames)
		}
	})
}

func TestAMessageIsNotGivenUpWithAnOlderOne(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, publisher := w.listen(w.relay("subscriber"), news), w.relay("p")
		w.fail(dead, "p>a", "p>b", "p>c")
		publisher.Publish(command.Message{Channel: news.Name, Payload: []byte("older")}, call.LateWrite, func(int64, error) {})
		time.Sleep(patience / 2)
		time.AfterFunc(3*patience/4, func() { w.fail(none, "p>a", "p>b", "p>c") })
		w.mustPublish(publisher, "newer", 1)
		l.expect(nil, "newer")
	})
}
