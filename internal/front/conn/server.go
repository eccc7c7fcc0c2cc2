// Package conn serves Redis clients, for a node and for the gateway alike. It accepts
// connections, parses requests, keeps sessions and MULTI blocks, puts replies in order, and
// bounds the memory and time that a client can take. A [Handler] runs the commands.
//
// A request takes this path:
//
//	transport -> Conn.receive -> Conn.dispatch -> Handler.Run -> Call.Submit or Call.Start
//	Finish -> mailbox -> Call.returned -> Call.Answer -> Conn.flush -> transport
//
// A Conn holds the protocol's state and knows nothing of system calls. It belongs
// to one worker, which runs on one goroutine at a time, so neither needs a lock.
// On Linux a few event loops are the workers (loop_linux.go). Elsewhere each
// connection has a worker and a goroutine of its own (portable.go).
package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/session"
)

const (
	// acceptPause is the wait after a failed accept, which usually means that descriptors ran out.
	acceptPause      = 50 * time.Millisecond
	handshakeTimeout = 10 * time.Second
)

// A Server serves clients on behalf of a [Service].
type Server struct {
	config     Config
	service    Service
	sessions   *session.Host
	started    time.Time
	complaints rate.Sometimes
	budget     *budget.Budget

	connections        atomic.Int64 // accepted and not closed, with those in their TLS handshake
	parked             atomic.Int64
	deniedWaits        atomic.Int64 // the parked calls that are being ended for their users
	draining           atomic.Bool
	roster             roster
	rejecting          chan struct{} // has an element for each client that is being turned away
	accepted, rejected atomic.Uint64
	rates              atomic.Pointer[rates]
	counters           []counters // one for each event loop
}

// A transport moves bytes between sockets and conns.
type transport interface {
	// adopt takes over an accepted connection, and may block for as long as it
	// lasts. After an error the connection is still the caller's.
	adopt(ctx context.Context, socket net.Conn) error
	// stop closes whatever is left, once ctx has ended and every adopt has returned.
	stop()
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(config Config, service Service) *Server {
	config = config.withDefaults()
	s := &Server{
		config:     config,
		service:    service,
		started:    time.Now(),
		complaints: rate.Sometimes{Interval: time.Second},
		budget:     budget.New(config.BufferBytes),
		roster:     roster{conns: make(map[*Conn]struct{})},
		rejecting:  make(chan struct{}, maxRejecting),
		counters:   newCounters(config.Loops),
	}
	s.rates.Store(new(rates))
	config.Users.Enforce = s.enforceUsers
	config.Users.Recall = s.recallRounds
	return s
}

// Serve accepts TCP connections until ctx ends, then closes them and the
// listener, and returns nil. It may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	address, isTCP := listener.Addr().(*net.TCPAddr)
	if !isTCP {
		return errors.New("clients can be served only over TCP")
	}
	s.sessions = session.NewHost(session.Config{
		Users: s.config.Users, Cluster: s.service.Cluster, Version: s.config.Version, Port: address.Port, Info: s.info, HasSlowLog: true,
	})
	transport, err := s.newTransport()
	if err != nil {
		return err
	}
	defer transport.stop()
	var adoptions sync.WaitGroup
	defer adoptions.Wait()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	adoptions.Go(func() { s.followUsers(life) })
	adoptions.Go(func() { s.measureRates(life) })
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()

	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			if s.config.ShutdownGrace > 0 {
				s.Drain()
			}
			return nil
		case err != nil:
			s.complain("cannot accept clients", "error", err)
			time.Sleep(acceptPause)
		case s.draining.Load():
			_ = socket.Close()
		case s.findPlace(ctx):
			s.accepted.Add(1)
			s.connections.Add(1)
			adoptions.Go(func() { s.handOver(life, transport, socket) })
		default:
			s.reject(socket)
		}
	}
}

func (s *Server) newTransport() (transport, error) {
	if s.config.Portable {
		return newPortableTransport(s)
	}
	return newNativeTransport(s)
}

func (s *Server) handOver(ctx context.Context, transport transport, socket net.Conn) {
	if err := transport.adopt(ctx, socket); err != nil {
		_ = socket.Close()
		s.connections.Add(-1)
		s.complain("cannot serve a client", "from", socket.RemoteAddr(), "error", err)
	}
}

// secure runs the server's side of the TLS handshake.
func (s *Server) secure(ctx context.Context, socket net.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Server(socket, s.config.TLS)
	return secured, secured.HandshakeContext(ctx)
}

// complain logs at a bounded rate, so that clients cannot fill the disk.
func (s *Server) complain(message string, attributes ...any) {
	s.complaints.Do(func() { s.config.Logger.Warn(message, attributes...) })
}

// Budget returns the account of Config.BufferBytes, for a service that holds more for its clients than their calls.
func (s *Server) Budget() *budget.Budget { return s.budget }

// Stats returns the server's counters.
func (s *Server) Stats() Stats {
	stats := Stats{
		Connections:   s.connections.Load(),
		BufferedBytes: s.budget.Used(),
		Accepted:      s.accepted.Load(),
		Rejected:      s.rejected.Load(),
	}
	for i := range s.counters {
		s.counters[i].addTo(&stats)
	}
	return stats
}
