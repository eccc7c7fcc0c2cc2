package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/base/buffers"
)

// portableBufferSize is small because every connection has its own buffers.
const portableBufferSize = 4 << 10

// portableCarrier gives each connection a worker and a goroutine that reads. It
// needs no epoll, and serves on systems other than Linux.
type portableCarrier struct{ server *Server }

func (portableCarrier) stop() {}

func (t portableCarrier) adopt(ctx context.Context, plain net.Conn) error {
	s := &portableSocket{place: place{server: t.server}, plain: plain, stream: plain}
	if t.server.config.TLS != nil {
		var err error
		if s.stream, err = t.server.secure(ctx, plain); err != nil {
			return err
		}
	}
	s.resumed.L = &s.mu
	s.worker = t.server.config.NewWorker(Thread{Wake: s.rouse, ScratchBytes: portableBufferSize})
	s.mu.Lock()
	s.worker.BeginInput()
	s.open(s, plain.RemoteAddr(), plain.LocalAddr())
	s.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.client.Abort()
	})()

	buffer := make([]byte, portableBufferSize)
	for n, err := 0, error(nil); s.deliver(buffer[:n], err); {
		n, err = s.stream.Read(buffer)
	}
	return nil
}

// A portableSocket runs its worker under mu: on the reader's goroutine after
// input, and on a short-lived one after mail. Only the latter writes, so that a
// client that is slow to read is still read from.
type portableSocket struct {
	place
	plain  net.Conn
	stream net.Conn // plain, or TLS over it

	roused atomic.Bool // a goroutine is on its way to take the mail

	mu      sync.Mutex
	resumed sync.Cond
	paused  bool
	writing bool
	// leftUnread is what the kernel still had after the last read. The reader may have taken that since, and be waiting for mu.
	leftUnread    int
	unsent, spare []byte
}

// deliver passes on the result of a read, and waits until another is wanted or the connection is closed.
func (s *portableSocket) deliver(data []byte, err error) (again bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.worker.BeginInput()
	s.leftUnread = s.inKernel()
	s.client.Receive(data)
	if errors.Is(err, io.EOF) {
		s.client.EndInput()
	} else if err != nil {
		s.client.Disconnect()
	}
	s.worker.EndInput()
	s.settle()
	if s.mustWrite() {
		go s.respond()
	}
	for s.paused && !s.closed {
		s.resumed.Wait()
	}
	return !s.closed
}

// settle runs the worker until only new input, mail or room can give it more to do.
func (s *portableSocket) settle() {
	for busy := true; busy; {
		s.roused.Store(false)
		busy = s.worker.Turn()
	}
}

func (s *portableSocket) rouse() {
	if !s.roused.Swap(true) {
		go s.respond()
	}
}

func (s *portableSocket) mustWrite() bool { return len(s.unsent) > 0 && !s.writing }

func (s *portableSocket) respond() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.settle(); s.mustWrite(); s.settle() {
		output := s.unsent
		s.unsent, s.spare, s.writing = s.spare, nil, true
		s.mu.Unlock()
		_, err := s.stream.Write(output)
		s.mu.Lock()
		s.spare, s.writing = buffers.Reuse(output, portableBufferSize), false
		if err != nil {
			s.client.Disconnect()
		}
		s.client.Writable(false)
	}
}

func (s *portableSocket) Send(data []byte) (int, error) {
	n := min(len(data), WriteSize-len(s.unsent))
	s.unsent = append(s.unsent, data[:n]...)
	return n, nil
}

func (*portableSocket) Flush() error { return nil }

func (s *portableSocket) Drained() bool { return len(s.unsent) == 0 && !s.writing }

// UnreadBytes may count too few, since it sees neither what TLS has buffered nor all that the reader has in hand.
func (s *portableSocket) UnreadBytes() int { return max(s.leftUnread, s.inKernel()) }

// inKernel returns zero for a socket that has failed.
func (s *portableSocket) inKernel() (unread int) {
	socket, hasDescriptor := s.plain.(syscall.Conn)
	if !hasDescriptor {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), countUnread) })
	}
	return unread
}

func (s *portableSocket) LookForHangUp() {}

func (s *portableSocket) UnsentBytes() int { return 0 }

func (s *portableSocket) Await(input, _ bool) {
	if s.paused && input {
		s.resumed.Signal()
	}
	s.paused = !input
}

// CloseWrite may block over TLS. It ignores errors, since the connection is ending anyway.
func (s *portableSocket) CloseWrite() {
	if stream, ok := s.stream.(interface{ CloseWrite() error }); ok {
		go func() { _ = stream.CloseWrite() }()
	}
}

func (s *portableSocket) Close() {
	s.leave()
	_ = s.plain.Close()
	s.resumed.Signal()
}
