package engine

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	errInternal command.Error = command.ErrInternal + "; see the node's log"
	errNotRun   command.Error = errInternal + "; this attempt changed nothing"
)

// notePanic follows the abandoning of a call that has panicked. Its error says whether that has
// left no trace. Only a command can leave none, and only until it has recorded its request ID.
func (x *execution) notePanic(cause any) {
	if x.reply != nil {
		x.reply.Discard()
	}
	if x.remembered { // or a replay would take the entry for a retry
		x.partition.Condemn()
	}
	if x.call.Kind == call.Command && !x.partition.Condemned() {
		x.err = fmt.Errorf("%w: %v\n%s", call.ErrPanicked, cause, debug.Stack())
	} else {
		x.err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
	}
}

// survivePanic is deferred by the steps that only look at a call, so that a bug in one does not end the process.
func survivePanic(id clustermap.PartitionID, instead func()) {
	if cause := recover(); cause != nil {
		slog.Error("panic before a command ran", "partition", id, "cause", cause, "stack", string(debug.Stack()))
		instead()
	}
}

var errHalted = fmt.Errorf("%w in the last run, while the changes of this entry or a later one were saved", call.ErrPanicked)

// isHalted lets a partition go on once a fresh copy has brought it past its halt (P3).
func (e *Engine) isHalted(id clustermap.PartitionID, entry clustermap.Position) bool {
	halt, found := e.halted[id]
	return found && entry.Epoch <= halt.Epoch && entry.Seq <= halt.Seq
}
