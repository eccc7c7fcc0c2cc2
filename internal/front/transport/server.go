package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/wait"
)

const (
	// acceptPause is the wait after a failed accept, which usually means that descriptors ran out.
	acceptPause      = 50 * time.Millisecond
	handshakeTimeout = 10 * time.Second
)

// Config holds a Server's settings.
type Config struct {
	NewWorker func(Thread) Worker
	// TLS, if set, is required of every connection.
	TLS *tls.Config
	// MostConnections is asked at each accept. A connection beyond it takes the place of an idle one, or else is sent Rejection.
	MostConnections func() int
	Rejection       string
	// AwaitsMember, if set, reports whether one of the cluster's own processes is about to connect. A few connections
	// beyond the limit are then opened all the same, and their Clients must close those that turn out to be others.
	AwaitsMember func() bool
	// Loops is the number of event loops.
	Loops int
	// Host, if set, runs the event loops: on its own goroutine while it has time for them, and else on its socket threads.
	Host *wait.Loop
	// Portable uses no event loops, as on systems other than Linux.
	Portable bool
	// Clock returns the time since some fixed instant.
	Clock func() time.Duration
	// Complain logs a warning that peers can cause at will, so it should bound their rate.
	Complain func(message string, attributes ...any)
}

// A Server accepts connections, and gives each to a Worker.
type Server struct {
	config    Config
	roster    roster
	rejecting chan struct{} // has an element for each connection that is being turned away
	closed    atomic.Bool

	connections        atomic.Int64 // accepted and not closed, with those in their TLS handshake
	accepted, rejected atomic.Uint64
}

// A carrier runs Workers, and does their sockets' I/O.
type carrier interface {
	// adopt takes over an accepted connection, and may block for as long as it
	// lasts. After an error the connection is still the caller's.
	adopt(ctx context.Context, socket net.Conn) error
	// stop closes whatever is left, once ctx has ended and every adopt has returned.
	stop()
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(config Config) *Server {
	return &Server{config: config, roster: roster{places: map[*place]struct{}{}}, rejecting: make(chan struct{}, maxRejecting)}
}

// Serve accepts TCP connections until ctx ends or the listener is closed. It then calls drain, while the
// connections are still served, and finally aborts those that are left. It may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener, drain func()) error {
	defer listener.Close()
	carrier, err := s.newCarrier()
	if err != nil {
		return err
	}
	defer carrier.stop()
	var adoptions sync.WaitGroup
	defer adoptions.Wait()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()

	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			drain()
			return nil
		case err != nil:
			s.config.Complain("cannot accept clients", "error", err)
			time.Sleep(acceptPause)
		case s.closed.Load():
			_ = socket.Close()
		case s.findPlace(ctx) || s.hasSparePlace():
			s.accepted.Add(1)
			s.connections.Add(1)
			adoptions.Go(func() { s.handOver(life, carrier, socket) })
		default:
			s.reject(socket)
		}
	}
}

// TakeNoMore closes all later connections as they arrive.
func (s *Server) TakeNoMore() { s.closed.Store(true) }

// Connections returns the number that are open.
func (s *Server) Connections() int64 { return s.connections.Load() }

// Arrivals counts the connections that have been served, and those that were beyond the limit.
func (s *Server) Arrivals() (accepted, rejected uint64) { return s.accepted.Load(), s.rejected.Load() }

func (s *Server) newCarrier() (carrier, error) {
	if s.config.Portable {
		return portableCarrier{s}, nil
	}
	return newNativeCarrier(s)
}

func (s *Server) handOver(ctx context.Context, carrier carrier, socket net.Conn) {
	if err := carrier.adopt(ctx, socket); err != nil {
		_ = socket.Close()
		s.connections.Add(-1)
		s.config.Complain("cannot serve a client", "from", socket.RemoteAddr(), "error", err)
	}
}

// secure runs the server's side of the TLS handshake.
func (s *Server) secure(ctx context.Context, socket net.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Server(socket, s.config.TLS)
	return secured, secured.HandshakeContext(ctx)
}
