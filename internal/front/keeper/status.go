package keeper

import (
	"sync/atomic"

	"lanternfall.example/tallow/internal/copies"
)

// A Status describes one copy.
type Status struct {
	Key string
	Wish
	Phase copies.Phase
	// Ready is as for Keeper.Ready, and HasBeenReady says that it has ever been so.
	Ready, HasBeenReady bool
	// Obstacle, if set, is why waiting won't make it ready.
	Obstacle       error
	Members, Bytes int64
	// Loaded is how many of the Members it has.
	Loaded int64
}

func (c *Copy) status() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wish := *c.wish.Load()
	ready, obstacle := c.serves(wish.RingOnly), c.obstacle
	if noRoom := c.noRoom.Load(); obstacle == nil && noRoom != nil {
		obstacle = *noRoom
	}
	return Status{
		Key: c.Key, Wish: wish, Phase: c.currentPhase(), Ready: ready, HasBeenReady: ready || c.hasBeenExact.Load(), Obstacle: obstacle,
		Members: c.follower.State().Members, Bytes: c.charged.Load(), Loaded: c.members.Load(),
	}
}

type counters struct{ reads, relayed, bypassed, pulls, marks, servedPulls, pulledBytes, fills, audits, wrong atomic.Int64 }

// NoteBypassed counts a read that goes to the primary, although Find has returned a copy.
func (k *Keeper) NoteBypassed() { k.counts.bypassed.Add(1) }

// A Count is one of a Keeper's figures. By Prometheus's convention, the name of one that only grows ends in _total.
type Count struct {
	Name, Help string
	Value      int64
}

// Counts returns the figures of all copies together.
func (k *Keeper) Counts() []Count {
	var ready int64
	all := k.Status()
	for _, status := range all {
		if status.Ready {
			ready++
		}
	}
	return []Count{
		{"copies", "Sorted sets that are copied, or about to be.", int64(len(all))},
		{"copies_ready", "Copies that answer reads.", ready},
		{"copy_bytes", "Memory of the copies.", k.config.InUse.Load()},
		{"copy_limit_bytes", "Room for copies.", k.config.Memory()},
		{"copy_reads_total", "Reads that copies have answered.", k.counts.reads.Load()},
		{"copy_relayed_reads_total", "Reads that have waited for a copy, and then gone to the primary.", k.counts.relayed.Load()},
		{"copy_bypassed_reads_total", "Reads that have gone to the primary past a ready copy, to keep their connection's order.", k.counts.bypassed.Load()},
		{"copy_pulls_total", "Pulls of changes.", k.counts.pulls.Load()},
		{"copy_marks_total", "Pulls that have gone through the log, so that updates need not wait for earlier reads.", k.counts.marks.Load()},
		{"copy_served_pulls_total", "Pulls of other copies that have been answered here.", k.counts.servedPulls.Load()},
		{"copy_pulled_bytes_total", "Bytes of changes that have been pulled.", k.counts.pulledBytes.Load()},
		{"copy_fills_total", "Times that all members of a set have been read, or begun to be.", k.counts.fills.Load()},
		{"copy_audits_total", "Pages of members that have been compared with a replica's.", k.counts.audits.Load()},
		{"copy_mismatches_total", "Copies that were thrown away since they differed from a replica.", k.counts.wrong.Load()},
	}
}
