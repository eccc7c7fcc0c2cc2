package replica

import (
	"math"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

const draftedReply = "drafted"

// newClusterWithTime returns a cluster whose primary knows the time, as it must to accept a draft.
func newClusterWithTime(t *testing.T) (*testCluster, *replica) {
	c := newTestCluster(t)
	h := c.primary.host
	h.clock.epoch, h.clusterMap.Clock.Epoch, h.clock.offset = 1, 1, 1000
	return c, h.replicas[0]
}

// draftedRead returns a read of connection 7 that has just run outside the core.
func draftedRead(r *replica) *call.Request {
	request := &call.Request{Conn: 7, Behind: true, Payload: []byte("call"), Reply: call.Reply{Body: []byte(draftedReply)}}
	request.Draft.At.Epoch, request.Draft.At.Seq, request.Draft.Until = r.config.Epoch, r.applied, math.MaxInt64
	return request
}

func TestDraftIsAnsweredOnlyAfterALaterRound(t *testing.T) {
	c, r := newClusterWithTime(t)
	c.read(0)
	c.partner.turn()
	c.standby.turn() // the echo of a round from before the drafted read is on its way
	request := draftedRead(r)
	r.host.Submit(request)
	c.primary.turn()
	c.expectServed(1, "after the earlier round")
	c.round(c.partner, c.standby)
	c.expectServed(1, "after the next")
	if string(request.Reply.Body) != draftedReply {
		t.Errorf("the reply is %q", request.Reply.Body)
	}
}

func TestDraftIsDroppedUnlessItIsCurrentAndInOrder(t *testing.T) {
	ownWrite := func(r *replica) { r.host.Submit(&call.Request{Conn: 7, Write: true, Payload: []byte("call")}) }
	ownRead := func(r *replica) { r.host.Submit(&call.Request{Conn: 7, Payload: []byte("call")}) }
	othersWrite := func(c *testCluster, r *replica) {
		r.host.Submit(&call.Request{Conn: 8, Write: true, Payload: []byte("call")})
		c.settle()
	}
	for name, test := range map[string]struct {
		meanwhile func(*testCluster, *replica, *call.Draft)
		accepted  bool
	}{
		"another connection writes": {func(c *testCluster, r *replica, _ *call.Draft) { othersWrite(c, r) }, true},
		"its own read sees as much": {func(_ *testCluster, r *replica, _ *call.Draft) { ownRead(r) }, true},
		"its own read sees more":    {func(c *testCluster, r *replica, _ *call.Draft) { othersWrite(c, r); ownRead(r) }, false},
		"its own read is held":      {func(_ *testCluster, r *replica, _ *call.Draft) { r.host.period.left = 0; ownRead(r) }, false},
		"its own write is logged":   {func(_ *testCluster, r *replica, _ *call.Draft) { ownWrite(r) }, false},
		"its own write is applied":  {func(c *testCluster, r *replica, _ *call.Draft) { ownWrite(r); c.settle() }, false},
		"its own read runs": {func(_ *testCluster, r *replica, _ *call.Draft) {
			r.running = &runningCall{pending: pending{Request: &call.Request{Conn: 7}}}
		}, false},
		"its key may have expired": {func(_ *testCluster, r *replica, d *call.Draft) { d.Until = r.host.Now() }, false},
		"it ran before the marker": {func(_ *testCluster, r *replica, d *call.Draft) { d.At.Epoch-- }, false},
		"a handover begins":        {func(_ *testCluster, r *replica, _ *call.Draft) { r.lead.handover.draining = true }, false},
		"the primary is deposed":   {func(_ *testCluster, r *replica, _ *call.Draft) { r.stopLeading() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, r := newClusterWithTime(t)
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
