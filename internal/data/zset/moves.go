package zset

import (
	"bytes"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/base/spinlock"
)

const (
	// queueMoves take some milliseconds to make, which the owner may have to wait for.
	queueMoves = 1024
	// preparedMoves need about as much memory as a processor's own cache holds.
	preparedMoves = prefetchBatch
	// chainedMoves are twice as many as a primary lets wait in its log, so that Findings are good until their turn.
	chainedMoves = 8192
)

// A moveCount is how many moves a queue has had. It also names the latest of them.
type moveCount = uint64

// A move is a member's new score, which its tree does not show yet.
type move struct {
	// name never changes, unless ref is 0. The member is then new, or an earlier move that adds it may not have been made.
	name  []byte
	hash  uint32
	ref   ref
	score float64
}

func (m *move) isOf(hash uint32, name []byte) bool {
	return m.hash == hash && m.name != nil && bytes.Equal(m.name, name)
}

// A moveLink outlasts its move. back is the distance to the one before it in its chain, or too far to matter.
type moveLink struct{ hash, back uint32 }

// knownScores caches the present scores of members with a ref, so that the owner need enter the set only once for a batch of changes.
// Each hash has two places, the newer first. With one, a few members of each batch would push out others.
type knownScores [1024][2]move

func (k *knownScores) placesOf(hash uint32) *[2]move { return &k[hash%uint32(len(k))] }

func (k *knownScores) find(hash uint32, name []byte) *move {
	places := k.placesOf(hash)
	for i := range places {
		if places[i].isOf(hash, name) {
			return &places[i]
		}
	}
	return nil
}

// put replaces the member's score, or else the older of two others.
func (k *knownScores) put(m *move) {
	places := k.placesOf(m.hash)
	if places[0].ref != m.ref {
		places[1] = places[0]
	}
	places[0] = *m
}

// A moveQueue lets a set's owner change scores and add members while another goroutine, the mover, changes the set.
// A member's score is that of its latest move, or else that in its leaf. Nothing is removed meanwhile, so names stay where they are.
type moveQueue struct {
	set *indexed
	// failure is a panic of the mover, which has spoilt the tree.
	failure atomic.Pointer[string]
	_       cpu.CacheLinePad
	moves   [queueMoves]move

	// These belong to the owner. The moves are chained by the low bits of their hashes, from latest through links.
	queued moveCount
	latest [chainedMoves]moveCount
	links  [chainedMoves]moveLink
	// round counts the calls of begin.
	round uint64
	// newNames is the memory of the names of the moves that have no ref.
	newNames      [queueMoves][]byte
	known         knownScores
	length, bytes int
	_             cpu.CacheLinePad

	// The locks have the owner as their writer, since that side is favoured, and the mover as their reader.
	// The mover needs leaves for any move, and table too if it adds a member. Either guards the arena.
	table, leaves spinlock.RW
	made          atomic.Uint64
	_             cpu.CacheLinePad

	// These belong to the mover.
	prepared     moveCount
	destinations [preparedMoves]nodeID
}

// begin readies an empty queue for a set that may have changed in any way.
func (q *moveQueue) begin(x *indexed) {
	q.set, q.length, q.bytes = x, x.len(), x.bytes()
	q.round++
	clear(q.known[:])
}

func (q *moveQueue) isFull() bool { return q.queued-q.made.Load() == queueMoves }

// update is form.update, for a queue that is not full.
func (q *moveQueue) update(member []byte, c change) (old float64, existed bool) {
	next := move{hash: HashName(member)}
	if last := q.find(next.hash, member); last != nil {
		next, old, existed = *last, last.score, true
	}
	if next.score = c.result(old); !takesEffect(next.score, old, existed) {
		return old, existed
	}
	q.queued++
	slot, chain := q.queued%queueMoves, &q.latest[next.hash%chainedMoves]
	if next.ref != 0 {
		q.known.put(&next)
	} else {
		next.name = q.keepName(slot, member)
	}
	q.moves[slot] = next
	q.links[q.queued%chainedMoves] = moveLink{next.hash, uint32(min(q.queued-*chain, chainedMoves))}
	*chain = q.queued
	q.length += oneIf(!existed)
	return old, existed
}

// keepName copies a name for the move in a slot. The result is never nil.
func (q *moveQueue) keepName(slot moveCount, name []byte) []byte {
	const usualName = 48
	if len(name) > usualName {
		return bytes.Clone(name)
	}
	if q.newNames[slot] == nil {
		q.newNames[slot] = make([]byte, 0, usualName)
	}
	return append(q.newNames[slot], name...)
}

