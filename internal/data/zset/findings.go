package zset

import (
	"bytes"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// A member of a huge set is three misses of the processor's page tables away, which no prefetch hides. So another
// goroutine may look it up at an earlier Instant. The owner takes that score unless the member has moved since.

// leastFinding is the size from which that pays. The owner has much of a smaller set in its cache.
const leastFinding = 1 << 16

// Findings are some members with the scores that they had at an Instant. The zero value has none.
type Findings struct {
	queue    *moveQueue
	round    uint64
	moves    moveCount
	setBytes int
	members  []move
	// names is the memory of theirs. It is never reused, since the queue keeps them.
	names []byte
}

// WantsFindings reports whether Adopt would be of use.
func (s *SortedSet) WantsFindings() bool { return s.queue() != nil && s.Len() >= leastFinding }

// Find replaces f with the scores of those of some names that are members. It is a read of the instant's Set.
func (i *Instant) Find(names [][]byte, f *Findings) {
	*f = Findings{members: f.members[:0]}
	q := i.queue
	if q == nil || q.failed() {
		return
	}
	defer q.noteFailure()
	f.names = bytes.Join(names, nil)
	rest := f.names
	for _, name := range names {
		name, rest = rest[:len(name):len(name)], rest[len(name):]
		f.members = append(f.members, move{name: name, hash: HashName(name)})
	}
	x := i.set.form.(*indexed)
	for batch := range slices.Chunk(f.members, prefetchBatch) {
		x.findRefs(batch)
		x.readScores(batch)
	}
	f.queue, f.round, f.moves, f.setBytes = q, i.round, i.moves, x.bytes()
}

// Adopt readies the update of the members that are still as they were found, and counts them. It ignores the Findings of another set.
func (s *SortedSet) Adopt(f *Findings) (adopted int) {
	q := s.queue()
	if q == nil || q != f.queue || q.round != f.round || q.queued-f.moves >= chainedMoves {
		return 0
	}
	prefetch.SharedSlice(f.members)
	prefetch.SharedSlice(f.names)
	for i := range f.members {
		prefetch.Value(q.known.placesOf(f.members[i].hash))
		prefetch.Value(&q.latest[f.members[i].hash%chainedMoves])
	}
	for i := range f.members {
		if m := &f.members[i]; m.ref != 0 && !q.mayHaveMoved(m, f.moves) {
			q.known.put(m)
			adopted++
		}
	}
	q.bytes = f.setBytes
	return adopted
}

func (q *moveQueue) mayHaveMoved(m *move, since moveCount) bool {
	for range q.movesAfter(since, m.hash) {
		return true
	}
	return false
}

// findRefs sets the ref of each of a batch of members, to 0 if it is absent.
func (x *indexed) findRefs(members []move) {
	var hashes [prefetchBatch]uint32
	var refs [prefetchBatch]ref
	for i := range members {
		hashes[i] = members[i].hash
	}
	x.prefetchRecords(hashes[:len(members)], &refs)
	for i, r := range refs[:len(members)] {
		m := &members[i]
		if m.ref = r; r != 0 && !bytes.Equal(x.names.name(r), m.name) {
			m.ref, _ = x.find(m.hash, m.name)
		}
	}
}

// readScores follows findRefs.
func (x *indexed) readScores(members []move) {
	var places [prefetchBatch]place
	for i := range members {
		if r := members[i].ref; r != 0 {
			places[i].leaf = x.tree.leaf(x.names.leaf(r))
			prefetch.SharedStart(places[i].leaf, unsafe.Offsetof(leaf{}.hints))
		}
	}
	for i := range members {
		if at := &places[i]; at.leaf != nil {
			at.index = at.leaf.indexOf(members[i].ref)
			prefetch.SharedValue(&at.leaf.scores[at.index])
		}
	}
	for i := range members {
		if places[i].leaf != nil {
			members[i].score = places[i].score()
		}
	}
}
