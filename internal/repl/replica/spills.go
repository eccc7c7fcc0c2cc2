package replica

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A spill has the entries of a partition that have left memory before they were applied, by a restart too.
type spill struct {
	entries, bytes int64
	last           clustermap.Seq
}

func (r *Replica) noteSpilled(e *replog.Entry) { r.addToSpill(1, int64(e.Size()), e.Seq) }

// noteRecovered counts the entries that the node's start has found in the log, and not in the store.
func (r *Replica) noteRecovered() {
	if last := r.End().Seq; last > r.applied {
		r.addToSpill(int64(last-r.applied), r.host.log.BytesFrom(r.id, r.applied+1), last)
	}
}

func (r *Replica) addToSpill(entries, bytes int64, last clustermap.Seq) {
	h := r.host
	s := h.spills[r]
	if s == nil {
		if s = new(spill); h.spills == nil {
			h.spills = map[*Replica]*spill{}
		}
		h.spills[r] = s
	}
	s.entries, s.bytes, s.last = s.entries+entries, s.bytes+bytes, last
}

// UnappliedBytes returns the size of the entries that are in memory, and about that of those which are only in the log.
func (h *Host) UnappliedBytes() (inMemory, spilled int64) {
	for r, s := range h.spills {
		last := min(s.last, r.End().Seq)
		if last <= r.applied || h.replicas[r.id] != r {
			delete(h.spills, r)
			continue
		}
		left := min(int64(last-r.applied), s.entries)
		s.entries, s.bytes = left, s.bytes-(s.entries-left)*(s.bytes/s.entries)
		spilled += s.bytes
	}
	return int64(h.tailBytes), spilled
}
