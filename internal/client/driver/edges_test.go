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
