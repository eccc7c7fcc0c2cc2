package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
)

// backlogs rations the reading of committed entries back from the log. After a
// restart or a stall thousands of replicas want a chunk at once, and only as many
// get one as fit in Tuning.TailBytes.
type backlogs struct {
	holders []*replica
	waiting queue[*replica]
}

// requestBacklog has a later Flush read the entries after the applied one.
func (r *replica) requestBacklog() {
	if !r.awaitsBacklog {
		r.awaitsBacklog = true
		r.host.backlogs.waiting.push(r)
	}
}

func (h *Host) grantBacklogs() {
	b := &h.backlogs
	b.holders = slices.DeleteFunc(b.holders, func(r *replica) bool { return !r.holdsBacklog() })
	held := 0
	for _, r := range b.holders {
		held += r.backlogBytes
	}
	for b.waiting.len() > 0 && held <= h.tuning.TailBytes {
		if r := b.waiting.pop(); r.canApply() {
			r.backlogBytes = r.readBytes(r.applied + 1)
			b.holders, held = append(b.holders, r), held+r.backlogBytes
			r.readBacklog()
		} else {
			r.awaitsBacklog = false
		}
	}
}

// canApply reports whether there is a committed entry that this replica may go on to.
func (r *replica) canApply() bool {
	return r.host.replica(r.id) == r && !r.busy && !r.unfit() && r.applied < min(r.commit, r.synced)
}

// holdsBacklog is false for a replica that cannot use its entries, so none keeps its turn for good.
func (r *replica) holdsBacklog() bool {
	if !r.canApply() {
		r.backlog = queue[call.Entry]{}
	}
	return r.readsBacklog || r.backlog.len() > 0
}

func (r *replica) readBacklog() {
	// After a cut the Log still has the old entries, until their replacement is written.
	next, rewrites, sound := r.applied+1, r.rewrites, int(max(r.synced, r.applied)-r.applied)
	r.readsBacklog = true
	r.host.Log.Read(r.id, next, r.host.tuning.ChunkBytes, func(entries []call.Entry) {
		if rewrites == r.rewrites && r.applied+1 == next && r.backlog.len() == 0 {
			r.backlog = queue[call.Entry]{buf: entries[:min(len(entries), sound)]}
		}
		r.awaitsBacklog, r.readsBacklog = false, false
		r.touch()
	})
}
