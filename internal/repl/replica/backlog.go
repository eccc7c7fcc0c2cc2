package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// backlogs rations the reading of committed entries back from the log. After a
// restart or a stall thousands of replicas want a chunk at once, and only as many
// get one as fit in Tuning.TailBytes.
type backlogs struct {
	holders []*replica
	waiting queue[*replica]
}

// While only mostReadingAhead replicas catch up, each reads its next chunk once lowBacklog entries are left, and applies those meanwhile.
const mostReadingAhead, lowBacklog = 4, 1500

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
		if r.runsLow() && b.waiting.len() == 0 && len(b.holders) <= mostReadingAhead {
			r.awaitsBacklog = true
			r.readBacklog()
		}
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

// runsLow reports whether a holder will soon need another chunk, and neither has a large entry.
func (r *replica) runsLow() bool {
	if r.awaitsBacklog || r.backlog.len() > lowBacklog {
		return false
	}
	next, chunk := r.nextUnread(), r.host.tuning.ChunkBytes
	if next > min(r.commit, r.synced) || r.tailFrom(next) != nil || r.readBytes(next) > chunk {
		return false
	}
	for _, e := range r.backlog.items() {
		chunk -= e.Size()
	}
	return chunk > 0
}

func (r *replica) nextUnread() clustermap.Seq {
	if entries := r.backlog.items(); len(entries) > 0 {
		return max(r.applied, entries[len(entries)-1].Seq) + 1
	}
	return r.applied + 1
}

func (r *replica) readBacklog() {
	// After a cut the Log still has the old entries, until their replacement is written.
	next, rewrites := r.nextUnread(), r.rewrites
	sound := int(max(r.synced+1, next) - next)
	r.readsBacklog = true
	r.host.Log.Read(r.id, next, r.host.tuning.ChunkBytes, func(entries []call.Entry) {
		if rewrites == r.rewrites && r.nextUnread() == next {
			r.backlog = queue[call.Entry]{buf: slices.Concat(r.backlog.items(), entries[:min(len(entries), sound)])}
		}
		r.awaitsBacklog, r.readsBacklog = false, false
		r.touch()
	})
}
