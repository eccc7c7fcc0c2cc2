// Package conn serves Redis clients, for a node and for the gateway alike. It takes bytes from package
// transport, parses requests, keeps sessions and MULTI blocks, puts replies in order, and
// bounds the memory and time that a client can take. A [Handler] runs the commands.
//
// A request takes this path:
//
//	transport -> Conn.receive -> Conn.dispatch -> Handler.Run -> Call.Submit or Call.Start
//	Finish -> mailbox -> Call.returned -> Call.Answer -> Conn.flush -> transport
//
// A Conn holds the protocol's state and knows nothing of system calls. It belongs
// to one worker, which runs on one goroutine at a time, so neither needs a lock.
package conn

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/transport"
)

// A Server serves clients on behalf of a [Service].
type Server struct {
	config     Config
	service    Service
	transport  *transport.Server
	sessions   *session.Host
	started    time.Time
	complaints rate.Sometimes
	budget     *budget.Budget

	parked      atomic.Int64
	deniedWaits atomic.Int64 // the parked calls that are being ended for their users
	draining    atomic.Bool
	stats       *stats.Recorder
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
	}
	s.transport = transport.NewServer(transport.Config{
		NewWorker: s.newWorker, TLS: config.TLS, Loops: config.Loops, Host: config.Host, Portable: config.Portable,
		MostConnections: s.mostConnections, Rejection: "-ERR max number of clients reached\r\n", Clock: s.clock, Complain: s.complain,
	})
	s.stats = stats.NewRecorder(config.Loops, s.gauges)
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
	var tasks sync.WaitGroup
	defer tasks.Wait()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	tasks.Go(func() { s.followUsers(life) })
	tasks.Go(func() { s.stats.MeasureRates(life) })
	return s.transport.Serve(ctx, listener, func() {
		if s.config.ShutdownGrace > 0 {
			s.Drain()
		}
		end()
		tasks.Wait() // they post to the workers, which are about to stop
	})
}

// clock returns the time since the server started.
func (s *Server) clock() time.Duration { return time.Since(s.started) }

func (s *Server) mostConnections() int {
	if s.service.MostConnections == nil {
		return s.config.MaxConnections
	}
	return min(s.config.MaxConnections, s.service.MostConnections())
}

// conns returns the open connections. Only each one's worker may use it.
func (s *Server) conns() (all []*Conn) {
	for _, client := range s.transport.Clients() {
		all = append(all, client.(endpoint).conn)
	}
	return all
}

// complain logs at a bounded rate, so that clients cannot fill the disk.
func (s *Server) complain(message string, attributes ...any) {
	s.complaints.Do(func() { s.config.Logger.Warn(message, attributes...) })
}

// Budget returns the account of Config.BufferBytes, for a service that holds more for its clients than their calls.
func (s *Server) Budget() *budget.Budget { return s.budget }

// Recorder returns the server's counts.
func (s *Server) Recorder() *stats.Recorder { return s.stats }

func (s *Server) gauges() stats.Gauges {
	accepted, rejected := s.transport.Arrivals()
	return stats.Gauges{
		Connections: s.transport.Connections(), MostConnections: int64(s.mostConnections()), Accepted: accepted, Rejected: rejected,
		Blocked: s.parked.Load(), BufferedBytes: s.budget.Used(),
	}
}

// info returns the sections of INFO that a session does not know.
func (s *Server) info() []session.Section {
	return slices.Concat(s.stats.Sections(s.service.Cluster), []session.Section{s.scriptsSection(), admin.DenialsSection(s.config.Users)}, s.service.Info())
}
