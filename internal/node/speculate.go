package node

import (
	"sync/atomic"
	"time"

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

// A pace says whether the core is behind. A turn takes all the work that there is, so turns grow as the core fills.
type pace struct {
	isBehind atomic.Bool
	until    time.Duration
}

func (n *Node) noteTurn(began, ended time.Duration) {
	const longTurn, remembered = time.Millisecond, 10 * time.Millisecond
	if ended-began >= longTurn {
		n.pace.until = ended + remembered
	}
	if isBehind := ended < n.pace.until; isBehind != n.pace.isBehind.Load() {
		n.pace.isBehind.Store(isBehind)
	}
}

// IsBehind implements server.Backend.
func (n *Node) IsBehind() bool { return n.pace.isBehind.Load() }

// noteTakeovers readies the socket threads, if the node is to lead a partition with a hot key.
func (n *Node) noteTakeovers(previous, next *clustermap.Map) {
	if previous == nil || len(previous.Partitions) != len(next.Partitions) {
		return
	}
	for id, before := range previous.Partitions {
		if after := next.Partitions[id]; after != before && after.Leader == n.self && before.Leader != n.self && n.IsShared(after.ID) {
			n.loop.ExpectClients()
		}
	}
}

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
