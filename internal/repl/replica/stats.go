package replica

import (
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
	// ReadIndexes counts the questions that its backups have asked for their reads.
	ReadIndexes uint64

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
	stats.TailBytes, stats.SuspectedPeers = h.tailBytes, len(h.suspects())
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
}

// Status describes the replica.
func (r *Replica) Status() Status {
	status := Status{Partition: r.id, Leading: r.lead != nil, Serving: r.Serving(), Damaged: r.Unfit(), End: r.End(), Commit: r.commit, Applied: r.applied}
	for _, f := range r.followers() {
		status.Lag = max(status.Lag, r.commit-min(f.synced, r.commit))
		if f.working() {
			status.ApplyLag = max(status.ApplyLag, r.commit-min(f.applied, r.commit))
		}
	}
	return status
}
