package calls

import (
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file joins a line to its pipeline: it asks whether a call may go on, and carries out the pipeline's decisions.

// TagReplies numbers the later commands from 0, and sends each reply behind its number as soon as it is ready.
func (ln *Line) TagReplies() {
	ln.pipe.SetMode(max(ln.modeOnceTagged, pipeline.Tagged))
}

// TakeRuns says that the client sends its commands in runs once they are tagged, and whether those are concurrent. See [pipeline.Mode].
func (ln *Line) TakeRuns(concurrent bool) {
	if ln.becomeLink(); concurrent {
		ln.modeOnceTagged = pipeline.ConcurrentRuns
	}
	if ln.modeOnceTagged = max(ln.modeOnceTagged, pipeline.Runs); ln.Tagged() {
		ln.TagReplies()
	}
}

// Tagged reports whether replies may leave out of order.
func (ln *Line) Tagged() bool { return ln.pipe.Mode() != pipeline.Ordered }

// ServeAsOneServer is [pipeline.Pipeline.ServeAsOneServer].
func (ln *Line) ServeAsOneServer() { ln.pipe.ServeAsOneServer() }

// IsImpatient is [pipeline.Pipeline.IsImpatient].
func (ln *Line) IsImpatient() bool { return ln.pipe.IsImpatient() }

// Admit points the call of the command being dispatched at a slot's partition. It returns NotRefused if the call may go on,
// and has otherwise refused it: for an earlier command's sake, or because its client has left.
func (op *Call) Admit(slot clustermap.Slot, partition clustermap.PartitionID) command.Refusal {
	op.Slot, op.Partition = slot, partition
	return op.Obey(op.line.pipe.Admit(&op.Command))
}

// Span is Admit for a command that concerns several partitions, or one that is not known. It reports whether the call may go on.
func (op *Call) Span(write bool) bool {
	op.Write = write
	return op.Obey(op.line.pipe.AdmitSpan(&op.Command)) == command.NotRefused
}

// Spread is Admit for a block across slots that lets later commands go on. Its Claim must be set before Pass.
func (op *Call) Spread(spread *pipeline.Spread) bool {
	op.Slot, op.Partition = spread.Slot, spread.Slot.Partition(spread.PartitionCount)
	return op.Obey(op.line.pipe.AdmitSpread(&op.Command, spread)) == command.NotRefused
}

// Retry has the first spread block of a partition offered its turn again. Any goroutine may call it.
func (ln *Line) Retry(partition clustermap.PartitionID) {
	ln.Post(func() { ln.pipe.Retry(partition) })
}

// TakeTurn reports whether the call may go on to its handler.
func (op *Call) TakeTurn() bool {
	return op.Obey(op.line.pipe.TakeTurn(&op.Command)) == command.NotRefused
}

// Obey gives a call its refusal, if it has one.
func (op *Call) Obey(refusal pipeline.Refusal) command.Refusal {
	switch ln := op.line; refusal.Kind {
	case command.NotRefused:
	case command.Overloaded:
		op.refuseForOverload()
	case command.Redirected:
		if op.Is(pipeline.Message) {
			op.Slot = refusal.Slot // which keeps the client's table right
		} else if ln.router != nil && ln.router.IsElsewhere(op.Partition) {
			ln.pipe.Renew(ln.worker.now)
		}
		op.Outcome, op.MovedTo = call.Moved, refusal.MovedTo
		op.Refuse(ln.worker.host.Explain(op))
	case command.OutOfTurn:
		if op.IsRouted() && !op.Is(pipeline.Message) && ln.forwarder != nil && !ln.Tagged() && ln.forwarder.IsDown(op.Partition) {
			ln.pipe.Renew(ln.worker.now) // a drain would refuse the commands to other partitions for nothing
		}
		op.Refuse(command.ErrOutOfTurn.Error())
	default:
		op.Refuse(ln.pipe.DropReason().Error())
	}
	return refusal.Kind
}

// Redirect is [pipeline.Pipeline.Redirect].
func (op *Call) Redirect(slot clustermap.Slot, partition clustermap.PartitionID, target clustermap.NodeID) clustermap.NodeID {
	op.Slot = slot
	return op.line.pipe.Redirect(&op.Command, partition, target)
}

// StopFollowers is for a command that is about to be refused before its partition is known. Nothing may pass it.
func (op *Call) StopFollowers() { op.line.pipe.StopAll(&op.Command) }

// Pass reports whether a started call may go on to its Partition now. If not, its Resume is called later.
func (op *Call) Pass(brief bool) bool {
	ln := op.line
	passes := ln.pipe.Pass(&op.Command, brief)
	if !passes {
		op.Trace.Enter(stages.Connection)
	}
	if !passes && op.Write {
		ln.owed = max(ln.owed, owesTaken)
	}
	return passes
}

// TakeWay is [pipeline.Pipeline.TakeWay].
func (op *Call) TakeWay(partition clustermap.PartitionID, way pipeline.Way) bool {
	return op.line.pipe.TakeWay(&op.Command, partition, way)
}

// HoldBackLaterCommands makes the connection start nothing more until this call has its answer.
func (op *Call) HoldBackLaterCommands() { op.line.pipe.SetBlocker(&op.Command) }

// HoldBackUntil is HoldBackLaterCommands if await reports that the call waits. Any goroutine may end that sooner by calling resume.
func (op *Call) HoldBackUntil(await func(resume func()) (waits bool)) {
	ln, number := op.line, op.Number
	resume := func() {
		ln.Post(func() {
			if ln.pipe.Blocker() == &op.Command && op.Number == number {
				ln.pipe.SetBlocker(nil)
				ln.Touch()
			}
		})
	}
	if await(resume) {
		op.HoldBackLaterCommands()
	}
}

// watchDeadlines keeps one timer running while the pipeline needs it. That is not stopped, so most requests set none.
func (ln *Line) watchDeadlines() {
	due, w := ln.pipe.Due(), ln.worker
	if due == 0 || ln.tickAt != 0 && ln.tickAt <= due {
		return
	}
	ln.tickAt = due
	w.After(due-w.now, func() {
		if ln.tickAt != due {
			return
		}
		if ln.tickAt = 0; !ln.closed && ln.IsCongested() {
			ln.pipe.NoteProgress(w.now)
		}
		if ln.pipe.Tick(w.now); ln.calls > 0 || ln.pipe.IsDraining() {
			ln.Touch()
		}
	})
}

// Cancel abandons the call with a tag, if it is under way, or the rest of its long reply.
func (ln *Line) Cancel(tag int64) {
	ln.dropLong(tag)
	if op := ln.find(tag); op != nil {
		op.Abandoned.Store(true)
		if op.Wait != nil {
			ln.endWait(op.Wait)
		} else if ln.forwarder != nil {
			ln.forwarder.Cancel(op)
		}
	}
}

// Expire has the call with a tag answered with what is known of it, if it is under way. One that is parked times out instead.
func (ln *Line) Expire(tag int64) {
	if op := ln.find(tag); op != nil && op.Wait != nil {
		ln.endWait(op.Wait)
	} else if op != nil {
		op.Impatient.Store(true) // a gateway asks again for a pop that it can't give up
		op.Expire()
	}
}

// Urge makes the call with a tag [call.Request.Urgent], if it is under way.
func (ln *Line) Urge(tag int64) {
	if op := ln.find(tag); op != nil {
		op.Urgent.Store(true)
	}
}

func (ln *Line) find(tag int64) *Call { return callOrNil(ln.pipe.Find(tag)) }

// An owner is a Line as its pipeline sees it. The separate type keeps these methods from a handler.
type owner struct{ line *Line }

func (o owner) Send(cmd *pipeline.Command) {
	op, w := callOf(&cmd.Request), o.line.worker
	if op.Resume != nil {
		op.Trace.Enter(stages.Nodes)
		op.Resume(nil)
		return
	}
	op.Waited += max(w.now-max(op.startedAt, o.line.streamedAt), 0) // a wait for its client to read is no sign of overload
	w.add(&op.Request)
}

func (o owner) IsStale(cmd *pipeline.Command) bool {
	op := callOf(&cmd.Request)
	return op.Waiter != nil && op.Waiter.IsStale(o.line.worker.now)
}

func (owner) Refuse(cmd *pipeline.Command, reason command.Error) {
	if op := callOf(&cmd.Request); op.Resume != nil {
		op.Resume(reason)
	} else {
		op.Finish(resp.AppendError(op.Reply.Body, reason.Error()))
	}
}

func (o owner) Expire(cmd *pipeline.Command) bool {
	ln, op := o.line, callOf(&cmd.Request)
	switch wait := ln.parked[op]; {
	case wait != nil && wait.Command.Writes() && (op.GiveUp == nil || !ln.client.IsHeldBack()):
		return false // with nothing behind it, it sits out an outage as a lone pop does
	case op.GiveUp != nil:
		ln.Post(op.GiveUp)
		return true
	case ln.forwarder == nil:
		return wait == nil
	}
	return ln.forwarder.Expire(op)
}

func (o owner) Cancel(cmd *pipeline.Command) {
	ln, op := o.line, callOf(&cmd.Request)
	switch op.Abandoned.Store(true); {
	case op.Is(pipeline.Message):
		ln.Post(op.GiveUp)
	case ln.parked[op] != nil:
		ln.parked[op].GiveUp()
	case op.IsAlone():
		ln.waiting.cancel()
		ln.waiting = lazyContext{}
	case ln.forwarder != nil:
		ln.forwarder.Cancel(op)
	}
}

func (owner) Claim(cmd *pipeline.Command, isClear, isAwaited bool) pipeline.Claim {
	return callOf(&cmd.Request).Claim(isClear, isAwaited)
}

func (o owner) Backlog() pipeline.Backlog { return o.line.client.Backlog() }

// Assure fails for any read but a short page, and for one that this node's own core does not answer as the primary.
func (o owner) Assure(cmd *pipeline.Command) bool {
	op, budget := callOf(&cmd.Request), o.line.worker.host.Budget
	if op.PageBytes == 0 || op.Allowance == nil || op.AtBackup || !budget.TakeSpare(int64(op.PageBytes)) {
		return false
	}
	if !op.Assure() {
		budget.Add(-int64(op.PageBytes))
		return false
	}
	o.line.owed = owesTaken
	return true
}

func (o owner) HasDelivered() bool {
	ln := o.line
	return ln.closed || ln.written >= ln.refusalsEnd+uint64(ln.socket.UnsentBytes())
}
