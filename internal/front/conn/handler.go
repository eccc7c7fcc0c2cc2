package conn

import (
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Service is what a Server's clients talk to: a node, or a gateway. Its
// functions are called from many goroutines, never from within [Finish].
type Service struct {
	// Open returns the handler of a new connection.
	Open func(*Conn) Handler
	// Info returns the service's own sections of INFO. It may block.
	Info func() []session.Section
	// Cluster says that the service is a node, which answers CLUSTER.
	Cluster bool
	// MostConnections, if set, may lower Config.MaxConnections while the server runs.
	MostConnections func() int

	// The rest is needed only by handlers that use [Call.Submit].

	// Submit takes a batch of requests in order, and must not keep the slice. Each
	// comes back exactly once through [Finish], perhaps before Submit returns.
	Submit func([]*call.Request)
	// Explain returns the error reply for a call whose outcome is not Done.
	Explain func(*Call) string
	// Post runs a function soon, where a [call.Stream] may be used. It must not block.
	Post func(func())
	// NewSpeculator, if set, returns a function that gives some of a batch's reads a [call.Speculation]. Each event
	// loop gets one, and calls it before Submit while it has a thread of its own. It must not keep the slice.
	NewSpeculator func() func([]*call.Request)
	// IsShared goes with NewSpeculator. It reports whether some of a partition's reads can run speculatively, and takes no lock.
	IsShared func(clustermap.PartitionID) bool
}

// A Handler runs one connection's commands, except those of its session and of
// MULTI and WATCH. Its methods run on the connection's worker and must not block.
// Each call that it is given must be answered exactly once, at once or later.
// Commands and their arguments are valid only until the method returns.
type Handler interface {
	// MustWait reports whether a command may start only once all earlier calls have returned.
	MustWait(parsed *command.Command) bool
	// Run starts a command.
	Run(op *Call, parsed *command.Command)
	// IsFull reports whether an overload leaves no room for a request with a key.
	IsFull(key []byte) bool
	// RunsAcrossSlots reports whether the keys of a command need not share a slot, and RunAcrossSlots starts such a command.
	RunsAcrossSlots(spec *command.Spec) bool
	RunAcrossSlots(op *Call, parsed *command.Command)
	// CheckQueued returns the error, if any, that keeps a command out of a MULTI block.
	CheckQueued(op *Call, parsed *command.Command) error
	// RunBlock starts a MULTI block.
	RunBlock(op *Call, block *command.Block)
}

// A Forwarder is a Handler whose calls are run by something that does not look at their Request.
type Forwarder interface {
	// Expire and Cancel are those of [pipeline.Owner].
	Expire(op *Call) bool
	Cancel(op *Call)
	// Urge is told, once, of a write whose reply must be sent before some that come in pieces. Those hold
	// memory in another process until their turn comes, so the write can't wait for that memory.
	Urge(op *Call)
}

// A Router is a Handler that redirects clients.
type Router interface {
	// IsElsewhere reports whether any command to a partition would be redirected now.
	IsElsewhere(partition clustermap.PartitionID) bool
}
