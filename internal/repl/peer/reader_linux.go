package peer

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/openfiles"
	"lanternfall.example/tallow/internal/sys/wait"
)

type followedLink struct {
	conn    *Conn
	receive func([]byte)
}

// Follow takes over conn, calls start with its sending side, and then has loop call receive
// with the payloads of the frames that arrive, joined together. It returns when conn fails.
func Follow(loop *wait.Loop, conn *Conn, queueLimit int, start func(*Queue), receive func(payloads []byte)) error {
	fd, err := conn.socket.detach()
	if err != nil {
		return err
	}
	defer func() { _ = conn.socket.file.Close() }()
	defer func() { _ = conn.Close() }() // first, since it ends a write that holds the file open
	start(NewQueue(conn, queueLimit))

	link, ended := &followedLink{conn, receive}, make(chan error, 1)
	if err := link.read(); err != nil { // the handshake may have read past its own end
		return err
	}
	err = loop.Watch(fd, func() {
		if err := link.read(); err != nil {
			loop.Unwatch(fd)
			ended <- err
		}
	})
	if err != nil {
		return err
	}
	return <-ended
}

// read reads the socket once, and passes on the frames that this completes.
func (l *followedLink) read() error {
	l.conn.socket.mayRead = true
	var payloads []byte
	payload, err := l.conn.ReadFrame()
	for ; err == nil; payload, err = l.conn.ReadFrame() {
		if len(payloads) == 0 && l.conn.frames.detach(payload) {
			l.receive(payload)
		} else {
			payloads = append(payloads, payload...)
		}
	}
	if len(payloads) > 0 {
		l.receive(payloads)
	}
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	}
	return err
}

// detach moves the socket out of the Go runtime's poller, into a file that blocks.
// Only the backlog's drain lets it.
func (s *socket) detach() (int32, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lowest, err := openfiles.LowestForLinks()
	if err != nil {
		return 0, err
	}
	fd, err := wait.TakeDescriptor(s.Conn, lowest)
	if err != nil {
		return 0, err
	}
	if err := unix.SetNonblock(int(fd), false); err != nil {
		return 0, errors.Join(net.ErrClosed, err, unix.Close(int(fd)))
	}
	s.file = os.NewFile(uintptr(fd), "link")
	s.raw, _ = s.file.SyscallConn() // fails only for a nil file
	return fd, nil
}
