//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each cache line that some bytes touch. Go has no prefetch of its own.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)

// sharedLines is lines that leaves other processors their copies.
//
//go:noescape
func sharedLines(start unsafe.Pointer, bytes uintptr)
