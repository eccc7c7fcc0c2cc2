package pubsub

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestAHubThatHasBeenAbsentWaitsForItsSubscribers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := NewHub(1, loneMap, 1<<20)
		cluster := &loneHubs{life: t.Context(), hubs: map[string]*Hub{"only": hub}}
		cluster.owner.Store(new("only"))
		r, reached := NewRelay(t.Context(), cluster), make(chan int64, 1)
		publish := func() {
			r.Publish(command.Message{Channel: "news"}, func(subscribers int64, _ error) { reached <- subscribers })
		}

		hub.NoteContact()
		time.Sleep(leastAbsence - time.Millisecond)
		hub.NoteContact()
		began := time.Now()
		publish()
		if <-reached; time.Since(began) > 0 {
			t.Errorf("after a short silence, a message waited for %v", time.Since(began))
		}

		time.Sleep(patience)
		publish()
		time.Sleep(ContactInterval)
		hub.NoteContact()
		time.Sleep(2 * redialPause)
		hub.Open(NewInbox(func() {}, nil)).Handle([][]byte{[]byte(askSubscribe), []byte(Channel), []byte("news"), []byte("1")})
		if subscribers := <-reached; subscribers != 1 {
			t.Errorf("after a long silence, a message reached %d subscribers", subscribers)
		}
	})
}

func TestARelayLeavesAHubOnlyOnceThatKnowsOfItsReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledBy := func(leader clustermap.NodeID) *clustermap.Map {
			m := loneMap()
			m.Version, m.Nodes = clustermap.Version(leader), []*clustermap.Node{{ID: 1, ClientAddr: "old"}, {ID: 2, ClientAddr: "new"}}
			m.Partitions[0].Leader.Node, m.Partitions[0].Replicas = leader, []clustermap.Replica{{Node: 2}}
			return m
		}
		var oldsMap, newsMap atomic.Pointer[clustermap.Map]
		oldsMap.Store(ledBy(1))
		newsMap.Store(ledBy(1))
		old, successor := NewHub(1, oldsMap.Load, 1<<20), NewHub(2, newsMap.Load, 1<<20)
		cluster := &loneHubs{life: t.Context(), hubs: map[string]*Hub{"old": old, "new": successor}}
		cluster.owner.Store(new("old"))
		topic := Topic{Channel, "news"}
		if err := NewRelay(t.Context(), cluster).Subscribe(t.Context(), NewInbox(func() {}, nil), []Topic{topic}); err != nil {
			t.Fatal(err)
		}
		tell := func(hub *Hub, itsMap *atomic.Pointer[clustermap.Map]) (subscribersAtOld int64) {
			itsMap.Store(ledBy(2))
			hub.NoteMap()
			synctest.Wait()
			return old.count(topic)
		}
		if before, after := tell(successor, &newsMap), tell(old, &oldsMap); before != 1 || after != 0 {
			t.Errorf("the old hub has %d subscribers before it knows, and %d after", before, after)
		}
	})
}

func TestAMessageThatAWokenHubRefusesHasTimeToBeSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		woken := make(chan struct{})
		hub := NewHub(1, func() *clustermap.Map { <-woken; return loneMap() }, 1<<20)
		hub.NoteContact()
		cluster := &loneHubs{life: t.Context(), hubs: map[string]*Hub{"only": hub}}
		cluster.owner.Store(new("only"))
		outcome := make(chan error, 1)
		NewRelay(t.Context(), cluster).Publish(command.Message{Channel: "news"}, func(_ int64, err error) { outcome <- err })
		time.Sleep(patience - time.Millisecond)
		hub.NoteContact()
		close(woken)
		if err := <-outcome; err != nil {
			t.Error(err)
		}
	})
}
