package diskqueue

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
	"lanternfall.example/tallow/internal/sys/wait"
)

// request and event are struct iocb and struct io_event of linux/aio_abi.h, for little-endian processors.
type request struct {
	tag             uint64
	_, writeFlags   uint32
	operation, _    uint16
	file            uint32
	address, length uint64
	offset          int64
	_               uint64
	flags, eventfd  uint32
}

type event struct {
	tag, _    uint64
	result, _ int64
}

const writeOperation, signalsEventfd = 1, 1

// kernel is a context for asynchronous I/O.
type kernel struct {
	queue   *Queue
	context uintptr
	ended   int // an eventfd
	timer   int // serves Queue.Delay. One of Go's would add up to a millisecond, and wake other threads.

	mutex  sync.Mutex // never held by a call that can block
	slots  [Depth]slot
	events [Depth]event
}

// A slot holds a write that the kernel has, and so keeps its memory alive.
type slot struct {
	write    *Write // nil while the slot is idle
	request  request
	requests [1]*request
	// A write that has ended is held until the simulated disk would have made it.
	held     bool
	heldUpTo time.Time
}

// UseKernel has the kernel make the writes that it can, and loop reap them. It must come before
// the first write, and what it sets up lasts as long as the process. After an error the Queue works as before.
func (q *Queue) UseKernel(loop *wait.Loop) (err error) {
	k := &kernel{queue: q}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, Depth, uintptr(unsafe.Pointer(&k.context)), 0); errno != 0 {
		return fmt.Errorf("set up asynchronous I/O: %w", errno)
	}
	watch := func(fd int, err error) (int, error) {
		if err != nil {
			return 0, fmt.Errorf("make a descriptor for asynchronous I/O: %w", err)
		}
		return fd, loop.Watch(int32(fd), func() {
			raw.Expired(uintptr(fd)) // an eventfd is reset as a timer is
			k.reap()
		})
	}
	if k.ended, err = watch(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)); err == nil && q.Delay > 0 {
		k.timer, err = watch(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK))
	}
	if err == nil {
		q.kernel = k
	}
	return err
}

func (k *kernel) submit(w *Write) (taken bool) {
	s := k.occupy(w)
	// The scheduler is told of this call, so that the node's other goroutines go on if it blocks.
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, k.context, 1, uintptr(unsafe.Pointer(&s.requests)))
	if errno != 0 {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		s.write = nil
	}
	return errno == 0
}

func (k *kernel) occupy(w *Write) *slot {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	index := 0
	for k.slots[index].write != nil {
		index++
	}
	s := &k.slots[index]
	*s = slot{write: w, requests: [1]*request{&s.request}, request: request{
		tag: uint64(index), operation: writeOperation, writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT,
		file: uint32(w.File.Fd()), offset: w.Offset,
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(w.Data)))), length: uint64(len(w.Data)),
		flags: signalsEventfd, eventfd: uint32(k.ended),
	}}
	if k.queue.Delay > 0 {
		s.heldUpTo = k.queue.simulatedEnd()
	}
	return s
}

func (k *kernel) reap() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !slices.ContainsFunc(k.slots[:], func(s slot) bool { return s.write != nil }) {
		return
	}
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, k.context, 0, Depth,
		uintptr(unsafe.Pointer(&k.events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 { // a signal came, and there was no event
		count = 0
	}
	for _, e := range k.events[:count] {
		s := &k.slots[e.tag]
		switch err := s.errorOf(e.result); {
		case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EOPNOTSUPP): // it would have had to wait
			go k.queue.writeHere(s.write)
			s.write = nil
		case err == nil && k.queue.Delay > 0:
			s.held = true
		default:
			s.end(err)
		}
	}
	if k.queue.Delay > 0 {
		k.releaseHeld()
	}
}

func (s *slot) errorOf(result int64) error {
	switch {
	case result < 0:
		return unix.Errno(-result)
	case result < int64(len(s.write.Data)):
		return io.ErrShortWrite
	}
	return nil
}

func (s *slot) end(err error) {
	done := s.write.Done
	s.write, s.held = nil, false
	done(err)
}

// releaseHeld ends the held writes whose time has come, and sets the timer for the next.
func (k *kernel) releaseHeld() {
	var next time.Duration
	for i := range k.slots {
		if s := &k.slots[i]; s.held {
			if left := time.Until(s.heldUpTo); left <= 0 {
				s.end(nil)
			} else if next == 0 || left < next {
				next = left
			}
		}
	}
	if next > 0 {
		_ = unix.TimerfdSettime(k.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(next))}, nil) // its arguments are valid
	}
}

// sleepUntil is more exact than time.Sleep.
func sleepUntil(end time.Time) {
	for left := time.Until(end); left > 0; left = time.Until(end) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // a signal cuts it short
	}
}