func (q *moveQueue) score(member []byte) (float64, bool) {
	if m := q.find(HashName(member), member); m != nil {
		return m.score, true
	}
	return 0, false
}

// find returns a member with its present score, or nil if it is absent.
func (q *moveQueue) find(hash uint32, name []byte) *move {
	if m := q.recall(hash, name); m != nil {
		return m
	}
	q.learn([]move{{name: name, hash: hash}})
	return q.known.find(hash, name)
}

// recall is find without entering the set. If it returns nil, all the member's moves have been made.
func (q *moveQueue) recall(hash uint32, name []byte) *move {
	if known := q.known.find(hash, name); known != nil {
		return known
	}
	for n := range q.movesAfter(q.made.Load(), hash) {
		if m := &q.moves[n%queueMoves]; m.isOf(hash, name) {
			return m
		}
	}
	return nil
}

// movesAfter yields the moves of the members with a hash, the latest first. Fewer than chainedMoves may have come after the given one.
func (q *moveQueue) movesAfter(last moveCount, hash uint32) iter.Seq[moveCount] {
	return func(yield func(moveCount) bool) {
		for n := q.latest[hash%chainedMoves]; n > last; n -= moveCount(q.links[n%chainedMoves].back) {
			if q.links[n%chainedMoves].hash == hash && !yield(n) {
				return
			}
		}
	}
}

// prefetch readies the update of a batch of members.
func (q *moveQueue) prefetch(batch []Increment) {
	members := make([]move, len(batch), prefetchBatch)
	for i := range members {
		m := &members[i]
		m.name, m.hash = batch[i].Member, HashName(batch[i].Member)
		prefetch.Value(q.known.placesOf(m.hash))
		prefetch.Value(&q.moves[(q.queued+1+moveCount(i))%queueMoves]) // which the mover has read
	}
	q.learn(slices.DeleteFunc(members, func(m move) bool { return q.recall(m.hash, m.name) != nil }))
}

// learn makes known those of a batch of members that are in the set. None may have a move in the queue.
func (q *moveQueue) learn(members []move) {
	if len(members) == 0 {
		return
	}
	q.table.Lock()
	q.leaves.BeginLock()
	defer q.leaves.Unlock()
	q.findRefs(members)
	q.leaves.EndLock()
	q.mustBeSound()
	q.set.readScores(members)
	for i := range members {
		if m := &members[i]; m.ref != 0 {
			m.name = q.set.names.name(m.ref)
			q.known.put(m)
		}
	}
	q.bytes = q.set.bytes()
}

// findRefs ends by unlocking the table.
func (q *moveQueue) findRefs(members []move) {
	defer q.table.Unlock()
	q.mustBeSound()
	q.set.findRefs(members)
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
			m := &q.moves[(q.prepared+1+moveCount(i))%queueMoves]
			if refs[i], batch[i].key = m.ref, (key{m.score, m.name}); m.ref == 0 {
				q.set.table.Prefetch(m.hash)
			}
		}
		t.names.prefetchAll(refs[:len(batch)])
		t.prefetchLeaves(refs[:len(batch)])
		t.prefetchPaths(batch)
		for i := range batch {
			q.prepared++
			q.destinations[q.prepared%preparedMoves] = batch[i].leaf
		}
	}
}

func (q *moveQueue) makeMoves(upTo moveCount) {
	for made := q.made.Load(); made < upTo && !q.failed(); q.made.Store(made) {
		for q.prepareMoves(upTo); made < q.prepared && !q.failed(); {
			made = q.makeSome(made)
		}
	}
}

// makeSome makes prepared moves until the owner waits for the leaves, or one that may add a member is next. It makes that one alone.
func (q *moveQueue) makeSome(made moveCount) moveCount {
	adds := q.moves[(made+1)%queueMoves].ref == 0
	if adds {
		q.table.RLock()
		defer q.table.RUnlock()
	}
	q.leaves.RLock()
	defer q.leaves.RUnlock()
	defer q.noteFailure()
	for {
		made++
		m := &q.moves[made%queueMoves]
		r := m.ref
		if r == 0 {
			r, _ = q.set.find(m.hash, m.name)
		}
		if r == 0 {
			r = q.set.add(m.hash, m.name)
		} else {
			q.set.tree.remove(q.set.tree.locate(r))
		}
		q.set.tree.insert(key{m.score, m.name}, r, q.destinations[made%preparedMoves])
		if adds || made == q.prepared || q.moves[(made+1)%queueMoves].ref == 0 || q.leaves.IsWanted() {
			return made
		}
	}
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
