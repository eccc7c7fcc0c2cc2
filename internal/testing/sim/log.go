package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// sharedLog implements replica.Log. The node's disk holds the synced changes.
type sharedLog struct {
	*node
	recovered logImage
	current   logImage
	unsynced  []logChange
	releases  []release // by partition

	wanted       control.Mark
	syncing      bool
	syncingSince time.Duration
	longestSync  time.Duration // since the node last examined itself
}

type release struct{ flushed, keep clustermap.Seq }

func newSharedLog(n *node) *sharedLog {
	return &sharedLog{node: n, recovered: n.disk.log.clone(), current: n.disk.log.clone(), releases: make([]release, n.plan.partitions)}
}

func (l *sharedLog) Recovered(p clustermap.PartitionID) (replica.History, bool) {
	if int(p) >= len(l.recovered.partitions) || len(l.recovered.partitions[p].entries) == 0 {
		return replica.History{}, false
	}
	return l.recovered.partitions[p].history(), true
}

func (l *sharedLog) Append(p clustermap.PartitionID, prev clustermap.Epoch, entries []call.Entry) {
	held := &l.current.partitions[p]
	switch i := held.index(entries[0].Seq); {
	case i > len(held.entries) || i > 0 && held.entries[i-1].Epoch != prev:
		l.fail(brokenContract, "%v appends %v to partition %d, and its log lacks the entry before", l.self, entries[0].Position, p)
	case i >= 0 && i < len(held.entries):
		l.saw(logCut)
	}
	for _, entry := range entries {
		l.change(logChange{partition: p, prev: prev, entry: entry})
		prev = entry.Epoch
	}
}

func (l *sharedLog) Reset(p clustermap.PartitionID) {
	l.releases[p] = release{}
	l.change(logChange{partition: p})
}

func (l *sharedLog) NoteMap(version clustermap.Version) { l.change(logChange{noted: version}) }

func (l *sharedLog) Mark() control.Mark { return l.current.mark }

func (l *sharedLog) change(change logChange) {
	l.current.apply(&change)
	l.unsynced = append(l.unsynced, change)
}

func (l *sharedLog) Sync() {
	l.wanted = l.current.mark
	if !l.syncing && len(l.unsynced) > 0 {
		l.startSync()
	}
}

func (l *sharedLog) startSync() {
	l.syncing, l.syncingSince = true, l.now
	l.post(&l.process, l.upTo(l.plan.syncTime)+l.instance.slowness.sync, l.finishSync)
}

// finishSync covers some of the changes, so that syncs end at every place where they could.
func (l *sharedLog) finishSync() {
	if l.instance.diskStalls > 0 {
		l.post(&l.process, l.upTo(50*time.Millisecond), l.finishSync)
		return
	}
	l.longestSync = max(l.longestSync, l.now-l.syncingSince)
	count := len(l.unsynced)
	if l.chance(0.25) {
		count = 1 + l.random.IntN(count)
	}
	l.keep(count)
	if l.syncing = false; l.disk.log.mark < l.wanted {
		l.startSync()
	}
	l.marks.reached[l.disk.markName()] = l.disk.log.mark
	l.host.Synced(l.disk.log.mark)
}

// keep puts the oldest unsynced changes on the disk.
func (l *sharedLog) keep(count int) {
	for i := range count {
		if change := &l.unsynced[i]; l.disk.log.apply(change) {
			l.histories[change.partition].checkDurable()
		}
	}
	l.unsynced = slices.Delete(l.unsynced, 0, count)
}

func (l *sharedLog) crash() {
	if l.keep(l.random.IntN(len(l.unsynced) + 1)); len(l.unsynced) > 0 {
		l.saw(unsyncedLost)
	}
}

func (l *sharedLog) stalled() bool { return l.syncing && l.now-l.syncingSince > 300*time.Millisecond }

// syncedThrough returns the last entry of p that no unsynced change touches.
func (l *sharedLog) syncedThrough(p clustermap.PartitionID) clustermap.Seq {
	last := ^clustermap.Seq(0)
	for i := range l.unsynced {
		if change := &l.unsynced[i]; change.noted == 0 && change.partition == p {
			last = min(last, max(change.entry.Seq, 1)-1)
		}
	}
	return last
}

// Release trims at once, later or never.
func (l *sharedLog) Release(p clustermap.PartitionID, flushed, keep clustermap.Seq) {
	l.releases[p] = release{flushed, keep}
	switch {
	case !l.chance(l.plan.trimming):
	case l.chance(0.5):
		l.trim(p)
	default:
		l.background(func() { l.trim(p) })
	}
}

// trim now and then ignores keep, as at the log's hard limit.
func (l *sharedLog) trim(p clustermap.PartitionID) {
	through, keep := min(l.releases[p].flushed, l.syncedThrough(p)), l.releases[p].keep
	if keep != 0 && keep <= through && !l.chance(0.1) {
		l.saw(logKeptForCopy)
		through = keep - 1
	}
	if l.current.partitions[p].trimThrough(through) {
		l.saw(logTrimmed)
		l.disk.log.partitions[p].trimThrough(through)
		l.histories[p].checkDurable()
	}
}

func (l *sharedLog) Oldest(p clustermap.PartitionID) clustermap.Seq {
	if entries := l.current.partitions[p].entries; len(entries) > 0 {
		return entries[0].Seq
	}
	return 0
}

func (l *sharedLog) Longest(p clustermap.PartitionID, seq clustermap.Seq) (bytes int) {
	held := &l.current.partitions[p]
	if i := held.index(seq); i >= 0 && i < len(held.entries) {
		return held.entries[i].Size() // they are all about one size
	}
	return 0
}

func (l *sharedLog) BytesFrom(p clustermap.PartitionID, seq clustermap.Seq) (bytes int64) {
	for _, e := range l.current.partitions[p].entries {
		if e.Seq >= seq {
			bytes += int64(e.Size())
		}
	}
	return bytes
}

func (l *sharedLog) Read(p clustermap.PartitionID, seq clustermap.Seq, maxBytes int, done func([]call.Entry)) {
	l.saw(logRead)
	held, last := &l.current.partitions[p], l.syncedThrough(p)
	var entries []call.Entry
	for i := held.index(seq); i >= 0 && i < len(held.entries) && held.entries[i].Seq <= last && maxBytes > 0; i++ {
		entries = append(entries, held.entries[i])
		maxBytes -= len(held.entries[i].Payload) + 48
	}
	l.background(func() { done(entries) })
}
