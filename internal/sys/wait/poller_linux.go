package wait

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// maxEvents bounds what one wait returns.
const maxEvents = 128

// wakeEvent takes the place of a descriptor in the event that Wake causes.
const wakeEvent = -1

// States of a Poller or a Bell. Waking a sleeper costs a system call, so only the first Wake pays for one.
const (
	awake uint32 = iota
	asleep
	woken
	napping // only a Poller
)

// A Poller is a level-triggered epoll set, for one goroutine to wait on.
type Poller struct {
	set      int
	events   [maxEvents]unix.EpollEvent
	ready    []unix.EpollEvent
	strategy strategy
	yielder  Yielder
	spun     atomic.Int64 // nanoseconds
	state    atomic.Uint32
	parent   atomic.Pointer[Poller] // waits in its stead, and so is woken in its stead

	alarm *os.File // an eventfd in the set
	// gate is an epoll set in the Go runtime's poller, and holds only ours. It is armed
	// only to park, because otherwise each event would wake a thread of the runtime too.
	gate              *os.File
	armed             bool
	rawAlarm, rawGate syscall.RawConn
	// tryGate is made once, since a closure for each wait would allocate.
	tryGate func(uintptr) bool
}

// NewPoller returns an empty set.
func NewPoller() (*Poller, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, alarmErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := errors.Join(setErr, gateErr, alarmErr,
		unix.SetNonblock(gate, true), // the runtime polls only files that are non-blocking when it is given them
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
		unix.EpollCtl(set, unix.EPOLL_CTL_ADD, alarm, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeEvent}))
	p := &Poller{set: set, gate: os.NewFile(uintptr(gate), "epoll"), alarm: os.NewFile(uintptr(alarm), "eventfd")}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("make an epoll set: %w", err)
	}
	p.rawGate, _ = p.gate.SyscallConn() // fails only for a nil file
	p.rawAlarm, _ = p.alarm.SyscallConn()
	p.tryGate = p.pollOrArm
	return p, nil
}

// Control adds, changes or removes a descriptor, as epoll_ctl does.
func (p *Poller) Control(operation int, fd int32, interest uint32) error {
	return unix.EpollCtl(p.set, operation, int(fd), &unix.EpollEvent{Events: interest, Fd: fd})
}

// CloseDescriptor closes one that may be in the set.
func (p *Poller) CloseDescriptor(fd int32) {
	// Closing alone would not unregister it while a forked child still holds a copy.
	_ = p.Control(unix.EPOLL_CTL_DEL, fd, 0)
	_ = unix.Close(int(fd))
}

// next returns the events that are ready, valid until the next call. Unless busy is set or
// Wake has been called, it waits for one. That of a Wake has a negative descriptor.
// It polls for spinTime before it sleeps.
func (p *Poller) next(busy bool, spinTime time.Duration) []unix.EpollEvent {
	now := time.Now()
	p.yielder.Yield(now)
	switch {
	case busy:
		return p.poll()
	case spinTime > 0 && p.spin(now, spinTime):
		return p.ready
	case !p.state.CompareAndSwap(awake, asleep):
		return p.poll()
	}
	p.strategy.wait(p.block, p.park)
	p.state.CompareAndSwap(asleep, awake)
	return p.ready
}

// nap ends early for a Wake, but not for an event.
func (p *Poller) nap(length time.Duration) {
	if length > 0 && p.state.CompareAndSwap(awake, napping) {
		raw.FutexWaitFor(&p.state, napping, length)
		p.state.CompareAndSwap(napping, awake)
	}
}

func (p *Poller) spin(began time.Time, spinTime time.Duration) (found bool) {
	var spun time.Duration
	for {
		p.ready = p.poll()
		found = len(p.ready) > 0 || p.state.Load() == woken
		if found || spun >= spinTime {
			p.spun.Add(int64(spun))
			return found
		}
		raw.YieldCore()
		spun = time.Since(began)
	}
}

// forgetWake reports whether there has been a Wake. The caller must then look for its cause.
func (p *Poller) forgetWake() bool { return p.state.Load() == woken && p.state.Swap(awake) == woken }

func (p *Poller) poll() []unix.EpollEvent { return raw.Poll(uintptr(p.set), p.events[:]) }

func (p *Poller) block() (woken bool) {
	n, _ := unix.EpollWait(p.set, p.events[:], int(brief.Milliseconds()))
	p.ready = p.events[:max(n, 0)]
	return n > 0
}

func (p *Poller) park() { _ = p.rawGate.Read(p.tryGate) } // fails only after Close

// pollOrArm makes only calls that can neither fail nor block.
func (p *Poller) pollOrArm(gate uintptr) (done bool) {
	if p.armed {
		raw.Poll(gate, p.events[:1]) // taking the gate's event disarms it
	}
	p.ready = p.poll()
	p.armed = len(p.ready) == 0
	if p.armed {
		_ = unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, p.set, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	}
	return !p.armed
}

// Wake ends the current wait, or else the following one. Any goroutine may call it, even after Close.
func (p *Poller) Wake() {
	if was := p.state.Swap(woken); was == napping {
		raw.FutexWake(&p.state)
	} else if was == asleep {
		_ = p.rawAlarm.Control(raw.Signal)
	} else if parent := p.parent.Load(); parent != nil {
		parent.Wake()
	}
}

// Close frees the set. Nobody may be waiting on it.
func (p *Poller) Close() { _ = errors.Join(p.gate.Close(), p.alarm.Close(), unix.Close(p.set)) }

// TakeDescriptor closes a TCP connection, and returns its socket for use with a Poller.
// Left in the Go runtime's poller, it would wake a thread there for each of its events.
// It stays non-blocking, and gets the first free number from lowest on.
func TakeDescriptor(conn net.Conn, lowest int) (int32, error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0, fmt.Errorf("a %T has no descriptor", conn)
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	if controlErr := socket.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, lowest) }); controlErr != nil {
		return 0, controlErr
	}
	_ = conn.Close()
	return int32(duplicate), err
}
