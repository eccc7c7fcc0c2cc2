package conn

import (
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Call is one command on its way from request to reply.
type Call = calls.Call

// A Service is what a Server's clients talk to: a node, or a gateway. Its
// functions are called from many goroutines.
type Service struct {
	// Open returns the handler of a new connection.
	Open func(*Conn) Handler
	// Info returns the service's own sections of INFO. It may block.
	Info func() []session.Section
	// Cluster says that the service is a node, which answers CLUSTER.
	Cluster bool
	// IsStandby is as [session.Config] has it.
	IsStandby func() bool
	// MostConnections, if set, may lower Config.MaxConnections while the server runs.
	MostConnections func() int
	// Backend is needed only by handlers that use [calls.Call.Submit].
	calls.Backend
}

// A Handler runs one connection's commands, except those of its session and of
// MULTI and WATCH. Its methods run on the connection's worker and must not block.
// Each call that it is given must be answered exactly once, at once or later.
// Commands and their arguments are valid only until the method returns.
// It may also be a [calls.Forwarder] or a [calls.Router].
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
