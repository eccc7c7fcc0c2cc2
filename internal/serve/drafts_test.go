package serve

import (
	"math"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const draftedReply = "drafted"

// draftedRead returns a read of connection 7 that has just run outside the core.
func draftedRead(r *partition) *call.Request {
	request := &call.Request{Conn: 7, Behind: true, Payload: []byte("call"), Reply: call.Reply{Body: []byte(draftedReply)}}
	request.Draft.At.Epoch, request.Draft.At.Seq, request.Draft.Until = r.Epoch(), r.Applied(), math.MaxInt64
	return request
}

func TestDraftIsAnsweredOnlyAfterALaterRound(t *testing.T) {
	c, r := newTestCluster(t)
	r.host.Submit(&call.Request{Payload: []byte("call")})
	c.turns(1, 2, 3) // the echo of a round from before the drafted read is on its way
	request := draftedRead(r)
	r.host.Submit(request)
	c.turns(1)
	c.expectServed(1, "after the earlier round")
	c.turns(2, 3, 1)
	c.expectServed(1, "after the next")
	if string(request.Reply.Body) != draftedReply {
		t.Errorf("the reply is %q", request.Reply.Body)
	}
}

func TestDraftIsDroppedUnlessItIsCurrentAndInOrder(t *testing.T) {
	ownWrite := func(r *partition) { r.host.Submit(&call.Request{Conn: 7, Write: true, Payload: []byte("call")}) }
	ownRead := func(r *partition) { r.host.Submit(&call.Request{Conn: 7, Payload: []byte("call")}) }
	othersWrite := func(c *testCluster, r *partition) {
		r.host.Submit(&call.Request{Conn: 8, Write: true, Payload: []byte("call")})
		c.settle()
	}
	for name, test := range map[string]struct {
		meanwhile func(*testCluster, *partition, *call.Draft)
		accepted  bool
	}{
		"another connection writes": {func(c *testCluster, r *partition, _ *call.Draft) { othersWrite(c, r) }, true},
		"its own read sees as much": {func(_ *testCluster, r *partition, _ *call.Draft) { ownRead(r) }, true},
		"its own read sees more":    {func(c *testCluster, r *partition, _ *call.Draft) { othersWrite(c, r); ownRead(r) }, false},
		"its own read is held":      {func(_ *testCluster, r *partition, _ *call.Draft) { r.host.period.left = 0; ownRead(r) }, false},
		"its own write is logged":   {func(_ *testCluster, r *partition, _ *call.Draft) { ownWrite(r) }, false},
		"its own write is applied":  {func(c *testCluster, r *partition, _ *call.Draft) { ownWrite(r); c.settle() }, false},
		"its own read runs": {func(_ *testCluster, r *partition, _ *call.Draft) {
			r.running = &runningCall{pending: pending{Request: &call.Request{Conn: 7}}}
		}, false},
		"its key may have expired": {func(_ *testCluster, r *partition, d *call.Draft) { d.Until = r.host.Now() }, false},
		"it ran before the marker": {func(_ *testCluster, r *partition, d *call.Draft) { d.At.Epoch-- }, false},
		"a handover begins": {func(c *testCluster, r *partition, _ *call.Draft) {
			c.changeMap(func(p *clustermap.Partition) { p.Successor = 2 })
			for range 3 { // the successor must first say that it is ready, and how far it has applied
				c.nodes[1].host.Tick(0, false)
				r.host.Tick(0, false)
				c.turns(1, 2, 1, 2, 1)
			}
		}, false},
		"the primary is deposed": {func(c *testCluster, _ *partition, _ *call.Draft) {
			c.changeMap(func(p *clustermap.Partition) { p.Leader = p.InSync[1] })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, r := newTestCluster(t)
			r.host.Submit(draftedRead(r))
			request := draftedRead(r)
			test.meanwhile(c, r, &request.Draft)
			r.host.Submit(request)
			if accepted := string(request.Reply.Body) == draftedReply; accepted != test.accepted {
				t.Errorf("accepted is %t", accepted)
			}
		})
	}
}
