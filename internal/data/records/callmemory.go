package records

import (
	"context"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/buffers"
)

// Calls that run side by side share a small pool of memory. One at a time may grow beyond that, as far
// as its limits allow, and the others wait for it. Were two to grow, each could wait for the other.

// unaskedBytes is what any call may hold without asking.
const unaskedBytes = 64 * kibibyte

// heldMemory is the memory that one call holds, and later its large layer.
type heldMemory struct {
	bytes int64
	// permitted says that it is the one that may grow. Otherwise the bytes are the pool's.
	permitted bool
}

// callMemory is the store's account of what all calls hold.
type callMemory struct {
	bytes, pooled int64
	permitTaken   bool
	waiting       []*memoryWait
}

type memoryWait struct {
	tx   *Tx
	done func()
}

// NeedMemory says that the call is about to hold so much memory in all, and waits if others hold too much.
// The cache gives way to it.
func (tx *Tx) NeedMemory(bytes int64) {
	if bytes > tx.heldMemory.bytes+unaskedBytes && tx.coroutine != nil {
		tx.takeMemory(bytes)
	}
}

func (tx *Tx) takeMemory(bytes int64) {
	const callsPerPool = 8
	memory := &tx.partition.store.memory
	calls, pool, more := &memory.calls, memory.budget.callPool(), bytes-tx.heldMemory.bytes
	if !tx.heldMemory.permitted && (bytes > pool/callsPerPool || calls.pooled+more > pool) {
		tx.awaitPermit(calls)
	}
	tx.heldMemory.bytes, calls.bytes = bytes, calls.bytes+more
	if !tx.heldMemory.permitted {
		calls.pooled += more
	}
	memory.trimLater()
}

func (tx *Tx) awaitPermit(calls *callMemory) {
	if !calls.permitTaken {
		calls.permit(&tx.heldMemory)
		return
	}
	wait := &memoryWait{tx: tx}
	defer func() { // the call may have been cancelled
		calls.waiting = slices.DeleteFunc(calls.waiting, func(other *memoryWait) bool { return other == wait })
	}()
	tx.Await(func(done func()) { wait.done, calls.waiting = done, append(calls.waiting, wait) })
}

func (m *callMemory) permit(r *heldMemory) {
	m.permitTaken, r.permitted = true, true
	m.pooled -= r.bytes
}

// release empties a memory, and lets the call that has waited longest grow.
func (s *Store) release(r *heldMemory) {
	m, released := &s.memory.calls, *r
	*r = heldMemory{}
	m.bytes -= released.bytes
	if !released.permitted {
		m.pooled -= released.bytes
		return
	}
	m.permitTaken = false
	if len(m.waiting) > 0 {
		next := m.waiting[0]
		m.waiting = m.waiting[1:]
		m.permit(&next.tx.heldMemory)
		s.Later(next.done)
	}
}

// Grow is slices.Grow that leaves the copying of a long list to another goroutine.
func Grow[T any](tx *Tx, list []T, more int) []T {
	if more <= cap(list)-len(list) {
		return list
	}
	return regrow(tx, list, more)
}

func regrow[T any](tx *Tx, list []T, more int) []T {
	var item T
	if (len(list)+more)*int(unsafe.Sizeof(item)) <= copiedOnCore {
		return slices.Grow(list, more)
	}
	var grown []T
	size := len(list) + max(more, len(list)/2)
	tx.OffCore(func(context.Context) {
		buffers.MakeRoom(size * int(unsafe.Sizeof(item)))
		grown = append(make([]T, 0, size), list...)
	})
	return grown
}

// Reserve makes room at once for records of some size in all, which spares the change set its copies as it grows. It may pause.
func (tx *Tx) Reserve(size int) { tx.takeMemoryForChange(size) }

// takeMemoryForChange precedes the writing of a record of some size, and may pause.
func (tx *Tx) takeMemoryForChange(size int) {
	tx.StepOver(size)
	set := &tx.changes
	if held := set.bytes() + int64(size); held > unaskedBytes {
		tx.NeedMemory(held)
		set.arena, set.changes, set.uses = Grow(tx, set.arena, size+size/4), Grow(tx, set.changes, 1), Grow(tx, set.uses, 1)
		tx.undo.scores, tx.undo.tallies = Grow(tx, tx.undo.scores, 1), Grow(tx, tx.undo.tallies, 1)
	}
}
