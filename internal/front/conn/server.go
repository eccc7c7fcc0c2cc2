// Package conn serves Redis clients, for a node and for the gateway alike. It turns a connection's bytes into commands,
// and decides who answers each: the session, the open MULTI block, a subscription, or the [Handler].
//
// A request takes this path:
//
//	transport ─> Conn.receive ─> Conn.dispatch ─> Handler.Run ─> package calls, which brings the reply back
//
// Dispatch (dispatch.go) either starts a command or leaves it in the input, to be tried again. It leaves one that must
// wait: for users that are in doubt (doubt.go), for earlier commands or an overload (order.go), for its script
// (scripts.go), or for memory. The socket is then not read, so TCP holds the client back. The exception is a client that
// reads no reply until it has written everything (readahead.go).
//
// Whatever happens to a connection only marks it. Its worker then calls Conn.advance once in the turn, which sends the
// replies that are ready, resumes the input, and ends the connection if it is done (ending.go, stall.go, stop.go).
// A Conn belongs to that one worker, which runs on one goroutine at a time, so neither needs a lock.
package conn

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/transport"
)

// A Server serves clients on behalf of a [Service].
type Server struct {
	// hasHadShards spares a server without shard subscriptions a visit to each connection at each move.
	hasHadShards atomic.Bool
	// announcer tells the announcements of its own shard subscriptions from those of other nodes.
	announcer string

	config     Config
	service    Service
	transport  *transport.Server
	sessions   *session.Host
	started    time.Time
	complaints rate.Sometimes
	host       calls.Host
	stats      *stats.Recorder
}

// NewServer returns a server that does nothing until Serve is called.
func NewServer(config Config, service Service) *Server {
	config = config.withDefaults()
	s := &Server{
		announcer:  rand.Text(),
		config:     config,
		service:    service,
		started:    time.Now(),
		complaints: rate.Sometimes{Interval: time.Second},
	}
	s.host.Backend, s.host.Budget, s.host.SlowLog, s.host.Clock = service.Backend, budget.New(config.BufferBytes), config.SlowLog, s.clock
	s.host.Limits = calls.Limits{
		MaxPipeline: config.MaxPipeline, MaxPipelineBytes: config.MaxPipelineBytes, StartedCallBytes: config.StartedCallBytes,
		StallTimeout: config.StallTimeout, PlainWriteTimeout: config.PlainWriteTimeout,
	}
	s.transport = transport.NewServer(transport.Config{
		NewWorker: s.newWorker, TLS: config.TLS, Loops: config.Loops, Host: config.Host, Portable: config.Portable,
		MostConnections: s.mostConnections, Rejection: "-" + errFull + "\r\n", AwaitsMember: config.Users.AwaitsHolder,
		Clock: s.clock, Complain: s.complain,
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
		IsStandby: s.service.IsStandby,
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
func (s *Server) Budget() *budget.Budget { return s.host.Budget }

// Recorder returns the server's counts.
func (s *Server) Recorder() *stats.Recorder { return s.stats }

func (s *Server) gauges() stats.Gauges {
	accepted, rejected := s.transport.Arrivals()
	return stats.Gauges{
		Connections: s.transport.Connections(), MostConnections: int64(s.mostConnections()), Accepted: accepted, Rejected: rejected,
		Blocked: s.host.Parked.Load(), BufferedBytes: s.host.Budget.Used(),
	}
}

// info returns the sections of INFO that a session does not know.
func (s *Server) info() []session.Section {
	return slices.Concat(s.stats.Sections(s.service.Cluster), []session.Section{s.scriptsSection(), admin.DenialsSection(s.config.Users)}, s.service.Info())
}
