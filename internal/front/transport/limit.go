package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps the limit on connections.

const (
	// maxRejecting bounds the descriptors of clients that are being turned away, and rejectTimeout their time.
	maxRejecting  = 16
	rejectTimeout = time.Second
	// mostSparePlaces is a few for each edge that a slot can have.
	mostSparePlaces = 256
	// searchPause is the least time between two searches of all connections for idle ones.
	searchPause = 100 * time.Millisecond
)

// A place is the part of a Socket that counts against the limit.
type place struct {
	server *Server
	worker Worker
	client Client
	closed bool
	// safeUntil is the Client's as of when it was last asked, so that requests cost no shared write. Any goroutine may read it.
	safeUntil atomic.Int64
}

func (p *place) open(socket Socket, remote, local net.Addr) {
	p.client = p.worker.Open(socket, remote, local)
	p.safeUntil.Store(int64(p.client.SafeUntil()))
	r := &p.server.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	r.places[p] = struct{}{}
}

func (p *place) leave() {
	p.closed = true
	r := &p.server.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.places, p)
	p.server.connections.Add(-1)
}

// yield closes the connection if it has been idle for too long, and otherwise notes when to ask again.
func (p *place) yield() {
	if p.closed {
		return
	}
	if until := p.client.SafeUntil(); until > p.server.config.Clock() {
		p.safeUntil.Store(int64(until))
		return
	}
	p.client.Evict("it was idle, and another client needed its place")
}

// A roster lists a server's open connections.
type roster struct {
	mu     sync.Mutex
	places map[*place]struct{}

	// These belong to the goroutine that accepts.
	idle     []*place // as of the last search, the earliest safeUntil first
	searched time.Time
}

func (r *roster) all() []*place {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.places))
}

// Clients returns those whose sockets are open. Any goroutine may call it, but only a Client's own Worker may use it.
func (s *Server) Clients() (clients []Client) {
	for _, p := range s.roster.all() {
		clients = append(clients, p.client)
	}
	return clients
}

// nextIdle returns a connection that may have been idle for too long, or nil.
func (r *roster) nextIdle(now time.Duration) *place {
	if len(r.idle) == 0 && time.Since(r.searched) >= searchPause {
		r.searched = time.Now()
		r.idle = slices.DeleteFunc(r.all(), func(p *place) bool { return p.safeUntil.Load() > int64(now) })
		slices.SortFunc(r.idle, func(a, b *place) int { return cmp.Compare(a.safeUntil.Load(), b.safeUntil.Load()) })
	}
	if len(r.idle) == 0 {
		return nil
	}
	first := r.idle[0]
	r.idle[0], r.idle = nil, r.idle[1:]
	return first
}

// findPlace reports whether there is room for another connection, and closes an idle one to make it.
func (s *Server) findPlace(ctx context.Context) bool {
	for s.connections.Load() >= int64(s.config.MostConnections()) {
		p := s.roster.nextIdle(s.config.Clock())
		if p == nil {
			return false
		}
		done := make(chan struct{})
		p.worker.Post(func() {
			defer close(done)
			p.yield()
		})
		select {
		case <-done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// hasSparePlace keeps the spare ones to a share of the limit, which may be one of open files.
func (s *Server) hasSparePlace() bool {
	most := s.config.MostConnections()
	spare := min(maxRejecting+most/4, mostSparePlaces)
	return s.config.AwaitsMember != nil && s.connections.Load() < int64(most+spare) && s.config.AwaitsMember()
}

// NoteRejection counts a client that has been turned away.
func (s *Server) NoteRejection() {
	s.rejected.Add(1)
	s.config.Complain("refused a client at the connection limit", "limit", s.config.MostConnections())
}

// reject turns a client away. In a flood it does not wait for the client to read why.
func (s *Server) reject(socket net.Conn) {
	s.NoteRejection()
	select {
	case s.rejecting <- struct{}{}:
		go func() {
			s.explainRejection(socket)
			<-s.rejecting
		}()
	default:
		if s.config.TLS == nil {
			_, _ = io.WriteString(socket, s.config.Rejection) // a new socket has room, so this cannot block
		}
		_ = socket.Close()
	}
}

// explainRejection reads what the client sends before closing, since unread input would reset the connection.
func (s *Server) explainRejection(socket net.Conn) {
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(rejectTimeout))
	stream := socket
	if s.config.TLS != nil {
		stream = tls.Server(socket, s.config.TLS)
	}
	_, _ = io.WriteString(stream, s.config.Rejection)
	if half, ok := stream.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, socket)
}
