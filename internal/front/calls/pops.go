package calls

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A client without a request ID can't ask again for what its command has removed. So such a pop is provisional
// (see package twophase), and the connection gives the verdict, since only it knows whether the reply has a receiver.
// It takes effect only with that verdict. So later writes to its partition wait for it, and it waits
// for earlier calls to other partitions, behind whose replies its reply might outstay the client.

const (
	// mostProvisional bounds a connection's unanswered pops before the next is final. Each keeps later commands waiting for a commit,
	// so a deep pipeline would outlast its client's timeout, and the client would then drop every reply that it had read.
	// Repeats of one pop share their commits, and have no such bound.
	mostProvisional = 16

	errPopWithdrawn = "UNKNOWN the client had hung up, so the command is being withdrawn"
)

// openPops describes a connection's unanswered pops.
type openPops struct {
	count int
	// The last repeats commands, up to the one with the number last, were all the pop that alike stands for.
	repeats     int
	last, alike uint64
	// unsent counts those that have their replies and wait to be confirmed. leaving has the verdicts of those in the worker's output.
	unsent  int
	leaving []func(delivered bool)
}

// poppers remembers the scripts that have popped lately, by their hashes. Their next calls wait their turn in a pipeline, as
// any pop does. Other scripts don't, since that would take a commit for each. If one of those pops before its turn, it is withdrawn and run again.
type poppers [256]atomic.Uint64

func (p *poppers) placeOf(script uint64) *atomic.Uint64 { return &p[script>>1%uint64(len(p))] }

// NotePop is told of a command that is being dispatched, unless that is no pop.
func (op *Call) NotePop(parsed *command.Command) {
	kind, alike := parsed.PopKind(), uint64(0)
	switch {
	case kind == command.MayPop:
		op.script = parsed.ScriptHash()
		alike = xxhash.Sum64(parsed.Key) ^ op.script
	case !op.Is(pipeline.ReturnsData): // it pops one element, which no limit refuses
		alike = xxhash.Sum64(parsed.Key) ^ xxhash.Sum64String(parsed.Spec.Name)
	}
	op.replaces = parsed.Replaces()
	op.notePop(kind, alike)
}

// NoteBlockPop is NotePop for a block.
func (op *Call) NoteBlockPop(block *command.Block) {
	op.script = block.ScriptHash()
	op.notePop(block.PopKind(), 0)
}

func (op *Call) notePop(kind command.PopKind, alike uint64) {
	ln, pops := op.line, &op.line.pops
	if !op.Is(pipeline.PlainWrite) || ln.Tagged() {
		return
	}
	op.Removes, op.MayPop = kind == command.SurePop, kind != command.SurePop
	op.Impatient.Store(ln.pipe.IsImpatient())
	if kind == command.MayPop && ln.worker.host.poppers.placeOf(op.script).Load() != op.script {
		op.NeedsVerdict = true
		return
	}
	if alike == 0 || alike != pops.alike || op.Number != pops.last+1 {
		pops.repeats = 0
	}
	op.Provisional = pops.count < mostProvisional || pops.repeats >= pops.count
	op.NeedsVerdict, op.Alike, op.notes = op.Provisional, alike, op.notes|countedPop
	pops.count, pops.repeats, pops.last, pops.alike = pops.count+1, pops.repeats+1, op.Number, alike
}

// WatchTurn returns a [call.PopOwner.IsEarly] for a routed call that needs a verdict. It is nil if the call waits its turn here.
func (op *Call) WatchTurn() (isEarly func() bool) {
	if op.Provisional {
		return nil
	}
	return op.line.pipe.WatchTurn(&op.Command)
}

// noteTaken is told of each call that has its final reply.
func (op *Call) noteTaken() {
	if op.Takes && op.Is(pipeline.PlainWrite) && op.refusal() == command.NotRefused && !op.isNull() {
		op.line.pipe.NoteTaken()
	}
}

// judgePop is told of such a call as soon as it has its reply, so that a withdrawal holds back what was sent behind it.
func (op *Call) judgePop() {
	ln, verdict := op.line, op.Verdict
	if op.Removes, op.MayPop, op.Verdict = false, false, nil; op.has(countedPop) {
		ln.pops.count--
	}
	switch {
	case verdict == nil:
	case op.refusal() == command.InDoubt:
		verdict(false)
	case op.isError(), op.isNull() && !op.replaces, op.HasLocked != nil && !*op.HasLocked: // it has locked nothing
	case op.lacksReceiver():
		op.withdraw(verdict)
	default:
		op.lastVerdict = verdict
		if ln.pops.unsent++; op.script != 0 {
			ln.worker.host.poppers.placeOf(op.script).Store(op.script)
		}
	}
}

func (op *Call) withdraw(verdict func(delivered bool)) {
	verdict(false)
	op.DropRest()
	op.Reply.Body, op.rendered = resp.AppendError(op.Reply.Body[:0], errPopWithdrawn), false
}

// sendPop precedes the sending of a pop's reply, which may have waited for earlier ones until its client has left.
func (op *Call) sendPop() {
	ln, verdict := op.line, op.takeLastVerdict()
	if op.lacksReceiver() {
		op.withdraw(verdict)
	} else {
		ln.pops.leaving = append(ln.pops.leaving, verdict)
	}
}

func (op *Call) takeLastVerdict() (verdict func(delivered bool)) {
	verdict, op.lastVerdict = op.lastVerdict, nil
	op.line.pops.unsent--
	return verdict
}

// confirmPops follows the write of their replies. A verdict frees the next pop of its key,
// so if it went first, a process that died before its writes could lose several.
func (ln *Line) confirmPops() {
	for _, verdict := range ln.pops.leaving {
		verdict(true)
	}
	ln.pops.leaving = nil
}

// lacksReceiver reports whether the client has given up on the call.
func (op *Call) lacksReceiver() bool {
	ln := op.line
	if !ln.HasLeft() {
		ln.socket.LookForHangUp() // this process may have been paused
	}
	return ln.HasLeft()
}

// NewPopOwner returns the means by which the core reaches the gateway that has sent a provisional pop.
func (op *Call) NewPopOwner() *call.PopOwner {
	ln, tag := op.line, op.Tag
	if tag == pipeline.Untagged {
		return new(call.PopOwner)
	}
	return &call.PopOwner{Ask: func(accept func()) { ln.Post(func() { ln.offer(tag, accept) }) }}
}

// offer asks a gateway whether it still waits for the call with a tag, unless that has ended.
func (ln *Line) offer(tag int64, accept func()) {
	pop := ln.find(tag)
	if pop == nil || ln.HasLeft() {
		return
	}
	push := ln.NewPart(nil)
	push.protocol, push.shared, pop.accept = pop.protocol, []byte(call.Offer), accept
	ln.pipe.Interject(&push.Command, &pop.Command)
	ln.Touch()
}

// Defer precedes a gateway's Accept, if the call with a tag has popped before its turn in a client's pipeline.
func (ln *Line) Defer(tag int64) {
	if op := ln.find(tag); op != nil && op.PopOwner != nil {
		op.PopOwner.IsDeferred.Store(true)
	}
}

// Accept takes a gateway's answer to the offer for the call with a tag.
func (ln *Line) Accept(tag int64) {
	if op := ln.find(tag); op != nil && op.accept != nil {
		if ln.socket.LookForHangUp(); !ln.HasLeft() {
			ln.worker.host.Post(op.accept)
		}
	}
}
