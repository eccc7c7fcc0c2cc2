package conn

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// This file keeps the limit on connections.

const (
	// maxRejecting bounds the descriptors of clients that are being turned away, and rejectTimeout their time.
	maxRejecting  = 16
	rejectTimeout = time.Second
	// searchPause is the least time between two searches of all connections for idle ones.
	searchPause = 100 * time.Millisecond

	tooManyClients = "-ERR max number of clients reached\r\n"
)

// A roster lists a server's open connections.
type roster struct {
	mu    sync.Mutex
	conns map[*Conn]struct{}

	// These belong to the goroutine that accepts.
	idle     []*Conn // as of the last search, the earliest safeUntil first
	searched time.Time
}

func (r *roster) add(c *Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.conns[c] = struct{}{}
}

func (r *roster) remove(c *Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.conns, c)
}

func (r *roster) all() []*Conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.conns))
}

// nextIdle returns a connection that may have been idle past its grace, or nil.
func (r *roster) nextIdle(now time.Duration) *Conn {
	if len(r.idle) == 0 && time.Since(r.searched) >= searchPause {
		r.searched = time.Now()
		r.idle = slices.DeleteFunc(r.all(), func(c *Conn) bool { return c.safeUntil.Load() > int64(now) })
		slices.SortFunc(r.idle, func(a, b *Conn) int { return cmp.Compare(a.safeUntil.Load(), b.safeUntil.Load()) })
	}
	if len(r.idle) == 0 {
		return nil
	}
	first := r.idle[0]
	r.idle[0], r.idle = nil, r.idle[1:]
	return first
}

func (s *Server) mostConnections() int {
	if s.service.MostConnections == nil {
		return s.config.MaxConnections
	}
	return min(s.config.MaxConnections, s.service.MostConnections())
}

// findPlace reports whether there is room for another client, and closes an idle one to make it.
func (s *Server) findPlace(ctx context.Context) bool {
	for s.connections.Load() >= int64(s.mostConnections()) {
		c := s.roster.nextIdle(time.Since(s.started))
		if c == nil {
			return false
		}
		done := make(chan struct{})
		c.Post(func() {
			defer close(done)
			c.yieldPlace()
		})
		select {
		case <-done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// yieldPlace closes the connection if it has been idle past its grace, and otherwise says when to ask again.
func (c *Conn) yieldPlace() {
	if c.state >= orphaned {
		return
	}
	if until := c.graceEnd(); until > c.worker.now {
		c.safeUntil.Store(int64(until))
		return
	}
	c.evict("it was idle, and another client needed its place")
}

// graceEnd returns the earliest time at which the connection may lose its place to a new client.
func (c *Conn) graceEnd() time.Duration {
	config := &c.worker.server.config
	switch {
	case c.commands == 0 || !c.session.Authenticated():
		return c.opened + min(briefStall, config.IdleGrace)
	case c.dirty || c.calls > 0 || c.isSubscriber() || c.congested() || c.socket.hasInput():
		return c.worker.now + config.IdleGrace
	case c.midRequest() || !c.session.Transaction.Empty():
		return c.lastActive + config.StallTimeout
	}
	return c.lastActive + config.IdleGrace
}

// reject turns a client away. In a flood it does not wait for the client to read why.
func (s *Server) reject(socket net.Conn) {
	s.rejected.Add(1)
	s.complain("refused a client at the connection limit", "limit", s.mostConnections())
	select {
	case s.rejecting <- struct{}{}:
		go func() {
			s.explainRejection(socket)
			<-s.rejecting
		}()
	default:
		if s.config.TLS == nil {
			_, _ = io.WriteString(socket, tooManyClients) // a new socket has room, so this cannot block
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
	_, _ = io.WriteString(stream, tooManyClients)
	if half, ok := stream.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, socket)
}
