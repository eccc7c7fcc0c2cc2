package pubsub

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestAMessagePassesOnceHoweverMuchIsForgotten(t *testing.T) {
	for _, others := range []struct{ count, sources uint64 }{
		{0, 1}, {messageGeneration, 1}, {3 * messageGeneration, 1}, {4 * laneGeneration, 4 * laneGeneration}, {2 * messageGeneration, 4 * laneGeneration},
	} {
		f, now := newDuplicateFilter(), instant(0)
		admit := func(source, number uint64, at instant) bool {
			now++
			f.trim(now)
			return f.admit(stamp{id: command.MessageID{Source: source, Number: number}, at: at}, 0, news) < duplicate
		}
		if !admit(1, 1, 0) || !admit(1, 3, 0) || !admit(1, 2, 0) {
			t.Fatal("a new message was dropped")
		}
		for number := range others.count {
			if !admit(2+number%others.sources, number+1, now) {
				t.Fatalf("message %d of %+v was dropped", number, others)
			}
		}
		if admit(1, 1, 0) || admit(1, 2, 0) || admit(1, 3, 0) {
			t.Errorf("after %+v, a message passed twice", others)
		}
		if !admit(1, 4, now) {
			t.Errorf("after %+v, a new message was dropped", others)
		}
		lanes := len(f.recent.highest) + len(f.older.highest) + len(f.forgotten.highest) + len(f.longForgotten.highest)
		if messages := len(f.recent.passed) + len(f.older.passed); messages > 2*messageGeneration || lanes > 4*laneGeneration {
			t.Errorf("%d messages and %d lanes are remembered", messages, lanes)
		}
	}
}

// A repeat is dated by the cluster's time, so it may seem younger than a subscription that followed it.
func TestARepeatFollowsALaterMessageOnlyIfItIsSurelyOwed(t *testing.T) {
	inWorld(t, "", func(w *world) {
		r := w.relay("subscriber")
		byChannel, byPattern, subscribedAt := w.listen(r, news), w.listen(r, Topic{Pattern, "*"}), time.Now()
		w.hubs["a"].own.PublishLogged(logged(3), time.Now(), time.Now(), func() {})
		time.Sleep(time.Second)
		w.takeOver(subscribedAt.Add(repeatSlack/2), 0, 1)
		w.takeOver(subscribedAt.Add(2*repeatSlack), 0, 2, 3, 4)
		byChannel.expect(nil, "3", "2", "4")
		byPattern.expect(nil, "3", "2", "4")
	})
}

// forgetMessages has so many others pass that the relay remembers no earlier one.
func forgetMessages(r *Relay) {
	r.locked(func() {
		for number := range uint64(2*messageGeneration + 1) {
			r.delivered.trim(r.now())
			r.delivered.admit(stamp{id: command.MessageID{Source: 2, Number: number + 1}}, 0, news)
		}
	})
}

func TestACopyThatComesTooLateEndsItsSubscribersOnlyIfItMayBeTheFirst(t *testing.T) {
	inWorld(t, "the other hubs are heard", func(w *world) {
		r := w.relay("s")
		l := w.listen(r, news)
		w.fail(silent, "s>b")
		w.mustPublish(w.relay("p"), "1", 1)
		time.Sleep(time.Second)
		forgetMessages(r)
		w.fail(none, "s>b")
		l.expect(nil, "1")
	})
	inWorld(t, "one is unheard and one was left out", func(w *world) {
		r, publisher := w.relay("s"), w.relay("p")
		l := w.listen(r, news)
		w.fail(dead, "s>a", "p>c")
		w.fail(silent, "s>b")
		w.mustPublish(publisher, "1", 1)
		w.fail(none, "p>c")
		time.Sleep(time.Second)
		w.mustPublish(publisher, "2", 1)
		time.Sleep(time.Second)
		forgetMessages(r)
		w.fail(none, "s>b")
		l.expect(ErrMayHaveMissed, "2")
	})
}
