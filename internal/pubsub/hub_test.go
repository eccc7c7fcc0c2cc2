package pubsub

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const burstMessages = 200

func newLoneHub() *Hub {
	m := &clustermap.Map{
		Nodes:      []*clustermap.Node{{ID: 1}},
		Partitions: []*clustermap.Partition{{Leader: clustermap.Member{Node: 1}}},
	}
	return NewHub(1, func() *clustermap.Map { return m }, nil, 1<<20)
}

// startBurst publishes far more than a link may hold. It returns the subscriber's inbox, and whether that has overflowed.
func startBurst() (inbox *Inbox, overflowed *atomic.Bool, published chan struct{}) {
	hub, overflowed, published := newLoneHub(), new(atomic.Bool), make(chan struct{})
	inbox = NewInbox(func() {}, func(error) { overflowed.Store(true) })
	openLink(hub, inbox).Handle([][]byte{[]byte(askSubscribe), []byte(Pattern), []byte("*"), []byte("1")})
	inbox.TakeAll()
	go func() {
		defer close(published)
		publisher, payload := openLink(hub, NewInbox(func() {}, nil)), make([]byte, 1<<20)
		for range burstMessages {
			publisher.Handle([][]byte{[]byte(askPost), []byte(Channel), []byte("news"), payload, make([]byte, stampBytes)})
		}
	}()
	return inbox, overflowed, published
}

func TestPublishersWaitForARelayThatIsSlowerThanThey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox, overflowed, published := startBurst()
		taken := 0
		for taken < burstMessages && !overflowed.Load() {
			taken += len(inbox.TakeAll())
			time.Sleep(mostCrowdedTime/2 - time.Millisecond) // a crowding can last two turns
			inbox.NoteUnsent(0)
		}
		if <-published; taken != burstMessages {
			t.Errorf("%d of %d messages came", taken, burstMessages)
		}
	})
}

func TestARelayThatHasHungHoldsPublishersUpOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, overflowed, published := startBurst()
		if <-published; time.Since(began) != mostCrowdedTime || !overflowed.Load() {
			t.Errorf("they waited for %v, and the link's overflow is %v", time.Since(began), overflowed.Load())
		}
	})
}

func TestASlowReviewHoldsUpOnlyTheMessagesForItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, inbox, verdict := newLoneHub(), NewInbox(func() {}, nil), make(chan error)
		reviewed := openLink(hub, inbox)
		reviewed.Handle([][]byte{[]byte(askSubscribe), []byte(Channel), []byte("secret"), []byte("1")})
		inbox.TakeAll()
		go reviewed.Review(func(string, string) error { return <-verdict })
		synctest.Wait()
		if !hub.mu.TryLock() {
			close(verdict)
			t.Fatal("the review has stopped the whole hub")
		}
		hub.mu.Unlock()

		post := func(channel string) (replies *Inbox) {
			replies = NewInbox(func() {}, nil)
			go openLink(hub, replies).Handle([][]byte{[]byte(askPost), []byte(Channel), []byte(channel), nil, make([]byte, stampBytes)})
			synctest.Wait()
			return replies
		}
		secret, news := post("secret"), post("news")
		reviewed.Handle([][]byte{[]byte("PING")})
		if held, others, pongs := len(secret.TakeAll()), len(news.TakeAll()), len(inbox.TakeAll()); held != 0 || others != 1 || pongs != 1 {
			t.Errorf("meanwhile the link's publisher got %d frames, another got %d, and the link got %d", held, others, pongs)
		}

		verdict <- errors.New("NOPERM")
		synctest.Wait()
		if frames := inbox.TakeAll(); len(frames) != 1 || !bytes.Contains(frames[0].Body, []byte("NOPERM")) {
			t.Errorf("the link got %v, want only the revocation", frames)
		}
		if len(secret.TakeAll()) != 1 {
			t.Error("the link's publisher still waits")
		}
	})
}

// openLink returns a link that has had a relay's first request.
func openLink(hub *Hub, out *Inbox) *Link {
	l := hub.Open(out)
	l.Handle([][]byte{[]byte(askClock)})
	out.TakeAll()
	return l
}
