package serve

import (
	"math"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const speculativeReply = "speculative"

// speculativeRead returns a read of connection 7 that has just run outside the core.
func speculativeRead(r *partition) *call.Request {
	request := &call.Request{Conn: 7, Behind: true, Payload: []byte("call"), Reply: call.Reply{Body: []byte(speculativeReply)}}
	request.Speculation.At.Epoch, request.Speculation.At.Seq, request.Speculation.Until = r.Epoch(), r.Applied(), math.MaxInt64
	return request
}

func TestSpeculationIsAnsweredOnlyAfterALaterRound(t *testing.T) {
	c, r := newTestCluster(t)
	r.host.Submit(&call.Request{Payload: []byte("call")})
	c.turns(1, 2, 3) // the echo of a round from before the speculative read is on its way
	request := speculativeRead(r)
	r.host.Submit(request)
	c.turns(1)
	c.expectServed(1, "after the earlier round")
	c.turns(2, 3, 1)
	c.expectServed(1, "after the next")
	if string(request.Reply.Body) != speculativeReply {
		t.Errorf("the reply is %q", request.Reply.Body)
	}
}

func TestSpeculationIsDroppedUnlessItIsCurrentAndInOrder(t *testing.T) {
	ownWrite := func(r *partition) { r.host.Submit(&call.Request{Conn: 7, Write: true, Payload: []byte("call")}) }
	ownRead := func(r *partition) { r.host.Submit(&call.Request{Conn: 7, Payload: []byte("call")}) }
	othersWrite := func(c *testCluster, r *partition) {
		r.host.Submit(&call.Request{Conn: 8, Write: true, Payload: []byte("call")})
		c.settle()
	}
	for name, test := range map[string]struct {
		meanwhile func(*testCluster, *partition, *call.Speculation)
		accepted  bool
	}{
		"another connection writes": {func(c *testCluster, r *partition, _ *call.Speculation) { othersWrite(c, r) }, true},
		"its own read sees as much": {func(_ *testCluster, r *partition, _ *call.Speculation) { ownRead(r) }, true},
		"its own read sees more":    {func(c *testCluster, r *partition, _ *call.Speculation) { othersWrite(c, r); ownRead(r) }, false},
		"its own read is held":      {func(_ *testCluster, r *partition, _ *call.Speculation) { r.host.period.left = 0; ownRead(r) }, false},
		"its own write is logged":   {func(_ *testCluster, r *partition, _ *call.Speculation) { ownWrite(r) }, false},
		"its own write is applied":  {func(c *testCluster, r *partition, _ *call.Speculation) { ownWrite(r); c.settle() }, false},
		"its own read runs": {func(_ *testCluster, r *partition, _ *call.Speculation) {
			r.running = &runningCall{pending: pending{Request: &call.Request{Conn: 7}}}
		}, false},
		"its key may have expired": {func(_ *testCluster, r *partition, d *call.Speculation) { d.Until = r.host.Now() }, false},
		"it ran before the marker": {func(_ *testCluster, r *partition, d *call.Speculation) { d.At.Epoch-- }, false},
		"a handover begins": {func(c *testCluster, r *partition, _ *call.Speculation) {
			c.changeMap(func(p *clustermap.Partition) { p.Successor = 2 })
			for range 3 { // the successor must first say that it is ready, and how far it has applied
				c.nodes[1].host.Tick(0, false)
				r.host.Tick(0, false)
				c.turns(1, 2, 1, 2, 1)
			}
		}, false},
		"the primary is deposed": {func(c *testCluster, _ *partition, _ *call.Speculation) {
			c.changeMap(func(p *clustermap.Partition) { p.Leader = p.InSync[1] })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, r := newTestCluster(t)
			r.host.Submit(speculativeRead(r))
			request := speculativeRead(r)
			test.meanwhile(c, r, &request.Speculation)
			r.host.Submit(request)
			if accepted := string(request.Reply.Body) == speculativeReply; accepted != test.accepted {
				t.Errorf("accepted is %t", accepted)
			}
		})
	}
}
