package transport

import (
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/wait"
)

// busyEvents is as many events in one turn as make it worth timing the wait for a turn.
const busyEvents = 32

// A marker times how long a readable socket waits for its loop. It is a descriptor that is always
// readable, so when it is armed the kernel queues it behind the sockets that are ready already.
type marker struct {
	fd      int32
	armed   bool
	armedAt time.Duration
	passed  int   // events since it was armed
	last    Queue // that it has been through
}

func newMarker(poller *wait.Poller) (*marker, error) {
	fd, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	m := &marker{fd: int32(fd)}
	if err := poller.Control(unix.EPOLL_CTL_ADD, m.fd, unix.EPOLLONESHOT); err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

// observe takes a turn's events, and describes the queue that they have come through.
func (m *marker) observe(poller *wait.Poller, events []unix.EpollEvent, now time.Duration) Queue {
	for i := 0; m.armed && i < len(events); i++ {
		m.passed++
		if events[i].Fd == m.fd {
			m.armed, m.last = false, Queue{now - m.armedAt, m.passed}
		}
	}
	switch {
	case m.armed:
		return Queue{max(m.last.Wait, now-m.armedAt), max(m.last.Sockets, m.passed)}
	case len(events) < busyEvents:
		m.last = Queue{}
	default:
		m.armed, m.armedAt, m.passed = true, now, len(events)
		_ = poller.Control(unix.EPOLL_CTL_MOD, m.fd, unix.EPOLLIN|unix.EPOLLONESHOT) // it is registered, so this cannot fail
	}
	return m.last
}

func (m *marker) close() { _ = unix.Close(int(m.fd)) }
