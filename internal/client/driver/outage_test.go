package driver

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A backlog is a read on each of many streams, of keys that are numbers. Its cluster serves only the slots from servedFrom on.
type backlog struct {
	client     *Client
	reads      []outcome
	servedFrom atomic.Int64
}

// newBacklog returns once the reads have ceased to retry by themselves.
func newBacklog(t *testing.T, partitions, streams int) *backlog {
	f, b := newFakeCluster(t), new(backlog)
	f.partitions = partitions
	b.servedFrom.Store(clustermap.SlotCount)
	f.setHandler(func(c call) {
		switch {
		case c.args[0] != "GET":
			c.redirect(0)
		case b.serves(c.args[1]):
			c.reply("+" + c.args[1])
		default:
			c.reply("-CLUSTERDOWN the partition has no primary")
		}
	})
	b.client = f.client(Options{Timeout: time.Hour})
	for key := range streams {
		b.reads = append(b.reads, send(t, b.client.Stream(), "GET", key))
	}
	testcluster.Eventually(t, func() error {
		b.client.mu.Lock()
		defer b.client.unlock()
		for _, q := range b.client.queues {
			if q.failures == 0 || now()-q.firstFailure < longOutage {
				return fmt.Errorf("partition %d has not been out for long", q.partition)
			}
		}
		return nil
	})
	return b
}

func (b *backlog) serves(key string) bool {
	return int64(clustermap.SlotOf(key)) >= b.servedFrom.Load()
}

func (b *backlog) awaitServed(t *testing.T) {
	for i, read := range b.reads {
		if key := strconv.Itoa(i); b.serves(key) {
			read.wantReply(t, "+"+key)
		}
	}
}

func TestRetriesInALongOutageDoNotGrowWithTheBacklog(t *testing.T) {
	const streams = 1000
	for _, partitions := range []int{1, 1024} {
		t.Run(fmt.Sprint(partitions, " partitions"), func(t *testing.T) {
			b := newBacklog(t, partitions, streams)
			began, before := now(), b.client.Stats().Resends
			time.Sleep(time.Second)
			resends := b.client.Stats().Resends - before
			canaries := uint64((now() - began) / (longOutage / canariesPerAge / 2))
			if most := streams + canaries; resends > most { // each may have had a timer running
				t.Errorf("%d resends, want %d at most", resends, most)
			}
			b.servedFrom.Store(0)
			b.awaitServed(t)
		})
	}
}

func TestOnlyALinkThatStaysSlowGetsFewerCanaries(t *testing.T) {
	f := newFakeCluster(t)
	f.setHandler(func(c call) { c.reply("+PONG") })
	c := f.client(Options{})
	send(t, c.Caller, "GET", "key").wantReply(t, "+PONG")
	for pings, wantsRest := range []bool{false, true} {
		c.mu.Lock()
		link := c.connTo(f.nodes[0].address)
		link.measureDelay(now() - time.Minute)
		if link.delay.takesCanary(now()) {
			t.Error("a link with an overdue PING takes canaries")
		}
		rests := make(chan bool, 1)
		link.ask(resp.AppendCommand(nil, "PING"), func(Reply, error) { rests <- !link.delay.takesCanary(now()) })
		c.unlock()
		if got := receive(t, rests); got != wantsRest {
			t.Errorf("after %d slow replies the link rests: %v", pings+1, got)
		}
	}
}

// At the canaries' pace alone, the last of them would wait for minutes.
func TestPartitionsThatComeBackAreFoundAmongThoseThatStayDown(t *testing.T) {
	b := newBacklog(t, 4096, 3000)
	b.client.mu.Lock()
	for _, q := range b.client.queues {
		q.firstFailure -= time.Hour
	}
	for _, o := range b.client.router.outages.byPartition {
		o.began -= time.Hour
	}
	b.client.unlock()
	b.servedFrom.Store(clustermap.SlotCount / 2)
	b.awaitServed(t)
}
