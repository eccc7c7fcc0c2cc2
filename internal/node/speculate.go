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
	// The latest spell of long turns lasts from since to until.
	since, until time.Duration
}

// noteTurn lets a short peak pass. There, the commit that a waiting read costs would be more than the core gains.
func (p *pace) noteTurn(began, ended time.Duration) {
	const longTurn, longestBreak, longestPeak = time.Millisecond, 10 * time.Millisecond, 75 * time.Millisecond
	if ended-began >= longTurn {
		if began >= p.until {
			p.since = ended
		}
		p.until = ended + longestBreak
	}
	if isBehind := ended < p.until && ended-p.since >= longestPeak; isBehind != p.isBehind.Load() {
		p.isBehind.Store(isBehind)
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
