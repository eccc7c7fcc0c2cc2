// Package prefetch asks the processor for memory that will soon be needed, without waiting for it.
//
// A node's data is far larger than any processor's cache, and a miss that is waited for costs
// ten times as much as one of sixteen that are under way together. Plain loads overlap less,
// since each keeps its place in the processor's window until it ends.
package prefetch

import "unsafe"

// Value fetches all of a value.
func Value[T any](value *T) { lines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Start fetches the first bytes of a value. Taking the address of its first field would not do,
// since Go checks for nil with a load, which waits.
func Start[T any](value *T, bytes uintptr) { lines(unsafe.Pointer(value), bytes) }

// Slice fetches all of a slice's elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		lines(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// The functions above take the memory away from other processors, ready for a write. Those below are for what several read at once.

// SharedValue fetches all of a value.
func SharedValue[T any](value *T) { sharedLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// SharedStart fetches the first bytes of a value.
func SharedStart[T any](value *T, bytes uintptr) { sharedLines(unsafe.Pointer(value), bytes) }

// SharedSlice fetches all of a slice's elements.
func SharedSlice[T any](elements []T) {
	if len(elements) > 0 {
		sharedLines(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}
