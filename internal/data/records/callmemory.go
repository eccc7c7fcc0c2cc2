package records

import (
	"context"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/buffers"
)

// Calls that run side by side share a pool of memory, of which each may take as much as it leaves free. One at a time has
// a permit to grow beyond that, as far as its limits allow. Were two to grow, each could wait for the other.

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
	tx    *Tx
	bytes int64
	done  func()
}

// NeedMemory says that the call is about to hold so much memory in all, and waits if others hold too much.
// The cache gives way to it.
func (tx *Tx) NeedMemory(bytes int64) {
	if bytes > tx.heldMemory.bytes+unaskedBytes && tx.coroutine != nil {
		tx.takeMemory(bytes)
	}
}

func (tx *Tx) takeMemory(bytes int64) {
	memory := &tx.partition.store.memory
	if memory.grant(&tx.heldMemory, bytes) {
		return
	}
	calls, wait := &memory.calls, &memoryWait{tx: tx, bytes: bytes}
	defer func() { // the call may have been cancelled
		calls.waiting = slices.DeleteFunc(calls.waiting, func(other *memoryWait) bool { return other == wait })
	}()
	tx.Await(func(done func()) { wait.done, calls.waiting = done, append(calls.waiting, wait) })
}

// callPool is the memory that all calls share but the one with the permit. Cached records give way to it, and sorted sets do not.
func (m *memory) callPool() int64 {
	return max((m.limit-m.sortedSets.bytes)/8, m.budget.leastCallPool())
}

// grant lets a call hold so much in all, from the pool if it can and else by the permit, or reports that it must wait.
func (m *memory) grant(held *heldMemory, bytes int64) bool {
	calls, more := &m.calls, bytes-held.bytes
	switch {
	case held.permitted:
	case bytes <= m.callPool()-calls.pooled-more:
		calls.pooled += more
	case calls.permitTaken:
		return false
	default:
		calls.permitTaken, held.permitted = true, true
		calls.pooled -= held.bytes
	}
	held.bytes, calls.bytes = bytes, calls.bytes+more
	m.trimLater()
	return true
}

// release empties a memory, and lets the calls go on that then have room. The permit goes to the oldest that needs it.
func (s *Store) release(held *heldMemory) {
	calls := &s.memory.calls
	calls.bytes -= held.bytes
	if held.permitted {
		calls.permitTaken = false
	} else {
		calls.pooled -= held.bytes
	}
	*held = heldMemory{}
	calls.waiting = slices.DeleteFunc(calls.waiting, func(wait *memoryWait) bool {
		granted := s.memory.grant(&wait.tx.heldMemory, wait.bytes)
		if granted {
			s.Later(wait.done)
		}
		return granted
	})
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
