package pubsub

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestAMessagePassesOnceHoweverMuchIsForgotten(t *testing.T) {
	for _, others := range []struct{ count, sources uint64 }{
		{0, 1}, {messageGeneration, 1}, {3 * messageGeneration, 1}, {4 * laneGeneration, 4 * laneGeneration},
	} {
		f, now := newDuplicateFilter(), instant(0)
		admit := func(source, number uint64, at instant) bool {
			now++
			f.trim(now)
			isNew, _ := f.admit(stamp{id: command.MessageID{Source: source, Number: number}, at: at}, 0, news)
			return isNew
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
		if messages, lanes := len(f.recent)+len(f.older), len(f.lanes)+len(f.olderLanes); messages > 2*messageGeneration || lanes > 4*laneGeneration {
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
