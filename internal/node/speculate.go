package node

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// NewSpeculator implements server.Backend.
func (n *Node) NewSpeculator() func([]*call.Request) {
	speculator := n.engine.NewSpeculator()
	return func(requests []*call.Request) {
		if now := n.Time(); now != 0 {
			speculator.Speculate(requests, now)
		}
	}
}

// IsShared implements server.Backend.
func (n *Node) IsShared(partition clustermap.PartitionID) bool { return n.engine.IsShared(partition) }

// noteKey counts a request towards the hot keys, and shares a hot key with the event loops that have threads of their own.
func (n *Node) noteKey(request *call.Request) {
	if request.AsksIndex {
		return
	}
	hot := n.hotKeys.observe(request.Payload)
	if hot == nil || n.loop.SocketThreads() == 0 {
		return
	}
	if n.host.Serves(request.Partition) || request.AtBackup && n.host.ServesAsBackup(request.Partition) {
		n.engine.Share(request.Partition, hot)
	}
}
