package driver

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// clientWithEdges returns a client that knows node 1 as its edge for the key "hot", and node 2 as its spare.
func clientWithEdges(t *testing.T, options Options) (*fakeCluster, *Client) {
	f := newFakeCluster(t)
	f.mu.Lock()
	f.edges = fmt.Sprintf("*1\r\n*3\r\n:%d\r\n+%s\r\n+%s", clustermap.SlotOf("hot"), f.nodes[1].address, f.nodes[2].address)
	f.mu.Unlock()
	options.UsesEdges = true
	c := f.client(options)
	testcluster.Eventually(t, func() error {
		read := send(t, c.Caller, "GET", "cold")
		f.nodes[0].expect("GET cold").reply(":1")
		read.wantReply(t, ":1")
		c.mu.Lock()
		defer c.unlock()
		if len(c.edges.bySlot) == 0 {
			return errors.New("the client knows no edges")
		}
		c.edges.due = now() + time.Hour // so that an edge that fails stays paused
		return nil
	})
	return f, c
}

func TestWriteKeepsItsIDFromEdgeToSpareToPrimary(t *testing.T) {
	t.Parallel()
	f, c := clientWithEdges(t, Options{QuietAfter: time.Hour})
	write := send(t, c.Caller, "INCR", "hot")
	first := f.nodes[1].expect("INCR hot")
	first.hangUp()
	second := f.nodes[2].expect(first.String())
	second.reply("-UNKNOWN the primary did not answer")
	f.nodes[0].expect(first.String()).reply(":7")
	write.wantReply(t, ":7")
}

// An edge that is slow to answer may be sitting out a failover, and the spare would do no better.
func TestClientLeavesOnlyAnEdgeThatIgnoresPings(t *testing.T) {
	t.Parallel()
	f, c := clientWithEdges(t, Options{QuietAfter: time.Hour})
	write := send(t, c.Caller, "INCR", "hot")
	held := f.nodes[1].expect("INCR hot")
	investigateAfter := func(delay time.Duration) (stays bool) {
		c.mu.Lock()
		defer c.unlock()
		for _, q := range c.queues {
			if q.inFlight > 0 {
				q.investigate(now() + delay)
			}
		}
		return c.edgeConns[f.nodes[1].address] != nil
	}
	investigateAfter(0)
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if edge := c.edgeConns[f.nodes[1].address]; edge.answeredAt < edge.promptedAt {
			return errors.New("the PING is not answered")
		}
		return nil
	})
	f.nodes[1].muted.Store(held.socket, true)
	if !investigateAfter(edgePatience * time.Hour) {
		t.Fatal("the client left an edge that answered its PING")
	}
	investigateAfter(2 * edgePatience * time.Hour)
	f.nodes[2].expect(held.String()).reply(":7")
	write.wantReply(t, ":7")
}

// setEdges has the cluster name some of its nodes for the key "hot", and the client ask again with its next batch.
func setEdges(f *fakeCluster, c *Client, nodes ...int) {
	f.mu.Lock()
	f.edges = fmt.Sprintf("*1\r\n*%d\r\n:%d", 1+len(nodes), clustermap.SlotOf("hot"))
	for _, node := range nodes {
		f.edges += "\r\n+" + f.nodes[node].address
	}
	f.mu.Unlock()
	c.mu.Lock()
	defer c.unlock()
	c.edges.due = 0
	for _, q := range c.queues {
		for r := range q.requests.all {
			r.attempt.sentAt -= c.options.QuietAfter
		}
	}
}

func TestClientTakesItsBacklogFromAnEdgeThatRestsAndDoesNotSaySo(t *testing.T) {
	t.Parallel()
	f, c := clientWithEdges(t, Options{QuietAfter: time.Hour})
	stream := c.Stream()
	first, second := send(t, stream, "INCR", "hot"), send(t, stream, "DECR", "hot")
	held := []call{f.nodes[1].expect("INCR hot"), f.nodes[1].expect("DECR hot")}
	f.nodes[1].muted.Store(held[0].socket, true)
	testcluster.Eventually(t, func() error {
		setEdges(f, c, 2)
		c.mu.Lock()
		defer c.unlock()
		if edge := c.edgeConns[f.nodes[1].address]; edge != nil {
			edge.ping()
			return errors.New("the client stays")
		}
		return nil
	})
	for _, again := range held {
		f.nodes[2].expect(again.String()).reply(":7")
	}
	first.wantReply(t, ":7")
	second.wantReply(t, ":7")
}

func TestWriteWithoutAnIDIsAwaitedAtAnEdgeThatRests(t *testing.T) {
	t.Parallel()
	f, c := clientWithEdges(t, Options{QuietAfter: time.Hour, NoRequestIDs: true})
	write := send(t, c.Caller, "INCR", "hot")
	held := f.nodes[1].expect("INCR hot")
	setEdges(f, c, 2)
	read := send(t, c.Caller, "GET", "cold")
	f.nodes[0].expect("GET cold").reply(":1")
	read.wantReply(t, ":1")
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if edges := c.edges.bySlot[clustermap.SlotOf("hot")]; len(edges) != 1 {
			return fmt.Errorf("the client's edges are %v", edges)
		}
		return nil
	})
	held.reply(":7")
	write.wantReply(t, ":7")
}

func TestSpacedBatchesKeepTheirRateUnlessTheyAreFull(t *testing.T) {
	t.Parallel()
	const gap, batches = 10 * time.Millisecond, 4 * spacingBurst
	f := newFakeCluster(t)
	f.setHandler(func(c call) { c.reply("+OK") })
	c, start := f.client(Options{QuietAfter: time.Hour}), time.Now()
	c.SpaceBatches(map[string]time.Duration{f.nodes[0].address: gap})
	for range batches {
		send(t, c.Caller, "SET", "k", "v").wantReply(t, "+OK")
	}
	if took := time.Since(start); took < (batches-spacingBurst-1)*gap {
		t.Errorf("%d batches left in %v", batches, took)
	}
	c.SpaceBatches(map[string]time.Duration{f.nodes[0].address: time.Hour})
	for range batches {
		send(t, c.Caller, "SET", "k", strings.Repeat("v", fullBatch)).wantReply(t, "+OK")
	}
}
