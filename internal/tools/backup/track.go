package backup

import (
	"hash/crc32"
	"slices"
	"sync/atomic"
	"unsafe"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A track is the archiver's hold on one partition: its chain, and the entries that no segment has yet.
// Any goroutine may use it, but only one may take from it.
type track struct {
	tail
	// chain is as of the segment that was last made, whose write may still be under way.
	chain
	waiting []call.Entry
	// waitingBytes is the memory of all tracks' waiting entries.
	waitingBytes *atomic.Int64
	// restarts counts the times that the chain has begun afresh.
	restarts int
	// next, if it has a Base, replaces the chain's once the archived entries have reached it.
	next        chain
	baseChanged bool
	// baseSegment is in the name of the last base. It never falls, since pruning goes by those names.
	baseSegment segmentNumber
}

func (t *track) resume(stored chain) {
	t.chain, t.history, t.open = stored, replica.History{Base: stored.End}, stored.Base != nil
}

func entryBytes(entries []call.Entry) (bytes int64) {
	for i := range entries {
		bytes += int64(unsafe.Sizeof(entries[i])) + int64(len(entries[i].Payload))
	}
	return bytes
}

func (t *track) Add(chunk transfer.Chunk) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.extend(chunk) {
		t.waiting = append(t.waiting, chunk.Entries...)
		t.waitingBytes.Add(entryBytes(chunk.Entries))
	}
	return nil
}

// abandon gives up the chain if it still rests on a base, so that no cut has this partition until it has been copied again.
func (t *track) abandon(base *storedBase) (did bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if did = t.Base != nil && t.Base == base; did {
		t.dropChain()
	}
	return did
}

// startOver gives up the chain, and any base that is on its way.
func (t *track) startOver() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropChain()
}

func (t *track) dropChain() {
	t.open, t.Base, t.next, t.baseChanged = false, nil, chain{}, true
	t.restarts++
}

// A renewal is a base on its way into a track.
type renewal struct {
	track *track
	// archived is where the chain ended before the base was asked for. Later entries are in segment or after it.
	archived clustermap.Position
	segment  segmentNumber
	// These are set once the base's position is known.
	position clustermap.Position
	from     segmentNumber
	restarts int
}

// renew must be given a segment that has yet to be written.
func (t *track) renew(segment segmentNumber) *renewal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return &renewal{track: t, archived: t.End, segment: segment}
}

// begin notes the base's position. If the log could not be followed, the chain starts again from there.
func (r *renewal) begin(position clustermap.Position) error {
	t := r.track
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.position, r.from = position, max(r.segment, t.From)
	switch {
	case !t.open:
		t.waitingBytes.Add(-entryBytes(t.waiting))
		t.open, t.history, t.waiting = true, replica.History{Base: position}, nil
		t.chain, t.next, t.baseChanged = chain{From: r.segment, End: position}, chain{}, true
		t.restarts++
	case position.Seq < r.archived.Seq: // the primary had yet to apply entries that were archived
		r.from = t.From
	}
	r.restarts = t.restarts
	return nil
}

// finish offers the track a base whose file is durable.
func (r *renewal) finish(base *storedBase) {
	t := r.track
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if base.Position = r.position; t.restarts == r.restarts && r.segment >= t.baseSegment {
		t.next, t.baseSegment = chain{Base: base, From: r.from}, r.segment
	}
}

// newestBase returns nil if no cut can have this partition until it gets another. logged is the size of the entries after it.
func (t *track) newestBase() (base *storedBase, logged int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case !t.open:
		return nil, 0
	case t.next.Base != nil:
		return t.next.Base, 0
	}
	return t.Base, t.Logged
}

// A portion is a track's part of a segment.
type portion struct {
	row
	entries []byte
	// changed says that the segment needs the row, and atCut that the partition can be restored to the cut.
	changed, atCut bool
}

// take moves entries into a segment: those up to the cut's end, or all if that is zero.
func (t *track) take(p clustermap.PartitionID, h *header, end clustermap.Position) portion {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := len(t.waiting)
	if end != (clustermap.Position{}) && end.Seq >= t.End.Seq {
		count = min(count, int(end.Seq-t.End.Seq))
	}
	var entries []byte
	if taken := t.waiting[:count]; count > 0 {
		if t.idle() {
			t.From = h.Number
		}
		entries = compressEntries(clustermap.LogPosition{Partition: p, Position: t.End}, taken)
		t.End, t.waiting = taken[count-1].Position, slices.Clone(t.waiting[count:])
		if len(t.waiting) == 0 {
			t.waiting = nil // or it would keep the taken entries in memory
		}
		t.waitingBytes.Add(-entryBytes(taken))
	}
	t.adoptNext()
	if !t.idle() {
		t.Logged = max(t.Logged+int64(len(entries)), 1)
	}
	s := portion{entries: entries, changed: count > 0 || t.baseChanged, atCut: t.Base != nil && t.End == end, row: row{
		Partition: p, Epoch: t.End.Epoch, Seq: t.End.Seq, From: t.From, Logged: t.Logged,
		Bytes: int64(len(entries)), Checksum: crc32.ChecksumIEEE(entries),
	}}
	if t.baseChanged || h.Checkpoint == h.Number {
		s.changed, s.SetsBase, s.Base, t.baseChanged = true, true, t.Base, false
	}
	return s
}

// adoptNext drops a base that the entries have passed by, as they may around a forced recovery.
func (t *track) adoptNext() {
	base := t.next.Base
	if base == nil || base.Position.Seq > t.End.Seq {
		return
	}
	if t.history.Holds(base.Position) {
		t.history.Advance(base.Position.Seq)
		t.Base, t.From, t.Logged, t.baseChanged = base, t.next.From, 0, true
	}
	t.next = chain{}
}

// compressEntries encodes entries as a spool holds them.
func compressEntries(after clustermap.LogPosition, entries []call.Entry) []byte {
	const chunkBytes = 1 << 20
	var plain []byte
	var frames [][]byte
	for len(entries) > 0 {
		count := 0
		for bytes := int64(0); count < len(entries) && bytes < chunkBytes; count++ {
			bytes += entryBytes(entries[count : count+1])
		}
		plain = transfer.Chunk{After: after, Entries: entries[:count]}.Append(plain[:0])
		frames = append(frames, chunkCompressor().EncodeAll(plain, nil))
		after.Position, entries = entries[count-1].Position, entries[count:]
	}
	return slices.Concat(frames...)
}
