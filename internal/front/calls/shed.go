package calls

import (
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file refuses commands for overload, as cheaply as it can.

var overloadedReply = resp.Render(nil, resp.AppendError(nil, command.ErrOverloaded.Error()), resp.RESP2)

// MustShed reports whether the call of the command being dispatched is to be refused, since the worker or its partition has too much to do.
func (op *Call) MustShed(slot clustermap.Slot, isFull func(clustermap.Slot) bool) bool {
	isTooBusy := op.line.place.IsTooBusyFor(slot)
	return !op.Patient && (isTooBusy || isFull(slot))
}

// Shed refuses the call of the command being dispatched, for overload. Unless that has been admitted to a partition, all that follows it is refused too.
func (op *Call) Shed() {
	if !op.IsRouted() {
		op.line.pipe.StopForOverload(&op.Command)
	}
	op.NoteOverload()
	op.refuseForOverload()
}

// refuseForOverload lets a run of such refusals share one call.
func (op *Call) refuseForOverload() {
	ln := op.line
	switch run := ln.shedRun; {
	case op.Then != nil || op.Refused != nil:
		op.Refuse(command.ErrOverloaded.Error())
	case op.Tag != pipeline.Untagged || ln.closed:
		op.NoteOverload()
		op.AnswerShared(overloadedReply)
	case run != nil && ln.pipe.Merge(&run.Command, &op.Command):
		ln.pipe.Settle(&op.Command, command.Overloaded, ln.worker.now)
		run.addRefusal()
		ln.worker.countShed(op.spec)
		op.Release()
	default:
		ln.shedRun = op
		op.AnswerRendered(append(op.Reply.Body[:0], overloadedReply...))
	}
}

func (op *Call) addRefusal() {
	body := op.Reply.Body
	if cap(body)-len(body) < len(overloadedReply) {
		body = buffers.Grow(body, max(len(body), maxPooledBytes/2))
	}
	op.Reply.Body = append(body, overloadedReply...)
	op.Hold(len(overloadedReply))
}

// IsShedding reports whether a command has been refused for overload, and that reply has yet to be sent.
func (ln *Line) IsShedding() bool { return ln.shedRun != nil }

// JoinRun refuses the next command without a call, if [pipeline.Pipeline.JoinRun] can. The line must be shedding.
func (ln *Line) JoinRun(spec *command.Spec, key []byte) (refused bool) {
	var staging command.Staging
	if spec.Is(command.Write) {
		staging.AddWrite(spec.Flags)
	}
	if ln.closed || !ln.pipe.JoinRun(&ln.shedRun.Command, clustermap.SlotOf(key), staging.Stage()) {
		return false
	}
	ln.shedRun.addRefusal()
	ln.worker.counters.Joined.Add(1)
	ln.worker.counters.NoteRejection(spec)
	return true
}

// NoteOverload is told of each request that is refused for overload, other than for following another.
func (op *Call) NoteOverload() {
	if ln := op.line; !op.Patient && !ln.HasLeft() {
		ln.place.NoteRefusal(ln.pipe.Count(), ln.Tagged())
	}
}

// CrowdRests reports whether many of the worker's connections are being refused for overload.
func (ln *Line) CrowdRests() bool { return ln.worker.pacer.CrowdRests() }
