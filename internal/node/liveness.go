package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/repl/replica"
)

// This file keeps a node that is merely slow from looking dead. A failover would
// not help it: the next primary has the same huge command to run or to send.

const (
	// linkTimeout ends a quiet link. After a cut heals, a new connection works at
	// once, where the old one would sit out TCP's back-off.
	linkTimeout = 3 * time.Second
	// MaxHeartbeat is the longest interval between heartbeats that leaves linkTimeout room to spare.
	MaxHeartbeat = linkTimeout / 6
	// maxBusy is how long the core may be held before the node counts as hung.
	maxBusy = 5 * time.Second
)

// heartbeatTimer sends heartbeats while a long command keeps the Host from ticking. They say
// whether the disk is hung, since that may be what holds the core.
type heartbeatTimer struct {
	timer    *time.Timer
	interval time.Duration
	beats    atomic.Int64 // since the last tick
}

func (n *Node) newHeartbeatTimer(diskIsHung func() bool) *heartbeatTimer {
	// The last heartbeat can be older than the last tick, so a longer wait would use up most of Silence.
	s := &heartbeatTimer{interval: max(n.config.Tuning.Heartbeat, 2*n.config.Tuning.Tick)}
	s.timer = time.AfterFunc(time.Hour, func() {
		links := n.allLinks.Load()
		if links == nil || time.Duration(s.beats.Add(1))*s.interval > maxBusy {
			return
		}
		hung := diskIsHung()
		for _, l := range *links {
			l.add(replica.SignOfLife(l.member.Incarnation, hung))
			go l.flush() // even if the long turn has claimed the link, and perhaps left it a huge frame
		}
		s.timer.Reset(s.interval)
	})
	return s
}

// postpone says that the Host has just ticked.
func (s *heartbeatTimer) postpone() {
	s.beats.Store(0)
	s.timer.Reset(s.interval)
}

func (s *heartbeatTimer) stop() { s.timer.Stop() }

func (n *Node) publishLinks() {
	links := slices.Collect(maps.Values(n.links))
	n.allLinks.Store(&links)
}

// checkLinks credits peers for a large frame that is still arriving, and closes links that have gone quiet.
func (n *Node) checkLinks() {
	now := time.Now()
	wasRunning := now.Sub(n.tickedAt) < linkTimeout/2
	n.tickedAt = now
	for _, l := range n.links {
		read := l.conn.BytesRead()
		if read != l.bytesRead && !l.delivered {
			n.host.Receiving(l.member)
		}
		if read != l.bytesRead || !wasRunning {
			l.heardAt = now
		} else if now.Sub(l.heardAt) > linkTimeout {
			_ = l.conn.Close()
		}
		l.bytesRead, l.delivered = read, false
	}
}
