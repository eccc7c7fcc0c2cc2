// Package server is a node's side of its client connections, which package conn serves. It routes
// each command to a partition of the [Backend], and speaks the Redis Cluster protocol.
package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/proto/topology"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Backend is the node behind a Server. Its methods are called from many
// goroutines, never from within [calls.Finish].
type Backend interface {
	// Submit takes requests in order, and must not keep the slice. Each comes back
	// exactly once through [calls.Finish], perhaps before Submit returns. It never waits.
	Submit(requests []*call.Request)
	// NewSpeculator is [calls.Backend.NewSpeculator].
	NewSpeculator() func([]*call.Request)
	// IsShared is [calls.Backend.IsShared].
	IsShared(partition clustermap.PartitionID) bool
	// IsBehind is [calls.Backend.IsBehind].
	IsBehind() bool
	// Post runs f on the core soon, and never waits. The server reads and closes each [call.Stream] this way.
	Post(f func())
	// Conclude takes the verdict on a provisional pop to the primary of its slot, whichever node that is. It never waits.
	// answered, unless it is nil, is run on the core once that primary has answered.
	Conclude(verdict twophase.Step, answered func(twophase.Outcome))
	// ScanElsewhere returns the neutral reply of a partition's primary, on another node, to the payload of a SCAN.
	ScanElsewhere(ctx context.Context, partition clustermap.PartitionID, payload []byte) ([]byte, error)
	// Map returns the newest map, or nil before the first. It is called for every
	// request, so it must take no lock.
	Map() *clustermap.Map
	// IsFull reports whether an overloaded partition wants no more requests for now. It takes no lock.
	IsFull(partition clustermap.PartitionID) bool
	// Self returns the node's own ID, or zero before it has one.
	Self() clustermap.NodeID
	// Time returns the cluster's time in Unix milliseconds, or zero while the node does not know it. It takes no lock.
	Time() int64
	// Figures returns what INFO reports about the node. It may wait for the core.
	Figures() Figures
	// OpenEdge returns the handler to which the node, as an edge, gives a connection's commands. The cluster has been created by then.
	OpenEdge(c *conn.Conn) EdgeHandler
}

// A Server serves clients on behalf of a [Backend].
type Server struct {
	*conn.Server
	scripts *library.Library
	backend Backend
	view    atomic.Pointer[topology.View]
	news    news
	walks   walks
	tenure  *tenure
	// fence is the highest term that Fence has been given.
	fence  atomic.Uint64
	fenced atomic.Pointer[fencedMap]
	// hot is nil while no slot is.
	hot       atomic.Pointer[hotPartitions]
	reach     guardedReach
	loads     slotLoads
	fillTurns copies.Turns
	// popNames names the provisional pops of the node's own clients.
	popNames *requestid.Generator
	// unreachedAt maps a node's ID to the time at which a gateway last reported it as out of reach.
	unreachedAt sync.Map
	gateways    survey.Gateways

	moved, unavailable, overloaded, unknown atomic.Uint64
}

// Stats is what a Server holds now, and what it has counted since it started.
type Stats struct {
	stats.Totals
	// Requests that ended with MOVED, CLUSTERDOWN, TRYAGAIN and UNKNOWN.
	Moved, Unavailable, Overloaded, Unknown uint64
}

// New returns a server that does nothing until Serve is called.
func New(config conn.Config, backend Backend) *Server {
	s := &Server{backend: backend, scripts: config.Scripts, news: news{leaving: map[clustermap.PartitionID]bool{}, next: make(chan struct{})}}
	s.popNames, s.tenure = requestid.NewGenerator(), newTenure()
	s.loads.bySlot = map[clustermap.Slot]*slotLoad{}
	s.Server = conn.NewServer(config, conn.Service{
		Open:      func(c *conn.Conn) conn.Handler { return &handler{server: s, conn: c, unsampled: rand.N(sampleEvery)} },
		Info:      s.infoSections,
		Cluster:   true,
		IsStandby: func() bool { return !s.currentMap().Standby.Role.ServesClients() },
		Backend:   calls.Backend{Submit: backend.Submit, Explain: s.explain, Post: backend.Post, NewSpeculator: backend.NewSpeculator, IsShared: backend.IsShared, IsBehind: backend.IsBehind},
	})
	return s
}

// Stats returns the server's counters.
func (s *Server) Stats() Stats {
	totals := s.Recorder().Totals()
	return Stats{
		Totals:      totals,
		Moved:       s.moved.Load(),
		Unavailable: s.unavailable.Load(),
		Overloaded:  s.overloaded.Load() + totals.Joined,
		Unknown:     s.unknown.Load(),
	}
}
