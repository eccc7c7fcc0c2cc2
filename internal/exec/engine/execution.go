package engine

import (
	"cmp"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Only so many executions are kept for reuse, and none whose buffers a call with many keys has swollen.
const maxIdleExecutions, maxIdleKeys = 64, 4096

// maxTriedPayload is the longest call that is first tried without its coroutine. Nearly all such calls are short.
const maxTriedPayload = 2048

// An execution runs one call at a time, on a coroutine of its own. Nearly every call ends in its first
// slice, and the next one reuses the execution. One that does not keeps it, and its partition's Tx.
type execution struct {
	*Engine
	coroutine *coroutine.Coroutine
	task
	// expiryMargin is how many milliseconds early a read takes a key for overdue.
	expiryMargin int64
	// unrecorded is nil unless it applies bundles.
	unrecorded *unrecordedIDs

	// The fields below are working memory, reused by each call.
	callBuffers
	scope      handler.Scope
	out        handler.Output
	unsent     []byte
	runner     handler.Runner
	lifetimes  []lifetime
	departures departures
	scriptHost scriptHost
	eventBuffers
}

// A task is the call that an execution runs.
type task struct {
	partition *values.Partition
	call      *call.Call
	reply     *call.Reply // nil if nobody waits
	// logged tells an entry from a read, of which entry has only the time.
	logged bool
	entry  call.Entry
	// readSeed is drawn before a read's first run. If each run drew its own, the picks that are slow to find would come up less often.
	readSeed uint64
	runState
}

// runState is all that one run of a task has noted. A run that gives up its Try must leave none of it to the next:
// where that happens depends on the clock, so replicas differ in it.
type runState struct {
	tx *values.Tx // nil unless it is open

	needsLog, overGrant, stopped, metLock, metLimit, mistimed, lacksAnswers, lacksScript bool
	// isProvisional says that the call has taken a lock in place of running, and scriptHasPopped is for isRevocableAtLevel6.
	isProvisional, scriptHasPopped bool
	// isTakenBack says that it was on trial, and has popped.
	isTakenBack bool
	conduct     conduct
	// isRereading is set during readAgain.
	isRereading bool
	// rehearsing is the entry's call, while that of a lock stands in for it.
	rehearsing *call.Call
	// finishing is the lock that a Finish ends.
	finishing *twophase.Lock
	// failedAt is the command at which a block has failed, or twophase.AtGuard.
	failedAt int
	voteSpan twophase.Span
	// trace is zero unless the call is a trial, or the decision after one.
	trace uint64
	// lackingKey is where it has metLock.
	lackingKey []byte
	// remembered says that it has begun to record its request ID, which no rollback undoes.
	remembered bool
	// spilled, if set, has the reply in place of the output.
	spilled *spilledReply
	err     error
}

// callBuffers holds what is derived from one call at a time.
type callBuffers struct {
	keys     [][]byte
	requests [3]idtable.Request
	members  [][]byte
	runs     []values.Run
	lastKey  slottedKey
}

// executions are an engine's coroutines.
type executions struct {
	idle       []*execution
	unfinished map[clustermap.PartitionID]*execution
}

// executionFor returns the execution of the partition's unfinished call, which must be c, or else an idle one.
func (e *Engine) executionFor(id clustermap.PartitionID, c *call.Call, reply *call.Reply) (x *execution, fresh bool) {
	p := e.store.Partition(id)
	if p.Busy() {
		x = e.unfinished[id]
		invariant.Check(x != nil && cmp.Or(x.rehearsing, x.call) == c, "a partition runs one call at a time")
		return x, false
	}
	if last := len(e.idle) - 1; last >= 0 {
		x, e.idle = e.idle[last], e.idle[:last]
	} else {
		x = &execution{Engine: e}
		x.coroutine = coroutine.New(x.runTask)
	}
	x.partition, x.call, x.reply = p, c, reply
	return x, true
}

// proceed gives the call one slice.
func (x *execution) proceed(slice *call.Slice, fresh bool) (call.Progress, error) {
	slice.Used = 0
	if fresh && len(x.call.Payload) <= maxTriedPayload {
		var finished bool
		finished, slice.Used = x.coroutine.Try(slice.Time)
		if finished {
			return x.finish(fresh)
		}
		x.runState = runState{}
	}
	state, used := x.coroutine.Run(slice.Time-slice.Used, slice.Wake)
	slice.Used += used
	if state == coroutine.Finished {
		return x.finish(fresh)
	}
	if fresh {
		x.unfinished[x.partition.ID()] = x
		x.stats.PausedCalls++
	}
	if state == coroutine.Waiting {
		return call.Waiting, nil
	}
	return call.Paused, nil
}

func (x *execution) finish(inOneSlice bool) (progress call.Progress, err error) {
	if !inOneSlice {
		delete(x.unfinished, x.partition.ID())
	}
	if x.needsLog {
		progress = call.NeedsLog
	} else if x.overGrant {
		progress = call.OverGrant
	} else if x.stopped {
		progress = call.Stopped
	} else if x.metLock || x.lacksAnswers && x.reply != nil && !x.reply.PutOff {
		progress = call.Locked
	}
	err, x.task = x.err, task{}
	if len(x.idle) < maxIdleExecutions && max(cap(x.keys), cap(x.lifetimes)) <= maxIdleKeys {
		x.idle = append(x.idle, x)
	} else {
		x.coroutine.Stop()
	}
	return progress, err
}

// Cancel ends the partition's unfinished call, if it has one, as if it had never begun.
func (e *Engine) Cancel(id clustermap.PartitionID) {
	if x := e.unfinished[id]; x != nil {
		delete(e.unfinished, id)
		x.coroutine.Stop()
	}
}

func (e *Engine) stopExecutions() {
	for id := range e.unfinished {
		e.Cancel(id)
	}
	for _, x := range e.idle {
		x.coroutine.Stop()
	}
	e.idle = nil
	e.bundler.coroutine.Stop()
}

// runTask is the coroutine's body. The Tx is open at every pause, so the partition is Busy until the call ends.
func (x *execution) runTask() {
	defer x.endTx()
	if x.logged {
		x.tx = x.partition.Apply(x.entry.Position, x.entry.Time)
		x.err = x.apply()
	} else {
		x.tx = x.partition.Read()
		x.read()
	}
	if x.err == nil {
		x.tx.End()
		x.tx = nil
	}
}

// endTx takes back a call that has failed, panicked or been cancelled. A bug in one command thus
// costs a read's reply, or this copy of one partition, and not the node.
// A panic after the commit, in the layers that partitions share, ends the process. A restart then loses nothing.
func (x *execution) endTx() {
	if x.tx == nil || !x.tx.Open() {
		return
	}
	cause := recover()
	x.out.Discard()
	x.out.Body = nil
	if x.spilled != nil {
		x.spilled.Close()
		x.spilled = nil
	}
	x.tx.Abandon()
	if _, cancelled := cause.(coroutine.Stopped); cause != nil && !cancelled {
		x.notePanic(cause)
	}
}
