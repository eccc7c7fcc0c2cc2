package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/replog"
)

// backlogs rations the reading of committed entries back from the log. After a
// restart or a stall thousands of replicas want a chunk at once, and only as many
// get one as fit in Tuning.TailBytes.
type backlogs struct {
	holders []*Replica
	waiting fifo.Queue[*Replica]
}

// RequestBacklog has a later Flush read the entries after the applied one.
func (r *Replica) RequestBacklog() {
	if !r.awaitsBacklog {
		r.awaitsBacklog = true
		r.host.backlogs.waiting.Push(r)
	}
}

func (h *Host) grantBacklogs() {
	b := &h.backlogs
	b.holders = slices.DeleteFunc(b.holders, func(r *Replica) bool { return !r.holdsBacklog() })
	held := 0
	for _, r := range b.holders {
		held += r.backlogBytes
	}
	for b.waiting.Len() > 0 && held <= h.tuning.TailBytes {
		if r := b.waiting.Pop(); r.CanApply() {
			r.backlogBytes = r.readBytes(r.applied + 1)
			b.holders, held = append(b.holders, r), held+r.backlogBytes
			r.readBacklog()
		} else {
			r.awaitsBacklog = false
		}
	}
}

// holdsBacklog is false for a replica that cannot use its entries, so none keeps its turn for good.
func (r *Replica) holdsBacklog() bool {
	if !r.CanApply() {
		r.backlog = fifo.Queue[replog.Entry]{}
	}
	return r.readsBacklog || r.backlog.Len() > 0
}

func (r *Replica) readBacklog() {
	// After a cut the Log still has the old entries, until their replacement is written.
	next, rewrites, sound := r.applied+1, r.rewrites, int(max(r.synced, r.applied)-r.applied)
	r.readsBacklog = true
	r.host.log.Read(r.id, next, r.host.tuning.ChunkBytes, func(entries []replog.Entry) {
		if rewrites == r.rewrites && r.applied+1 == next && r.backlog.Len() == 0 {
			r.backlog = fifo.Of(entries[:min(len(entries), sound)])
		}
		r.awaitsBacklog, r.readsBacklog = false, false
		r.Touch()
	})
}
