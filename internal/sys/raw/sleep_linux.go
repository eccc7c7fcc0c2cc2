package raw

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls are sure to sleep, so they give up the goroutine's processor first. An ordinary call keeps it until the
// runtime's monitor thread takes it away, and that thread may be asleep for 10 ms. The goroutine stays on its own thread,
// so the kernel wakes just that one, which takes any idle processor.

// Operations of futex(2), on memory private to the process.
const futexWait, futexWake = 128, 129

// FutexWait sleeps while word holds value, until FutexWake. It may return early.
func FutexWait(word *atomic.Uint32, value uint32) {
	_, _ = sleep(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), 0, 0, 0)
}

// FutexWaitFor is FutexWait for a short time. It keeps the processor, since the monitor thread wakes many times for each that is taken back.
func FutexWaitFor(word *atomic.Uint32, value uint32, longest time.Duration) {
	limit := unix.NsecToTimespec(int64(longest))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), uintptr(unsafe.Pointer(&limit)), 0, 0)
}

// FutexWake ends one FutexWait on word. It never sleeps.
func FutexWake(word *atomic.Uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1)
}

// WriteAt is pwritev2, for one buffer.
func WriteAt(file uintptr, data []byte, offset int64, flags int) (int, error) {
	buffer := unix.Iovec{Base: unsafe.SliceData(data)}
	buffer.SetLen(len(data))
	defer runtime.KeepAlive(&buffer)
	return sleep(unix.SYS_PWRITEV2, file, uintptr(unsafe.Pointer(&buffer)), 1, uintptr(offset), uintptr(offset>>32), uintptr(flags))
}

// Nap is more exact than time.Sleep. A signal cuts it short.
func Nap(length time.Duration) {
	limit := unix.NsecToTimespec(int64(length))
	defer runtime.KeepAlive(&limit)
	_, _ = sleep(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&limit)), 0, 0, 0, 0, 0)
}

// sleep's arguments may be addresses on the caller's stack, which can't move while nothing here may grow it.
//
//go:nosplit
//go:norace
func sleep(call, a, b, c, d, e, f uintptr) (int, error) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(call, a, b, c, d, e, f)
	exitsyscall()
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

// The runtime promises to keep these two for outside callers.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
