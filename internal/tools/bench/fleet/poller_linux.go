package fleet

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// eventsAtOnce is small, so that a flood of replies does not hold up the next request.
const eventsAtOnce = 32

// A poller is a level-triggered epoll set whose waits are timed to the microsecond.
type poller struct {
	set, alarm int
	found      [eventsAtOnce]unix.EpollEvent
	ready      [eventsAtOnce]event
}

func newPoller() (*poller, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, alarmErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	p := &poller{set: set, alarm: alarm}
	if err := errors.Join(setErr, alarmErr, p.control(unix.EPOLL_CTL_ADD, alarm, unix.EPOLLIN|unix.EPOLLET)); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) control(operation, fd int, interest uint32) error {
	return unix.EpollCtl(p.set, operation, fd, &unix.EpollEvent{Events: interest, Fd: int32(fd)})
}

func (p *poller) add(fd int) error { return p.control(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN) }

func (p *poller) remove(fd int) { _ = p.control(unix.EPOLL_CTL_DEL, fd, 0) } // it is there

func (p *poller) watchRoom(fd int, wanted bool) error {
	if wanted {
		return p.control(unix.EPOLL_CTL_MOD, fd, unix.EPOLLIN|unix.EPOLLOUT)
	}
	return p.control(unix.EPOLL_CTL_MOD, fd, unix.EPOLLIN)
}

// wait returns the sockets that are ready, valid until the next call. It may return early with none.
func (p *poller) wait(limit time.Duration) []event {
	if limit > 0 {
		// The kernel may otherwise end the wait 50 µs late. The setting is the thread's, which may have changed.
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, 1, 0)
		timeout := unix.NsecToTimespec(int64(limit))
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(p.set), Events: unix.POLLIN}}, &timeout, nil) // epoll's own timeout is in milliseconds
	}
	ready := p.ready[:0]
	for _, found := range raw.Poll(uintptr(p.set), p.found[:]) {
		if int(found.Fd) != p.alarm {
			ready = append(ready, event{int(found.Fd), found.Events&^unix.EPOLLOUT != 0, found.Events&unix.EPOLLOUT != 0})
		}
	}
	return ready
}

// wake ends the current wait, or else the next. Any goroutine may call it.
func (p *poller) wake() { raw.Signal(uintptr(p.alarm)) }

func (p *poller) close() { _, _ = unix.Close(p.set), unix.Close(p.alarm) }
