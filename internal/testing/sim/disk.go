package sim

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/sys/host"
)

// disk is what a node's data folder would hold after a crash.
type disk struct {
	id        uint64
	path      host.Path
	lock      host.File
	saved     *clustermap.Map
	savedBy   host.Process
	timeNote  timeNote
	peerMarks []control.PeerMark
	log       logImage
	data      []partitionData
}

func (w *world) newDisk() *disk {
	return &disk{
		id:    w.random.Uint64() | 1,
		lock:  w.newLock(),
		saved: &clustermap.Map{},
		log:   logImage{partitions: make([]partitionLog, w.plan.partitions)},
		data:  make([]partitionData, w.plan.partitions),
	}
}

func (d *disk) clone() *disk {
	return &disk{id: d.id, path: d.path, lock: d.lock, saved: d.saved, savedBy: d.savedBy, timeNote: d.timeNote, peerMarks: d.peerMarks, log: d.log.clone(), data: slices.Clone(d.data)}
}

// holds reports whether a restart would find a committed entry, in the log or in the data.
func (d *disk) holds(p clustermap.PartitionID, committed clustermap.Position) bool {
	log := &d.log.partitions[p]
	i := log.index(committed.Seq)
	return i >= 0 && i < len(log.entries) && log.entries[i].Position == committed || !d.data[p].applied.Less(committed)
}

// logImage is a log's contents after some prefix of its changes.
type logImage struct {
	partitions []partitionLog
	noted      clustermap.Version
	mark       control.Mark
}

type partitionLog struct {
	prev    clustermap.Epoch // of the entry before the first
	entries []call.Entry
}

// logChange appends an entry, notes a map, or, with neither, resets a partition.
type logChange struct {
	partition clustermap.PartitionID
	prev      clustermap.Epoch
	entry     call.Entry
	noted     clustermap.Version
}

func (image logImage) clone() logImage {
	image.partitions = slices.Clone(image.partitions)
	for i := range image.partitions {
		image.partitions[i].entries = slices.Clone(image.partitions[i].entries)
	}
	return image
}

// apply reports whether the change removed entries.
func (image *logImage) apply(change *logChange) bool {
	image.mark++
	p := &image.partitions[change.partition]
	had := len(p.entries)
	if change.noted != 0 {
		image.noted = max(image.noted, change.noted)
		return false
	}
	if change.entry.Seq == 0 {
		*p = partitionLog{}
	} else if i := p.index(change.entry.Seq); i > 0 && i <= len(p.entries) {
		p.entries = append(p.entries[:i], change.entry)
	} else {
		*p = partitionLog{prev: change.prev, entries: []call.Entry{change.entry}}
	}
	return len(p.entries) <= had
}

// index returns where seq is or would be, or a negative number if it is before the first entry or there is none.
func (p *partitionLog) index(seq clustermap.Seq) int {
	if len(p.entries) == 0 {
		return -1
	}
	return int(seq) - int(p.entries[0].Seq)
}

func (p *partitionLog) trimThrough(seq clustermap.Seq) bool {
	count := min(p.index(seq)+1, len(p.entries))
	if count <= 0 {
		return false
	}
	p.prev, p.entries = p.entries[count-1].Epoch, p.entries[count:]
	return true
}

func (p *partitionLog) history() replica.History {
	history := replica.History{Base: clustermap.Position{Epoch: p.prev, Seq: p.entries[0].Seq - 1}}
	for i := range p.entries {
		history.Extend(p.entries[i].Position)
	}
	return history
}
