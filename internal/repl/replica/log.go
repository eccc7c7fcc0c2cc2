package replica

import (
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

// This file keeps a replica's entries: the newest in memory, and all in the node's shared Log, which it tells what may
// be trimmed.

// A backup that is catching up may fill only this fraction of the memory for entries. The rest is for partitions with clients waiting.
const backupTailDivisor = 4

// partitionLog is a replica's view of its entries in the shared log.
type partitionLog struct {
	history History
	// tail holds the newest entries, up to the end: all that are not synced, and as
	// many of the unapplied as memory allows.
	tail      fifo.Queue[replog.Entry]
	tailBytes int
	logged    clustermap.Seq // the last entry handed to the Log
	synced    clustermap.Seq // the last entry that would survive a crash
	// rewrites counts cuts and resets. A sync or a read that began before one says
	// nothing about the entries that are there now.
	rewrites uint32
	released [2]clustermap.Seq // as last given to Log.Release
	leases   leases
	// recent holds consecutive applied entries for the readers with leases.
	recent fifo.Queue[replog.Entry]
}

// syncWait is something to note, or do, when the log is synced up to mark.
type syncWait struct {
	mark     control.Mark
	replica  *Replica
	seq      clustermap.Seq
	rewrites uint32
	then     func()
}

// Synced says that the log is on disk up to mark.
func (h *Host) Synced(mark control.Mark) {
	h.synced = max(h.synced, mark)
	for prefetched := 0; h.syncing.Len() > 0 && h.syncing.Front().mark <= h.synced; prefetched-- {
		if prefetched == 0 {
			prefetched = h.prefetchSynced()
		}
		wait := h.syncing.Pop()
		if r := wait.replica; wait.then != nil {
			wait.then()
		} else if wait.rewrites == r.rewrites {
			r.synced = max(r.synced, wait.seq)
			r.react()
		}
	}
}

// afterSync calls then, perhaps at once, when all changes so far are on disk.
func (h *Host) afterSync(then func()) {
	if mark := h.log.Mark(); mark > h.synced {
		h.syncing.Push(syncWait{mark: mark, then: then})
		h.wantSync = true
		return
	}
	then()
}

// End returns the position of the log's last entry.
func (r *Replica) End() clustermap.Position { return r.history.End() }

// tailFrom returns the entries from seq to the end, or nil if seq has left memory.
func (r *Replica) tailFrom(seq clustermap.Seq) []replog.Entry {
	tail := r.tail.Items()
	if len(tail) == 0 || seq < tail[0].Seq {
		return nil
	}
	return tail[seq-tail[0].Seq:]
}

// readBytes returns the memory to set aside for a chunk from seq, which has at least one whole entry.
func (r *Replica) readBytes(seq clustermap.Seq) int {
	return max(r.host.tuning.ChunkBytes, r.host.log.Longest(r.id, seq))
}

// appendEntry adds the entry after the end. Replicate logs it.
func (r *Replica) appendEntry(at clustermap.Position, time int64, seed uint32, payload []byte) {
	if at.Seq != r.End().Seq+1 {
		panic("replica: an entry does not follow the end of its log")
	}
	r.history.Extend(at)
	e := r.tail.Extend()
	e.Position, e.Time, e.Seed, e.Payload = at, time, seed, payload
	r.countTail(e.Size())
}

func (r *Replica) countTail(bytes int) {
	r.tailBytes += bytes
	r.host.tailBytes += bytes
}

// writeLog hands new entries to the Log, as one batch.
func (r *Replica) writeLog() {
	h, end := r.host, r.End().Seq
	if r.logged == end {
		return
	}
	prev, _ := r.history.At(r.logged)
	h.log.Append(r.id, prev.Epoch, r.tailFrom(r.logged+1))
	r.logged = end
	r.noteWhenSynced()
}

// noteWhenSynced has all that is logged count as synced once it is.
func (r *Replica) noteWhenSynced() {
	if r.synced < r.logged {
		r.host.syncing.Push(syncWait{mark: r.host.log.Mark(), replica: r, seq: r.logged, rewrites: r.rewrites})
	}
}

// cutLog forgets the entries after seq. The caller appends their replacement,
// which is what removes them from the disk.
func (r *Replica) cutLog(seq clustermap.Seq) {
	r.history.Cut(seq)
	r.forgetAfter(seq)
}

// resetLog forgets every entry, and starts again after base.
func (r *Replica) resetLog(base clustermap.Position) {
	r.host.log.Reset(r.id)
	r.host.log.Release(r.id, 0, 0)
	r.history, r.released = History{Base: base}, [2]clustermap.Seq{}
	r.forgetAfter(0)
	r.logged, r.synced = base.Seq, base.Seq
}

func (r *Replica) forgetAfter(seq clustermap.Seq) {
	tail := r.tail.Items()
	keep := len(tail)
	for ; keep > 0 && tail[keep-1].Seq > seq; keep-- {
		r.countTail(-tail[keep-1].Size())
	}
	r.tail.Truncate(keep)
	r.dropRecent()
	r.backlog.Truncate(0)
	r.logged, r.synced = min(r.logged, seq), min(r.synced, seq)
	r.rewrites++
}

// trimTail lets go of applied entries, and of synced ones when memory is short.
func (r *Replica) trimTail() {
	h := r.host
	for r.tail.Len() > 0 {
		e := r.tail.Front()
		fits := h.tailBytes <= h.tuning.TailBytes && (r.lead != nil || r.tailBytes <= h.tuning.TailBytes/backupTailDivisor)
		if e.Seq > r.synced || e.Seq > r.applied && fits {
			break
		}
		if e.Seq > r.applied {
			r.noteSpilled(e)
		}
		r.countTail(-e.Size())
		r.keepRecent(*e)
		r.tail.Drop()
	}
	r.trimRecent()
}

// releaseLog tells the Log what it may trim, and learns what it has.
func (r *Replica) releaseLog() {
	h := r.host
	released := [2]clustermap.Seq{r.released[0], 0}
	if released[0] != r.applied {
		released[0] = h.machine.Flushed(r.id)
	}
	if r.lead != nil {
		released[1] = r.lead.neededFrom()
	}
	released[1] = r.leases.neededFrom(released[1], h.now)
	if released == r.released {
		return
	}
	r.released = released
	h.log.Release(r.id, released[0], released[1])
	if oldest := h.log.Oldest(r.id); oldest > r.history.Base.Seq+1 {
		r.history.Advance(min(oldest-1, r.applied))
	}
}

// FillsTail reports whether the partition holds more of the node's memory for entries than is left free. So one with
// large writes leaves room for the others, and each has a little however full that is, or it would commit one write at a time.
func (r *Replica) FillsTail() bool {
	const leastShares = 4096
	all := r.host.tuning.TailBytes
	return r.tailBytes > max(all-r.host.tailBytes, all/leastShares)
}
