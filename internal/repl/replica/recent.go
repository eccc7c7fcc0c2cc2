package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A leader whose log has a Tap keeps its applied entries in memory a little longer. A reader that keeps up then costs
// no read from the disk, behind which commits would wait (journal/standby.md).

const (
	// recentTime is several times a reader's pause between two requests.
	recentTime = time.Second
	// Recent entries may fill this fraction of the memory for entries, as far as unapplied ones leave it free.
	recentDivisor = 4
)

// keepRecent takes an entry that is leaving the tail.
func (r *Replica) keepRecent(e replog.Entry) {
	if r.lead == nil || len(r.leases) == 0 || e.Seq > r.applied {
		r.dropRecent() // what is kept must have no gap
		return
	}
	r.recent.Push(e)
	r.host.recentBytes += e.Size()
}

// trimRecent lets go of those that are old, or for which there is no room.
func (r *Replica) trimRecent() {
	if r.recent.Len() == 0 {
		return
	}
	h, now := r.host, r.host.Now()
	room := min(h.tuning.TailBytes/recentDivisor, h.tuning.TailBytes-h.tailBytes)
	isOld := func(e *replog.Entry) bool { return max(now-e.Time, e.Time-now) > recentTime.Milliseconds() } // the clock can go back
	for r.recent.Len() > 0 && (h.recentBytes > room || isOld(r.recent.Front())) {
		e := r.recent.Pop()
		h.recentBytes -= e.Size()
	}
}

func (r *Replica) dropRecent() {
	if r.recent.Len() == 0 {
		return
	}
	for _, e := range r.recent.Items() {
		r.host.recentBytes -= e.Size()
	}
	r.recent = fifo.Queue[replog.Entry]{}
}

// copyFromMemory returns a chunk of the entries from first to last, or nothing if first has left memory.
func (r *Replica) copyFromMemory(first, last clustermap.Seq) []replog.Entry {
	entries := r.tailFrom(first)
	if recent := r.recent.Items(); len(recent) > 0 && recent[0].Seq <= first && first <= recent[len(recent)-1].Seq {
		entries = recent[first-recent[0].Seq:]
	}
	count := 0
	for bytes := 0; count < len(entries) && entries[count].Seq <= last && bytes < r.host.tuning.ChunkBytes; count++ {
		bytes += entries[count].Size()
	}
	return slices.Clone(entries[:count])
}
