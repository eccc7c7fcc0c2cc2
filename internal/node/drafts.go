package node

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// NewDrafter implements server.Backend.
func (n *Node) NewDrafter() func([]*call.Request) {
	drafter := n.engine.NewDrafter()
	return func(requests []*call.Request) {
		if n.Time() != 0 {
			drafter.Draft(requests, n.timeAtStart.Load()+time.Since(n.started).Milliseconds())
		}
	}
}

// noteKey counts a request towards the hot keys, and shares a hot key with the event loops that have threads of their own.
func (n *Node) noteKey(request *call.Request) {
	hot := n.hotKeys.observe(request.Payload)
	if hot != nil && n.loop.SocketThreads() > 0 && n.host.Serves(request.Partition) {
		n.engine.Share(request.Partition, hot)
	}
}
