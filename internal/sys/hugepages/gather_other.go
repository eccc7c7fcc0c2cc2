//go:build !linux

package hugepages

import "context"

// Gather does nothing on this system.
func Gather(context.Context) error { return nil }

// KeepAhead does nothing here.
func KeepAhead(context.Context) {}

// Prefer does nothing here.
func Prefer[T any]([]T) {}
