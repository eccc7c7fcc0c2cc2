package raw

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads what a socket has, and never waits. It skips the file layer that read passes through.
func Receive(socket uintptr, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, socket, buffer, 0)
}

// Peek is Receive, but leaves the input in the socket.
func Peek(socket uintptr, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, socket, buffer, unix.MSG_PEEK)
}

// Send writes what a socket will take, and never waits.
func Send(socket uintptr, data []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, socket, data, 0)
}

func transfer(call, socket uintptr, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(call, socket, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		flags|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// Poll fills events from an epoll set without waiting, and returns those that it has filled.
func Poll(set uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

// Signal adds one to an eventfd.
func Signal(eventfd uintptr) {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, eventfd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Expired reports whether a non-blocking timerfd has expired since it was last asked.
func Expired(timer uintptr) bool {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, timer, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// YieldCore lets any other thread that waits for the caller's core run first.
func YieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
