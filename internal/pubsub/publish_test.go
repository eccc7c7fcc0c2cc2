package pubsub

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// loneHubs is a Cluster whose hubs each think that they have every slot.
type loneHubs struct {
	life  context.Context
	hubs  map[string]*Hub
	owner atomic.Pointer[string]
}

func (c *loneHubs) Owner(clustermap.Slot) string      { return *c.owner.Load() }
func (c *loneHubs) Replicas(clustermap.Slot) []string { return nil }
func (c *loneHubs) Locate(context.Context, string)    {}

func (c *loneHubs) Dial(_ context.Context, address string) (net.Conn, error) {
	if c.hubs[address] == nil {
		return nil, net.ErrClosed
	}
	ours, theirs := net.Pipe()
	go c.hubs[address].Serve(c.life, theirs)
	return ours, nil
}

func loneMap() *clustermap.Map {
	return &clustermap.Map{
		Level: clustermap.Level4, Nodes: []*clustermap.Node{{ID: 1}},
		Partitions: []*clustermap.Partition{{Leader: clustermap.Member{Node: 1}}},
	}
}

func TestAMessageIsNotGivenUpWithAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &loneHubs{life: t.Context(), hubs: map[string]*Hub{"new": NewHub(1, loneMap, 1<<20)}}
		cluster.owner.Store(new("dead"))
		r, outcome := NewRelay(t.Context(), cluster), make(chan error, 1)
		r.Repeat(command.Message{Channel: "news"}, time.Now().Add(patience/4-standbyTime))
		r.Publish(command.Message{Channel: "news"}, func(_ int64, err error) { outcome <- err })
		time.Sleep(patience / 2)
		cluster.owner.Store(new("new"))
		if err := <-outcome; err != nil {
			t.Error(err)
		}
	})
}

func TestTheBacklogOfAHubThatWasReplacedIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		woken := make(chan struct{})
		cluster := &loneHubs{life: t.Context(), hubs: map[string]*Hub{
			"old": NewHub(1, func() *clustermap.Map { <-woken; return loneMap() }, 1<<20),
			"new": NewHub(1, loneMap, 1<<20),
		}}
		inbox := NewInbox(func() {}, nil)
		cluster.hubs["new"].Open(inbox).Handle([][]byte{[]byte(askSubscribe), []byte(Channel), []byte("news"), []byte("1")})
		inbox.TakeAll()

		cluster.owner.Store(new("old"))
		r := NewRelay(t.Context(), cluster)
		var want, got []string
		for _, payload := range []string{"first", "second"} {
			want = append(want, string(messageBody([]byte("news"), []byte(payload))))
			r.Publish(command.Message{Channel: "news", Payload: []byte(payload)}, func(subscribers int64, err error) {
				if subscribers != 1 || err != nil {
					t.Errorf("the %s message reached %d subscribers: %v", payload, subscribers, err)
				}
			})
		}
		time.Sleep(patience / 2)
		cluster.owner.Store(new("new"))
		close(woken)
		synctest.Wait()

		for _, frame := range inbox.TakeAll() {
			got = append(got, string(frame.Body))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the subscriber got %q, want %q", got, want)
		}
	})
}
