package replica

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// partitionLog is a replica's view of its entries in the shared log.
type partitionLog struct {
	history History
	// tail holds the newest entries, up to the end: all that are not synced, and as
	// many of the unapplied as memory allows.
	tail      queue[call.Entry]
	tailBytes int
	logged    clustermap.Seq // the last entry handed to the Log
	synced    clustermap.Seq // the last entry that would survive a crash
	// rewrites counts cuts and resets. A sync or a read that began before one says
	// nothing about the entries that are there now.
	rewrites uint32
	released [2]clustermap.Seq // as last given to Log.Release
	leases   leases
}

// syncWait is something to note, or do, when the log is synced up to mark.
type syncWait struct {
	mark     control.Mark
	replica  *replica
	seq      clustermap.Seq
	rewrites uint32
	then     func()
}

// Synced says that the log is on disk up to mark.
func (h *Host) Synced(mark control.Mark) {
	h.synced = max(h.synced, mark)
	h.prefetchSynced()
	for h.syncing.len() > 0 && h.syncing.front().mark <= h.synced {
		wait := h.syncing.pop()
		if r := wait.replica; wait.then != nil {
			wait.then()
		} else if wait.rewrites == r.rewrites {
			r.synced = max(r.synced, wait.seq)
			r.touch()
		}
	}
}

// afterSync calls then, perhaps at once, when all changes so far are on disk.
func (h *Host) afterSync(then func()) {
	if mark := h.Log.Mark(); mark > h.synced {
		h.syncing.push(syncWait{mark: mark, then: then})
		h.wantSync = true
		return
	}
	then()
}

func (r *replica) end() clustermap.Position { return r.history.End() }

// tailFrom returns the entries from seq to the end, or nil if seq has left memory.
func (r *replica) tailFrom(seq clustermap.Seq) []call.Entry {
	tail := r.tail.items()
	if len(tail) == 0 || seq < tail[0].Seq {
		return nil
	}
	return tail[seq-tail[0].Seq:]
}

// readBytes returns the memory to set aside for a chunk from seq, which has at least one whole entry.
func (r *replica) readBytes(seq clustermap.Seq) int {
	return max(r.host.tuning.ChunkBytes, r.host.Log.Longest(r.id, seq))
}

// appendEntry adds the entry after the end. The next step logs it.
func (r *replica) appendEntry(e *call.Entry) {
	if e.Seq != r.end().Seq+1 {
		panic("replica: an entry does not follow the end of its log")
	}
	r.history.Extend(e.Position)
	r.tail.push(*e)
	r.countTail(e.Size())
	r.touch()
}

func (r *replica) countTail(bytes int) {
	r.tailBytes += bytes
	r.host.tailBytes += bytes
}

// writeLog hands new entries to the Log, as one batch.
func (r *replica) writeLog() {
	h, end := r.host, r.end().Seq
	if r.logged == end {
		return
	}
	prev, _ := r.history.At(r.logged)
	h.Log.Append(r.id, prev.Epoch, r.tailFrom(r.logged+1))
	h.syncing.push(syncWait{mark: h.Log.Mark(), replica: r, seq: end, rewrites: r.rewrites})
	r.logged = end
}

// cutLog forgets the entries after seq. The caller appends their replacement,
// which is what removes them from the disk.
func (r *replica) cutLog(seq clustermap.Seq) {
	r.history.Cut(seq)
	r.forgetAfter(seq)
}

// resetLog forgets every entry, and starts again after base.
func (r *replica) resetLog(base clustermap.Position) {
	r.host.Log.Reset(r.id)
	r.host.Log.Release(r.id, 0, 0)
	r.history, r.released = History{Base: base}, [2]clustermap.Seq{}
	r.forgetAfter(0)
	r.logged, r.synced = base.Seq, base.Seq
}

func (r *replica) forgetAfter(seq clustermap.Seq) {
	tail := r.tail.items()
	keep := len(tail)
	for ; keep > 0 && tail[keep-1].Seq > seq; keep-- {
		r.countTail(-tail[keep-1].Size())
	}
	r.tail.truncate(keep)
	r.backlog.truncate(0)
	r.logged, r.synced = min(r.logged, seq), min(r.synced, seq)
	r.rewrites++
}

// trimTail lets go of applied entries, and of synced ones when memory is short.
func (r *replica) trimTail() {
	h := r.host
	for r.tail.len() > 0 {
		e := r.tail.front()
		fits := h.tailBytes <= h.tuning.TailBytes && (r.lead != nil || r.tailBytes <= h.tuning.TailBytes/catchUpDivisor)
		if e.Seq > r.synced || e.Seq > r.applied && fits {
			return
		}
		r.countTail(-e.Size())
		r.tail.pop()
	}
}

// releaseLog tells the Log what it may trim, and learns what it has.
func (r *replica) releaseLog() {
	h := r.host
	released := [2]clustermap.Seq{r.released[0], 0}
	if released[0] != r.applied {
		released[0] = h.Machine.Flushed(r.id)
	}
	if r.lead != nil {
		released[1] = r.lead.neededFrom()
	}
	released[1] = r.leases.neededFrom(released[1], h.now)
	if released == r.released {
		return
	}
	r.released = released
	h.Log.Release(r.id, released[0], released[1])
	if oldest := h.Log.Oldest(r.id); oldest > r.history.Base.Seq+1 {
		r.history.Advance(min(oldest-1, r.applied))
	}
}
