package client

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Urge is for Tallow's gateway, whose client gets its replies in order. It says that long replies can't be fetched
// until the stream's oldest write to a slot's partition has its own, which must therefore not wait for their room.
func (c Caller) Urge(slot clustermap.Slot) {
	c.client.mu.Lock()
	defer c.client.unlock()
	routes := c.client.router.routes
	if routes == nil {
		return
	}
	l := c.client.lanes[keyOfLane(c.stream, routes.partition(slot))]
	if l == nil {
		return
	}
	for r := range l.requests.all {
		if r.write {
			if r.urgent = true; r.inFlight {
				l.conn.urge(r)
			}
			return
		}
	}
}

func (c *conn) urge(r *request) {
	c.ask(resp.AppendCommand(nil, "TALLOW", "URGE", strconv.Itoa(r.firstTag+r.commands-1)), ignoreReply)
}
