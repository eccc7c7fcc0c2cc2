package replica

import (
	"iter"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/vitals"
)

// Stats are a Host's counters and gauges.
type Stats struct {
	Applied            uint64
	BytesSent          uint64
	SnapshotsStarted   uint64
	SnapshotsInstalled uint64
	Promotions         uint64
	Quarantines        uint64
	DraftsAccepted     uint64
	DraftsDropped      uint64
	// TakesSwept were run with no word from their owners.
	TakesSwept uint64
	// BackupReads were answered as a backup, which took ReadIndexes questions.
	BackupReads, ReadIndexes uint64

	HeldRequests   int
	TailBytes      int
	SuspectedPeers int
	AilingPeers    int
	// Limp says in what way this node is much slower than its peers, and Vitals what it tells them.
	Limp   clustermap.Bar
	Vitals vitals.Levels
}

// Stats returns the Host's present figures.
func (h *Host) Stats() Stats {
	stats := h.stats
	stats.HeldRequests, stats.TailBytes, stats.SuspectedPeers = h.held, h.tailBytes, len(h.suspects())
	stats.Limp, stats.Vitals = h.vitals.Limp(), h.vitals.Levels(h.now)
	for _, p := range h.peers {
		if p.ailing() {
			stats.AilingPeers++
		}
	}
	return stats
}

// Status describes one replica.
type Status struct {
	Partition       clustermap.PartitionID
	Leading         bool
	Serving         bool
	Damaged         bool
	End             clustermap.Position
	Commit, Applied clustermap.Seq
	// Lag is how many committed entries the furthest follower lacks.
	Lag clustermap.Seq
	// ApplyLag is how many committed entries the furthest in-sync backup has not said that it applied.
	ApplyLag clustermap.Seq
	// Shedding says that the partition is overloaded, and refuses requests.
	Shedding bool
	// Stalled is how long the partition has answered nobody although the map has it serving here, or 0.
	Stalled time.Duration
	// Requests counts those that it has served in this incarnation.
	Requests uint64
}

// Status describes this node's replica of a partition, if it has one.
func (h *Host) Status(id clustermap.PartitionID) (Status, bool) {
	r := h.replica(id)
	if r == nil {
		return Status{}, false
	}
	status := Status{Partition: id, Leading: r.lead != nil, Serving: r.serving(), Damaged: r.unfit(),
		End: r.end(), Commit: r.commit, Applied: r.applied, Requests: r.shedder.pressure.Served, Shedding: r.serving() && r.shedder.isShedding()}
	status.Stalled = r.stalledFor()
	if r.lead != nil {
		for _, f := range r.lead.followers {
			status.Lag = max(status.Lag, r.commit-min(f.synced, r.commit))
			if f.working() {
				status.ApplyLag = max(status.ApplyLag, r.commit-min(f.applied, r.commit))
			}
		}
	}
	return status, true
}

// Replicas describes each replica on this node.
func (h *Host) Replicas() iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for id := range h.replicas {
			if status, ok := h.Status(clustermap.PartitionID(id)); ok && !yield(status) {
				return
			}
		}
	}
}
