package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/replog"
)

// A backup cannot refuse an entry, so nodes tell their peers how much disk space and memory they have, and a
// primary refuses a write that one of its followers could not hold.

// capacityInterval is how often the capacity is told. A disk that becomes full, or has space again, is told at once.
const capacityInterval = 500 * time.Millisecond

// peerCapacity is what a peer and this node have told each other of their disks.
type peerCapacity struct {
	capacity       replog.Capacity
	knowsCapacity  bool
	toldCapacityAt time.Duration
	toldFull       bool
}

// TellCapacity passes this node's capacity to the peers that are due to hear of it. Call it at each tick.
func (h *Host) TellCapacity(capacity replog.Capacity) {
	full := capacity.Growth < 0
	for _, p := range h.peers {
		delay := h.tuning.Heartbeat // it needs no frame of its own
		if full != p.toldFull {
			delay = 0
		} else if h.now-p.toldCapacityAt < capacityInterval {
			continue
		}
		p.toldCapacityAt, p.toldFull = h.now, full
		h.sendWithin(delay, p, &message{kind: kindCapacity, capacity: capacity})
	}
}

// FollowersCapacity returns the least capacity of a leader's followers that limit writes, or nil if there are none. It
// is valid until the next call for any replica.
func (r *Replica) FollowersCapacity() (least *replog.Capacity) {
	for _, f := range r.lead.followers {
		switch {
		case !f.limitsWrites():
		case least == nil:
			least, r.host.leastCapacity = &r.host.leastCapacity, f.peer.capacity
		default:
			least.LowerTo(&f.peer.capacity)
		}
	}
	return least
}

// limitsWrites reports whether the follower has told its capacity, and is being sent entries.
// One that is down, awaits a snapshot, or is about to stop on a wholly full disk, holds up no write.
func (f *follower) limitsWrites() bool {
	p := f.peer
	return p.knowsCapacity && p.capacity.Spare >= 0 && !p.suspected && f.state == streaming
}
