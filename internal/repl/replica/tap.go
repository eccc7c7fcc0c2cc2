package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// TapLease is how long a log is kept for a reader that has stopped asking.
const TapLease = 15 * time.Second

// A Tap lets a reader outside the cluster, such as a backup, follow the partitions' committed entries.
type Tap struct {
	host   *Host
	reader uint64
	// AtBackups has any replica answer with what it knows to be committed. A primary that is new to the partition lacks the older log.
	AtBackups bool
}

// Tap returns that of the reader with the given random name.
func (h *Host) Tap(reader uint64) Tap { return Tap{host: h, reader: reader} }

// Keep has the log keep the entries after a position for TapLease, whether this replica leads or follows.
// It replaces the reader's last Keep for that partition. The log's hard limit overrides it, and so does SetCramped.
func (t Tap) Keep(after clustermap.LogPosition) { t.KeepFor(after, TapLease) }

// KeepFor is Keep for another length of time.
func (t Tap) KeepFor(after clustermap.LogPosition, length time.Duration) {
	if r := t.host.Replica(after.Partition); r != nil && !t.host.IsCramped() {
		r.leases = slices.DeleteFunc(r.leases, func(l lease) bool { return l.reader == t.reader })
		r.leases = append(r.leases, lease{t.reader, after.Seq + 1, t.host.now + length})
	}
}

// IsCramped returns what SetCramped was last told.
func (h *Host) IsCramped() bool { return h.cramped }

// SetCramped says whether the disk is about to refuse writes. Meanwhile no log is kept for any Tap,
// since a reader can copy a partition again, and one that has stalled must not cost clients their writes.
func (h *Host) SetCramped(cramped bool) {
	began := cramped && !h.cramped
	if h.cramped = cramped; !began {
		return
	}
	for _, r := range h.replicas {
		if r == nil || len(r.leases) == 0 {
			continue
		}
		if r.leases = nil; !r.busy {
			r.releaseLog()
		}
	}
}

// Unread returns the last committed entry, if this node is the primary and has any after a position.
// lost says that its log cannot go on from there: it has been trimmed, or rewritten by a forced recovery. With AtBackups, it says that there is nothing.
func (t Tap) Unread(after clustermap.LogPosition) (through clustermap.Seq, lost bool) {
	r := t.host.Replica(after.Partition)
	if t.AtBackups {
		if r != nil && !r.busy {
			through, _ = r.unread(after.Position)
		}
		return through, through == 0
	}
	if r == nil || r.lead == nil || r.config.Phase != clustermap.Active || r.config.Epoch < after.Epoch {
		return 0, false
	}
	return r.unread(after.Position)
}

func (r *Replica) unread(after clustermap.Position) (through clustermap.Seq, lost bool) {
	if !r.history.Holds(after) {
		return 0, true
	}
	through = min(r.commit, r.synced)
	if through <= after.Seq {
		return 0, false
	}
	if oldest := r.host.log.Oldest(r.id); oldest == 0 || oldest > after.Seq+1 {
		return 0, true
	}
	return through, false
}

// InMemory returns a chunk of what Unread reports, or nothing if that would need the disk.
func (t Tap) InMemory(after clustermap.LogPosition) []replog.Entry {
	through, _ := t.Unread(after)
	if through == 0 {
		return nil
	}
	return t.host.Replica(after.Partition).copyFromMemory(after.Seq+1, through)
}

// Read fetches a chunk of what Unread reports. done gets nothing, perhaps at once, if that is nothing.
func (t Tap) Read(after clustermap.LogPosition, done func([]replog.Entry)) {
	through, _ := t.Unread(after)
	if entries := t.InMemory(after); through == 0 || len(entries) > 0 {
		done(entries)
		return
	}
	t.host.log.Read(after.Partition, after.Seq+1, t.host.tuning.ChunkBytes, func(entries []replog.Entry) {
		done(entries[:min(len(entries), int(through-after.Seq))])
	})
}

// leases are the readers' claims on one partition's log.
type leases []lease

type lease struct {
	reader uint64
	from   clustermap.Seq
	until  time.Duration
}

// neededFrom drops the leases that have run out, and returns the oldest entry that
// the others need, or that oldest names. Zero stands for none.
func (l *leases) neededFrom(oldest clustermap.Seq, now time.Duration) clustermap.Seq {
	*l = slices.DeleteFunc(*l, func(lease lease) bool { return lease.until <= now })
	for _, lease := range *l {
		if oldest == 0 || lease.from < oldest {
			oldest = lease.from
		}
	}
	return oldest
}
