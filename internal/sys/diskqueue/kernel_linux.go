package diskqueue

import (
	"errors"
	"fmt"
	"io"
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
	slots   [Depth]slot
	idle    chan *slot
	events  [Depth]event // belongs to the loop
}

// A slot holds a write that the kernel has, and so keeps its memory alive.
type slot struct {
	request  request
	requests [1]*request
	// flying passes the write to the loop.
	flying chan flight
	// timer and held serve Queue.Delay.
	timer int
	held  flight
}

type flight struct {
	*Write
	earliestEnd time.Time
}

// UseKernel has the kernel make the writes that it can, and loop find their ends. It must come
// before the first write, and what it sets up lasts as long as the process. After an error the Queue works as before.
func (q *Queue) UseKernel(loop *wait.Loop) (err error) {
	k := &kernel{queue: q, idle: make(chan *slot, Depth)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, Depth, uintptr(unsafe.Pointer(&k.context)), 0); errno != 0 {
		return fmt.Errorf("set up asynchronous I/O: %w", errno)
	}
	if k.ended, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return fmt.Errorf("make an eventfd: %w", err)
	}
	for i := range k.slots {
		s := &k.slots[i]
		s.request = request{
			tag: uint64(i), operation: writeOperation, writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT,
			flags: signalsEventfd, eventfd: uint32(k.ended),
		}
		s.requests[0], s.flying = &s.request, make(chan flight, 1)
		if q.Delay > 0 {
			if err := k.watchTimer(s, loop); err != nil {
				return err
			}
		}
		k.idle <- s
	}
	if err = loop.Watch(int32(k.ended), k.reap); err == nil {
		q.kernel = k
	}
	return err
}

func (k *kernel) submit(w *Write) (taken bool) {
	s, f := <-k.idle, flight{Write: w}
	if k.queue.Delay > 0 {
		f.earliestEnd = k.queue.simulatedEnd()
	}
	r := &s.request
	r.file, r.offset = uint32(w.File.Fd()), w.Offset
	r.address, r.length = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(w.Data)))), uint64(len(w.Data))
	s.flying <- f
	// The scheduler is told of this call, so that the node's other goroutines go on if it blocks.
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, k.context, 1, uintptr(unsafe.Pointer(&s.requests)))
	if errno != 0 {
		<-s.flying
		k.idle <- s
	}
	return errno == 0
}

// reap runs on the loop, when writes have ended.
func (k *kernel) reap() {
	raw.Expired(uintptr(k.ended)) // an eventfd is reset as a timer is
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, k.context, 0, Depth,
		uintptr(unsafe.Pointer(&k.events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 { // a signal came
		raw.Signal(uintptr(k.ended))
		return
	}
	for _, e := range k.events[:count] {
		s := &k.slots[e.tag]
		f := <-s.flying
		switch err := f.errorOf(e.result); {
		case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EOPNOTSUPP): // it would have had to wait
			k.idle <- s
			go k.queue.writeHere(f.Write)
		case err == nil && s.hold(f):
		default:
			k.end(s, f.Write, err)
		}
	}
}

func (w *Write) errorOf(result int64) error {
	switch {
	case result < 0:
		return unix.Errno(-result)
	case result < int64(len(w.Data)):
		return io.ErrShortWrite
	}
	return nil
}

func (k *kernel) end(s *slot, w *Write, err error) {
	k.idle <- s
	w.Done(err)
}

// watchTimer uses a timer of the kernel's, since Go's would add up to a millisecond, and wake other threads.
func (k *kernel) watchTimer(s *slot, loop *wait.Loop) (err error) {
	if s.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return fmt.Errorf("make a timer: %w", err)
	}
	return loop.Watch(int32(s.timer), func() {
		if raw.Expired(uintptr(s.timer)) {
			k.end(s, s.held.Write, nil)
		}
	})
}

// hold leaves a write to its slot's timer, if it has ended sooner than the simulated disk allows.
func (s *slot) hold(f flight) (held bool) {
	if f.earliestEnd.IsZero() {
		return false
	}
	s.held = f
	left := time.Until(f.earliestEnd)
	return left > 0 && unix.TimerfdSettime(s.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil) == nil
}

// sleepUntil is more exact than time.Sleep.
func sleepUntil(end time.Time) {
	for left := time.Until(end); left > 0; left = time.Until(end) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // a signal cuts it short
	}
}
