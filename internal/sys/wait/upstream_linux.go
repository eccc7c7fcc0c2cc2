package wait

import (
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// Upstreams are the connections to other servers that an event loop reads and writes. Only Attach may be called off the loop.
type Upstreams struct {
	poller  *Poller
	post    func(task func())
	sockets map[int32]*upstream
}

// NewUpstreams returns an empty set, for the loop that waits on poller and runs what is given to post.
func NewUpstreams(poller *Poller, post func(task func())) *Upstreams {
	return &Upstreams{poller: poller, post: post, sockets: make(map[int32]*upstream)}
}

// Attach takes over a connection, as client.Loop describes.
func (s *Upstreams) Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error) {
	fd, err := TakeDescriptor(socket, 0)
	if err != nil {
		return nil, err
	}
	u := &upstream{set: s, fd: fd, readable: readable, writable: writable}
	s.post(func() { s.sockets[fd] = u })
	return u, nil
}

// Handle serves an event, unless it is that of another descriptor.
func (s *Upstreams) Handle(event unix.EpollEvent) {
	if u := s.sockets[event.Fd]; u != nil {
		u.handle(event.Events)
	}
}

// ReadOwed reads the connections that owe replies, without waiting for their events.
func (s *Upstreams) ReadOwed() {
	for _, u := range s.sockets {
		u.owed = u.owed && u.readable()
	}
}

// CloseAll closes the connections.
func (s *Upstreams) CloseAll() {
	for _, u := range s.sockets {
		u.close()
	}
}

type upstream struct {
	set      *Upstreams
	fd       int32
	readable func() (owed bool)
	writable func()
	interest uint32 // zero until the first write
	owed     bool
	closed   bool
}

func (u *upstream) handle(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		u.owed = u.readable()
	}
	if events&unix.EPOLLOUT != 0 {
		u.writable()
	}
}

func (u *upstream) Read(buffer []byte) (int, error) {
	size, err := raw.Receive(uintptr(u.fd), buffer)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, nil
	case err == nil && size == 0:
		return 0, io.EOF
	}
	return size, err
}

func (u *upstream) Write(data []byte) (int, error) {
	if u.closed {
		return 0, net.ErrClosed
	}
	u.owed = true
	size, err := SendSome(u.fd, data)
	if err != nil {
		return size, err
	}
	if size < len(data) {
		return size, u.await(unix.EPOLLIN | unix.EPOLLOUT)
	}
	return size, u.await(unix.EPOLLIN)
}

func (u *upstream) await(interest uint32) error {
	if interest == u.interest {
		return nil
	}
	operation := unix.EPOLL_CTL_MOD
	if u.interest == 0 {
		operation = unix.EPOLL_CTL_ADD
	}
	u.interest = interest
	return u.set.poller.Control(operation, u.fd, interest)
}

// Close may be called from any goroutine.
func (u *upstream) Close() error {
	u.set.post(u.close)
	return nil
}

func (u *upstream) close() {
	if !u.closed {
		u.closed = true
		delete(u.set.sockets, u.fd)
		u.set.poller.CloseDescriptor(u.fd)
	}
}
