package peer

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"lanternfall.example/tallow/internal/sys/raw"
)

// socket is the TCP connection of a link. The backlog sits here, beneath TLS, so
// that encrypted links get the same direct writes.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	backlog atomic.Pointer[backlog]
	read    atomic.Uint64

	// file replaces the Conn once Follow has taken the socket over. Reads then never
	// wait, and only the first after a followedLink has set mayRead goes to the kernel.
	file    *os.File
	mayRead bool
	mutex   sync.Mutex // keeps Close out while that happens

	// These pass a buffer to tryRead, and its outcome back, without allocating a closure.
	tryRead func(descriptor uintptr) bool
	buffer  []byte
	count   int
	err     error
}

func newSocket(tcp net.Conn) *socket {
	descriptor, _ := tcp.(syscall.Conn).SyscallConn() // fails only for a connection that was never opened
	_ = descriptor.Control(raw.ResendSoon)            // a machine that its clients have filled drops these packets too
	s := &socket{Conn: tcp, raw: descriptor}
	s.tryRead = s.readAttempt
	return s
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.file != nil && !s.mayRead {
		return 0, syscall.EAGAIN // crypto/tls takes this as temporary, and keeps a half-read record
	}
	s.buffer, s.mayRead = buffer, false
	err := s.raw.Read(s.tryRead)
	s.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.err != nil:
		return 0, s.err
	case s.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	s.read.Add(uint64(s.count))
	return s.count, nil
}

func (s *socket) readAttempt(descriptor uintptr) (done bool) {
	s.count, s.err = raw.Receive(descriptor, s.buffer)
	return s.file != nil || s.err != syscall.EAGAIN //nolint:errorlint // An Errno is never wrapped.
}

func (s *socket) Write(data []byte) (int, error) {
	if b := s.backlog.Load(); b != nil {
		return len(data), b.write(data, true)
	}
	return s.writeAll(data)
}

// writeAll waits until the socket has taken data.
func (s *socket) writeAll(data []byte) (int, error) {
	if s.file != nil {
		return s.file.Write(data)
	}
	return s.Conn.Write(data)
}

// Close only shuts down a socket that is followed, so that its loop notices.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		return s.Conn.Close()
	}
	return s.raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
}
