package queues

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestContendedPopsAcrossSlots(t *testing.T) {
	cluster := startCluster(t)
	check := func(name string, test func(t *testing.T, pusher *plain, workers []*plain)) {
		t.Run(name, func(t *testing.T) {
			awaitWaiters(t, cluster, 0)
			workers := make([]*plain, 16)
			for i := range workers {
				workers[i] = connect(t, cluster.Gateway)
			}
			test(t, connect(t, cluster.Gateway).send("FLUSHALL").expect("+OK"), workers)
		})
	}

	check("the losers of one key take from the next, however late", func(_ *testing.T, pusher *plain, workers []*plain) {
		for range 10 {
			pusher.send("RPUSH a x", "RPUSH b"+strings.Repeat(" y", len(workers))).expect(":", ":")
			for _, worker := range workers {
				worker.send("BLPOP a b 0.001")
			}
			for _, worker := range workers {
				worker.expect("*[")
			}
		}
	})
	check("all attempts under one request ID get its element", func(t *testing.T, pusher *plain, workers []*plain) {
		pop := once("BLMOVE b a LEFT LEFT 0")
		for _, worker := range workers {
			worker.send(pop)
		}
		awaitWaiters(t, cluster, len(workers))
		pusher.send("RPUSH b x").expect(":1")
		for _, worker := range workers {
			worker.expect(`"x"`)
		}
	})
	check("a loser under a request ID goes on waiting", func(t *testing.T, pusher *plain, workers []*plain) {
		const losers = 6
		for range 3 {
			pusher.send("RPUSH b" + strings.Repeat(" x", len(workers)-losers)).expect(":")
			for _, worker := range workers {
				worker.send(once("BLPOP a b 0"))
			}
			pusher.eventually("LLEN b", ":0")
			awaitWaiters(t, cluster, 2*losers)
			pusher.send("RPUSH b" + strings.Repeat(" x", losers)).expect(":")
			for _, worker := range workers {
				worker.expect(`*["b" "x"]`)
			}
			awaitWaiters(t, cluster, 0)
		}
	})
}

func TestAMessageThatManyPatternsMatchReachesThemAll(t *testing.T) {
	atEachDoor(t, startCluster(t, testcluster.SteadyPrimaries), "subscribed", func(t *testing.T, open func() *plain) {
		subscribers := make([]*plain, 100)
		for i := range subscribers {
			subscribers[i] = open().send(fmt.Sprintf("PSUBSCRIBE [n%d]ews", i)).expect("*")
		}
		const size = 1 << 20
		open().send("PUBLISH news " + strings.Repeat("x", size)).expect(":100")
		for _, subscriber := range subscribers {
			if _, err := io.CopyN(io.Discard, subscriber, size); err != nil {
				t.Fatal(err)
			}
			_ = subscriber.Close()
		}
		open().eventually("PUBSUB NUMPAT", ":0")
	})
}
