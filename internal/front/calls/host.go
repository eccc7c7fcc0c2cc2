package calls

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A Host is what all the lines of one server share. Its fields must not change once it is in use.
type Host struct {
	Backend
	Limits
	// Budget is the memory for all clients' requests and replies.
	Budget *budget.Budget
	// SlowLog, if set, takes the slow calls.
	SlowLog *slowlog.Log
	// Clock returns the time since the server started.
	Clock func() time.Duration

	// Draining says that the server is stopping. Parked counts the calls that wait for data, and Ending those that a change of users is ending.
	Draining       atomic.Bool
	Parked, Ending atomic.Int64

	atCopies copyLoad
	poppers  poppers
}

// Limits are those of conn.Config.
type Limits struct {
	MaxPipeline, MaxPipelineBytes, StartedCallBytes int
	StallTimeout, PlainWriteTimeout                 time.Duration
}

// BriefStall replaces StallTimeout for a client that holds more than its share of a tight budget,
// unless giving up on it would lose data that a write has removed.
const BriefStall = 2 * time.Second

// StallCheckPeriod is how often to look at a client that may have stalled.
func (l *Limits) StallCheckPeriod() time.Duration { return min(l.StallTimeout, BriefStall) / 2 }

// A Backend is a node's core, which runs the calls that are submitted. Its functions are called from many goroutines, never from within [Finish].
type Backend struct {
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
	// IsBehind goes with it too. It reports whether the core has lately had more to do than it can at once.
	IsBehind func() bool
}

// A Forwarder is a handler whose calls are run by something that does not look at their Request.
type Forwarder interface {
	// Expire and Cancel are those of [pipeline.Owner].
	Expire(op *Call) bool
	Cancel(op *Call)
	// Urge is told, once, of a write whose reply must be sent before some that come in pieces. Those hold
	// memory in another process until their turn comes, so the write can't wait for that memory.
	Urge(op *Call)
	// IsDown reports whether a partition, to which commands are being refused for following others, seems not to serve.
	IsDown(partition clustermap.PartitionID) bool
}

// A Router is a handler that redirects clients.
type Router interface {
	// IsElsewhere reports whether any command to a partition would be redirected now.
	IsElsewhere(partition clustermap.PartitionID) bool
}
