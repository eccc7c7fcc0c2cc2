package pubsub

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// takeOver has hub b's node apply some messages that were logged at some time, and then lead.
func (w *world) takeOver(loggedAt time.Time, payloadBytes int, numbers ...int) {
	var s Standby
	for _, number := range numbers {
		m := logged(number)
		m.Payload = append(m.Payload, make([]byte, payloadBytes)...)
		s.Keep(m, Origin{Time: loggedAt.UnixMilli(), AppliedAt: time.Now()})
	}
	s.Release(w.hubs["b"].own, time.Now(), func(clustermap.PartitionID) bool { return true })
}

func TestARepeatReachesOnlyThoseWhoWereOwedItAndLackIt(t *testing.T) {
	for name, steps := range eachFault {
		inWorld(t, name, func(w *world) {
			early := w.listen(w.relay("subscriber"), news)
			time.Sleep(time.Second)
			loggedAt := time.Now()
			w.hubs["a"].own.PublishLogged(logged(1), loggedAt, loggedAt, func() {})
			time.Sleep(2 * time.Millisecond)
			moved := w.listen(w.relay("other"), news)
			for _, step := range steps[:len(steps)-1] {
				step(w)
				time.Sleep(retryPause)
			}
			w.takeOver(loggedAt, 0, 1)
			w.takeOver(time.Now(), 0, 2)
			early.expect(nil, "1", "2")
			moved.expect(nil, "2")
		})
	}
}

func TestASubscriberFromBetweenAnUnsentMessagesEntryAndItsCommitIsEnded(t *testing.T) {
	inWorld(t, "", func(w *world) {
		loggedAt := time.Now()
		time.Sleep(retryPause)
		between := w.listen(w.relay("subscriber"), news)
		time.Sleep(retryPause)
		w.takeOver(loggedAt, 0, 1)
		between.expect(ErrMayHaveMissed)
	})
}

func TestASlowCallsMessageDatesFromItsEndUnlessASuccessorHasSentIt(t *testing.T) {
	inWorld(t, "", func(w *world) {
		tookAt := time.Now()
		w.takeOver(tookAt, 0, 1)
		time.Sleep(time.Second)
		l := w.listen(w.relay("subscriber"), news)
		time.Sleep(time.Second)
		for _, number := range []int{1, 2} {
			w.hubs["a"].own.PublishLogged(logged(number), tookAt, time.Now(), func() {})
		}
		w.hubs["a"].own.PublishLogged(logged(3), time.Now(), time.Now(), func() {})
		l.expect(nil, "2", "3")
	})
}

func TestALoggedMessageIsDeliveredOrReported(t *testing.T) {
	cutOff := func(w *world, how fault) { w.fail(how, "a>a", "a>b", "a>c") }
	inWorld(t, "after a long cut", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		cutOff(w, dead)
		w.hubs["a"].own.PublishLogged(logged(1), time.Now(), time.Now(), func() {})
		time.Sleep(3 * doubtTime)
		cutOff(w, none)
		l.expect(nil, "1")
	})
	inWorld(t, "without room at its primary", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		cutOff(w, dead)
		filler := logged(1)
		filler.Channel, filler.Payload = "other", make([]byte, mostUnsentBytes/4)
		for range 4 {
			w.hubs["a"].own.Publish(filler, call.LateWrite, func(int64, error) {})
		}
		w.hubs["a"].own.PublishLogged(logged(2), time.Now(), time.Now(), func() {})
		time.Sleep(doubtTime)
		cutOff(w, none)
		l.expect(ErrMayHaveMissed)
	})
	inWorld(t, "without room at its backup", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		w.takeOver(time.Now(), standbyBytes, 1)
		l.expect(ErrMayHaveMissed)
	})
	inWorld(t, "after a long failover", func(w *world) {
		l, loggedAt := w.listen(w.relay("subscriber"), news), time.Now()
		w.hubs["a"].own.PublishLogged(logged(1), loggedAt, loggedAt, func() {})
		time.Sleep(2 * doubtTime)
		w.takeOver(loggedAt, 0, 1)
		l.expect(nil, "1")
		w.takeOver(loggedAt, 0, 2)
		l.expect(ErrMayHaveMissed)
	})
}

func TestASubscriberFromWithinTheSkewOfARepeatIsEnded(t *testing.T) {
	inWorld(t, "", func(w *world) {
		const skew = 20 * time.Millisecond
		stayed, loggedAt := w.listen(w.relay("first"), news), time.Now()
		w.hubs["a"].own.PublishLogged(logged(1), loggedAt, loggedAt, func() {})
		time.Sleep(skew / 2)
		moved := w.listen(w.relay("second"), news)
		time.Sleep(time.Second)
		w.takeOver(loggedAt.Add(skew), 0, 1)
		stayed.expect(nil, "1")
		moved.expect(ErrMayHaveMissed)
	})
}

func TestAForgottenMessageEndsItsSubscribersOnlyIfItWasNotSent(t *testing.T) {
	for _, wasSent := range []bool{false, true} {
		inWorld(t, "", func(w *world) {
			l := w.listen(w.relay("subscriber"), news)
			time.Sleep(time.Second)
			if wasSent {
				w.hubs["a"].own.PublishLogged(logged(1), time.Now(), time.Now(), func() {})
			}
			var s Standby
			s.Keep(logged(1), Origin{Time: time.Now().UnixMilli(), AppliedAt: time.Now()})
			time.Sleep(time.Second)
			for number := range 3 * standbyBytes / bytesOf(logged(1)) {
				other := logged(1 + number)
				other.ID = loggedID(1, 1+number)
				s.Keep(other, Origin{})
			}
			s.Release(w.hubs["b"].own, time.Now(), func(id clustermap.PartitionID) bool { return id == 0 })
			if time.Sleep(3 * patience); (len(l.ended) > 0) == wasSent {
				w.Errorf("sent: %v, and the subscriber's ends: %d", wasSent, len(l.ended))
			}
		})
	}
}
