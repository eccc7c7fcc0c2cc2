//go:build !linux

package fleet

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A poller asks poll(2) about every socket, and spins through a wait's last millisecond. That suits a small fleet.
type poller struct {
	watched []unix.PollFd // first the pipe that wake writes to
	alarm   [2]int
	ready   []event
}

func newPoller() (*poller, error) {
	p := new(poller)
	if err := unix.Pipe(p.alarm[:]); err != nil {
		return nil, err
	}
	return p, errors.Join(unix.SetNonblock(p.alarm[1], true), p.add(p.alarm[0]))
}

func (p *poller) add(fd int) error {
	p.watched = append(p.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) remove(fd int) {
	p.watched = slices.DeleteFunc(p.watched, func(w unix.PollFd) bool { return int(w.Fd) == fd })
}

func (p *poller) watchRoom(fd int, wanted bool) error {
	p.remove(fd)
	err := p.add(fd)
	if wanted {
		p.watched[len(p.watched)-1].Events |= unix.POLLOUT
	}
	return err
}

func (p *poller) wait(limit time.Duration) []event {
	p.ready = p.ready[:0]
	if _, err := unix.Poll(p.watched, int(max(limit, 0).Milliseconds())); err != nil {
		return nil
	}
	if p.watched[0].Revents != 0 {
		_, _ = unix.Read(p.alarm[0], make([]byte, 64))
	}
	for _, w := range p.watched[1:] {
		if w.Revents != 0 {
			p.ready = append(p.ready, event{int(w.Fd), w.Revents&^unix.POLLOUT != 0, w.Revents&unix.POLLOUT != 0})
		}
	}
	return p.ready
}

func (p *poller) wake() { _, _ = unix.Write(p.alarm[1], []byte{0}) } // a full pipe wakes it too

func (p *poller) close() { _, _ = unix.Close(p.alarm[0]), unix.Close(p.alarm[1]) }
