package conn

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/buffers"
)

// portableBufferSize is small because every connection has its own buffers.
const portableBufferSize = 4 << 10

// portableTransport gives each connection a worker and a goroutine that reads. It
// needs only package net, and serves on systems other than Linux.
type portableTransport struct{ server *Server }

func newPortableTransport(server *Server) (transport, error) { return portableTransport{server}, nil }

func (portableTransport) stop() {}

func (t portableTransport) adopt(ctx context.Context, plain net.Conn) error {
	s := &portableSocket{plain: plain, stream: plain}
	if t.server.config.TLS != nil {
		var err error
		if s.stream, err = t.server.secure(ctx, plain); err != nil {
			return err
		}
	}
	s.resumed.L = &s.mu
	s.worker = newWorker(t.server, &t.server.counters[0], portableBufferSize, s.rouse)
	s.mu.Lock()
	s.worker.readClock()
	s.conn = s.worker.newConn(s, plain.RemoteAddr(), plain.LocalAddr())
	s.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.conn.abort()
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
	plain  net.Conn
	stream net.Conn // plain, or TLS over it

	roused atomic.Bool // a goroutine is on its way to take the mail

	mu            sync.Mutex
	resumed       sync.Cond
	worker        *worker
	conn          *Conn
	paused        bool
	writing       bool
	closed        bool
	unsent, spare []byte
}

// deliver passes on the result of a read, and waits until another is wanted or the connection is closed.
func (s *portableSocket) deliver(data []byte, err error) (again bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.worker.readClock()
	s.conn.receive(data)
	if errors.Is(err, io.EOF) {
		s.conn.endInput()
	} else if err != nil {
		s.conn.disconnect()
	}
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
		busy = s.worker.turn()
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
			s.conn.disconnect()
		}
		s.conn.touch()
	}
}

func (s *portableSocket) send(data []byte) (int, error) {
	n := min(len(data), writeSize-len(s.unsent))
	s.unsent = append(s.unsent, data[:n]...)
	return n, nil
}

func (*portableSocket) flush() error { return nil }

func (s *portableSocket) drained() bool { return len(s.unsent) == 0 && !s.writing }

// hasInput cannot look into the kernel, but the reader passes input on as soon as it arrives.
func (s *portableSocket) hasInput() bool { return false }

func (s *portableSocket) lookForHangUp() {}

func (s *portableSocket) unsentBytes() int { return 0 }

func (s *portableSocket) await(input, _ bool) {
	if s.paused && input {
		s.resumed.Signal()
	}
	s.paused = !input
}

// closeWrite may block over TLS. It ignores errors, since the connection is ending anyway.
func (s *portableSocket) closeWrite() {
	if stream, ok := s.stream.(interface{ CloseWrite() error }); ok {
		go func() { _ = stream.CloseWrite() }()
	}
}

func (s *portableSocket) close() {
	s.closed = true
	_ = s.plain.Close()
	s.resumed.Signal()
}
