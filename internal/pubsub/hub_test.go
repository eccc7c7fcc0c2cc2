package pubsub

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const burstMessages = 200

// startBurst publishes far more than a link may hold. It returns the subscriber's inbox, and whether that has overflowed.
func startBurst() (inbox *Inbox, overflowed *atomic.Bool, published chan struct{}) {
	m := &clustermap.Map{
		Nodes:      []*clustermap.Node{{ID: 1}},
		Partitions: []*clustermap.Partition{{Leader: clustermap.Member{Node: 1}}},
	}
	hub, overflowed, published := NewHub(1, func() *clustermap.Map { return m }, nil, 1<<20), new(atomic.Bool), make(chan struct{})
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

// openLink returns a link that has had a relay's first request.
func openLink(hub *Hub, out *Inbox) *Link {
	l := hub.Open(out)
	l.Handle([][]byte{[]byte(askClock)})
	out.TakeAll()
	return l
}
