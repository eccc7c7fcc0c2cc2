package zset

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/base/spinlock"
)

const (
	// queueMoves take some milliseconds to make, which the owner may have to wait for.
	queueMoves = 1024
	// preparedMoves need about as much memory as a processor's own cache holds.
	preparedMoves = 4 * prefetchBatch
	knownScores   = 1024
)

// A moveCount is how many moves a queue has had. It also names the latest of them.
type moveCount = uint64

// A move is a member's new score, which its tree does not show yet.
type move struct {
	ref   ref
	score float64
}

// A moveQueue lets a set's owner change scores while another goroutine, the mover, changes the tree.
// Neither changes the table or the names meanwhile. A member's score is that of its latest move, or else that in its leaf.
type moveQueue struct {
	set *indexed
	// failure is a panic of the mover, which has spoilt the tree.
	failure atomic.Pointer[string]
	_       cpu.CacheLinePad
	moves   [queueMoves]move

	// These belong to the owner. The moves are chained by the low bits of their refs, from latest through earlier.
	queued          moveCount
	latest, earlier [queueMoves]moveCount
	// known caches present scores, so that the owner need enter the tree only once for a batch of changes.
	known     [knownScores]move
	treeBytes int
	_         cpu.CacheLinePad

	// leaves has the owner as its writer, since that side is favoured, and the mover as its reader.
	leaves spinlock.RW
	made   atomic.Uint64
	_      cpu.CacheLinePad

	// These belong to the mover.
	prepared     moveCount
	destinations [preparedMoves]nodeID
}

// begin readies an empty queue for a set that may have changed in any way.
func (q *moveQueue) begin(x *indexed) {
	q.set, q.treeBytes = x, x.tree.bytes()
	clear(q.known[:])
}

func (q *moveQueue) isFull() bool { return q.queued-q.made.Load() == queueMoves }

// update is form.update, unless the member is new or the queue is full.
func (q *moveQueue) update(member []byte, c change) (old float64, queued bool) {
	r, found := q.set.find(HashName(member), member)
	if !found || q.isFull() {
		return 0, false
	}
	old = q.scoreOf(r)
	if score := c.result(old); takesEffect(score, old, true) {
		q.queued++
		m, chain := move{r, score}, &q.latest[r%queueMoves]
		q.moves[q.queued%queueMoves], q.known[r%knownScores] = m, m
		q.earlier[q.queued%queueMoves], *chain = *chain, q.queued
	}
	return old, true
}

func (q *moveQueue) score(member []byte) (float64, bool) {
	r, found := q.set.find(HashName(member), member)
	if !found {
		return 0, false
	}
	return q.scoreOf(r), true
}

func (q *moveQueue) scoreOf(r ref) float64 {
	if !q.recall(r) {
		q.readScores([]ref{r})
	}
	return q.known[r%knownScores].score
}

// recall makes a member's score known, unless that is to be read from its leaf.
func (q *moveQueue) recall(r ref) bool {
	known := &q.known[r%knownScores]
	if known.ref == r {
		return true
	}
	for n, made := q.latest[r%queueMoves], q.made.Load(); n > made; n = q.earlier[n%queueMoves] {
		if m := q.moves[n%queueMoves]; m.ref == r {
			*known = m
			return true
		}
	}
	return false
}

// prefetch readies the update of a batch of members.
func (q *moveQueue) prefetch(batch []Increment) {
	var refs [prefetchBatch]ref
	q.set.prefetchRecords(batch, &refs)
	unknown := refs[:0]
	for _, r := range refs[:len(batch)] {
		if r != 0 && !q.recall(r) {
			unknown = append(unknown, r)
		}
	}
	q.readScores(unknown)
}

// readScores makes known the scores of a batch of members that have no move in the queue.
func (q *moveQueue) readScores(refs []ref) {
	q.leaves.Lock()
	defer q.leaves.Unlock()
	q.mustBeSound()
	t := &q.set.tree
	var places [prefetchBatch]place
	for i, r := range refs {
		places[i].leaf = t.leaf(t.names.leaf(r))
		prefetch.SharedStart(places[i].leaf, unsafe.Offsetof(leaf{}.hints))
	}
	for i, r := range refs {
		at := &places[i]
		at.index = at.leaf.indexOf(r)
		prefetch.SharedValue(&at.leaf.scores[at.index])
	}
	for i, r := range refs {
		q.known[r%knownScores] = move{r, places[i].score()}
	}
	q.treeBytes = t.bytes()
}

// prepareMoves fetches what the next moves will need, up to some count.
func (q *moveQueue) prepareMoves(upTo moveCount) {
	defer q.noteFailure()
	t := &q.set.tree
	for upTo = min(upTo, q.made.Load()+preparedMoves); q.prepared < upTo; {
		var refs [prefetchBatch]ref
		var room [prefetchBatch]destination
		batch := room[:min(upTo-q.prepared, prefetchBatch)]
		for i := range batch {
			m := q.moves[(q.prepared+1+moveCount(i))%queueMoves]
			refs[i], batch[i].score = m.ref, m.score
		}
		t.names.prefetchAll(refs[:len(batch)])
		t.prefetchLeaves(refs[:len(batch)])
		for i := range batch {
			batch[i].name = t.names.name(refs[i])
		}
		t.prefetchPaths(batch)
		for i := range batch {
			q.prepared++
			q.destinations[q.prepared%preparedMoves] = batch[i].leaf
		}
	}
}

func (q *moveQueue) makeMoves(upTo moveCount) {
	for made := q.made.Load(); made < upTo && !q.failed(); q.made.Store(made) {
		for q.prepareMoves(upTo); made < q.prepared && !q.failed(); made++ {
			q.makeMove(made + 1)
		}
	}
}

func (q *moveQueue) makeMove(n moveCount) {
	q.leaves.RLock()
	defer q.leaves.RUnlock()
	defer q.noteFailure()
	t, m := &q.set.tree, q.moves[n%queueMoves]
	t.remove(t.locate(m.ref))
	t.insert(key{m.score, t.names.name(m.ref)}, m.ref, q.destinations[n%preparedMoves])
}

// noteFailure leaves a panic to the owner, which knows what it concerns.
func (q *moveQueue) noteFailure() {
	if cause := recover(); cause != nil {
		q.failure.CompareAndSwap(nil, new(fmt.Sprintf("move a member: %v\n%s", cause, debug.Stack())))
	}
}

func (q *moveQueue) failed() bool { return q.failure.Load() != nil }

func (q *moveQueue) mustBeSound() {
	if failure := q.failure.Load(); failure != nil {
		panic(*failure)
	}
}
