package serve

import (
	"iter"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// Stats are a Host's counters and gauges.
type Stats struct {
	replica.Stats
	SpeculationsAccepted uint64
	SpeculationsDropped  uint64
	// PopsSwept were run with no word from their owners.
	PopsSwept uint64
	// BackupReads were answered as a backup.
	BackupReads  uint64
	HeldRequests int
}

// Stats returns the Host's present figures.
func (h *Host) Stats() Stats {
	stats := h.stats
	stats.Stats, stats.HeldRequests = h.Host.Stats(), h.held
	return stats
}

// Status describes one replica.
type Status struct {
	replica.Status
	// Shedding says that the partition is overloaded, and refuses requests.
	Shedding bool
	// Stalled is how long the partition has answered nobody although the map has it serving here, or 0.
	Stalled time.Duration
	// Requests counts those that it has served in this incarnation.
	Requests uint64
}

// Status describes this node's replica of a partition, if it has one.
func (h *Host) Status(id clustermap.PartitionID) (Status, bool) {
	r := h.partition(id)
	if r == nil {
		return Status{}, false
	}
	return Status{Status: r.Status(), Shedding: r.Serving() && r.shedder.isShedding(), Stalled: r.stalledFor(), Requests: r.shedder.pressure.Served}, true
}

// Replicas describes each replica on this node.
func (h *Host) Replicas() iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for id := range h.partitions {
			if status, ok := h.Status(clustermap.PartitionID(id)); ok && !yield(status) {
				return
			}
		}
	}
}
