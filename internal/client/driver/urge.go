package driver

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Urge is for a gateway, whose client gets its replies in order. It says that long replies can't be fetched
// until the stream's oldest write to a slot's partition has its own, which must therefore not wait for their room.
func (c Caller) Urge(slot clustermap.Slot) {
	c.client.mu.Lock()
	defer c.client.unlock()
	routes := c.client.router.routes
	if routes == nil {
		return
	}
	q := c.client.queues[keyOfQueue(c.stream, routes.partition(slot))]
	if q == nil {
		return
	}
	for r := range q.requests.all {
		if r.isWrite() {
			if r.urgent = true; r.state == inFlight {
				q.conn.urge(r)
			}
			return
		}
	}
}

func (c *conn) urge(r *request) {
	c.ask(resp.AppendCommand(nil, "TALLOW", "URGE", strconv.Itoa(r.lastTag())), ignoreReply)
}
