// Package fifo has a queue for code that keeps thousands of them, most of which are idle.
package fifo

import (
	"slices"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// Queue is a first-in, first-out queue whose items stay contiguous.
type Queue[T any] struct {
	buf  []T
	head int
	// regrown counts the buffers given up since the last shrink.
	regrown int32
	// filled says that an eighth of the buffer has been used since then.
	filled bool
}

// A node has several queues for each of thousands of replicas, so an empty one keeps room for IdleCapacity
// items at most. One that has had to grow again hotAfter times keeps hotCapacity, until a shrink finds that unused.
const IdleCapacity, hotCapacity, hotAfter = 64, 16384, 8

func (q *Queue[T]) Len() int { return len(q.buf) - q.head }

// Items is valid until the queue next changes.
func (q *Queue[T]) Items() []T { return q.buf[q.head:] }

func (q *Queue[T]) Front() *T { return &q.buf[q.head] }

func (q *Queue[T]) Push(item T) { *q.Extend() = item }

// Extend pushes a zero item, and returns it. Filling a large one there spares a copy, which would wait for all the stores before it.
func (q *Queue[T]) Extend() *T {
	if len(q.buf) == cap(q.buf) {
		q.makeRoom()
	}
	q.buf = q.buf[:len(q.buf)+1]
	return &q.buf[len(q.buf)-1]
}

// makeRoom leaves the room beyond the items zero, as everything here does.
func (q *Queue[T]) makeRoom() {
	if q.head <= len(q.buf)/2 {
		q.buf = slices.Grow(q.buf, 1)
		return
	}
	n := copy(q.buf, q.Items())
	clear(q.buf[n:])
	q.buf, q.head, q.filled = q.buf[:n], 0, true
}

func (q *Queue[T]) Pop() T {
	item := q.buf[q.head]
	q.Drop()
	return item
}

// Drop is Pop for a caller that has no use for a copy.
func (q *Queue[T]) Drop() {
	var zero T
	q.buf[q.head] = zero
	if q.head++; q.head == len(q.buf) {
		q.Truncate(0)
	}
}

// Truncate keeps the first n items.
func (q *Queue[T]) Truncate(n int) {
	q.filled = q.filled || len(q.buf) > cap(q.buf)/8
	clear(q.buf[q.head+n:])
	q.buf = q.buf[:q.head+n]
	if n > 0 {
		return
	}
	q.buf, q.head = q.buf[:0], 0
	if cap(q.buf) > hotCapacity || cap(q.buf) > IdleCapacity && q.regrown < hotAfter {
		q.buf = nil
		q.regrown++
	}
}

// Shrink gives up the room that a hot queue has kept, unless that is still in use.
func (q *Queue[T]) Shrink() {
	if !q.filled || q.regrown < hotAfter {
		q.regrown = 0
		q.Truncate(q.Len())
	}
	q.filled = false
}

// Prefetch fetches the front of the queue, which in a short one is also its end.
func (q *Queue[T]) Prefetch() { prefetch.Slice(q.buf[q.head:min(q.head+2, cap(q.buf))]) }

// Of returns a queue that takes over items.
func Of[T any](items []T) Queue[T] { return Queue[T]{buf: slices.Clip(items)} }

// Cap returns how many items the queue's buffer has room for.
func (q *Queue[T]) Cap() int { return cap(q.buf) }
