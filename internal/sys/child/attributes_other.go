//go:build !linux

package child

import "syscall"

// attributes leave the child in its parent's process group. Only Linux can tie
// it to the parent's life, so elsewhere the terminal's signals must reach it.
func attributes() *syscall.SysProcAttr { return nil }

// awaitStop needs Linux's waitid.
func awaitStop(int) {}
