//go:build !linux

package raw

import "syscall"

// Receive reads what a non-blocking socket has.
func Receive(socket uintptr, buffer []byte) (int, error) { return syscall.Read(int(socket), buffer) }

// Send writes what a non-blocking socket will take.
func Send(socket uintptr, data []byte) (int, error) { return syscall.Write(int(socket), data) }

// ResendSoon does nothing here.
func ResendSoon(uintptr) {}
