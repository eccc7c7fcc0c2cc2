package calls

import (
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
}

// NotePop is told of a command or block that is being dispatched, and that [command.Taking.IsRevocable]. parsed is nil for a block.
func (op *Call) NotePop(parsed *command.Command) {
	ln, pops := op.line, &op.line.pops
	if !op.Is(pipeline.PlainWrite) || ln.Tagged() {
		return
	}
	if parsed != nil && !op.Is(pipeline.ReturnsData) { // it pops one element, which no limit refuses
		op.Alike = xxhash.Sum64(parsed.Key) ^ xxhash.Sum64String(parsed.Spec.Name)
	}
	if op.Alike == 0 || op.Alike != pops.alike || op.Number != pops.last+1 {
		pops.repeats = 0
	}
	op.Removes, op.Provisional = true, pops.count < mostProvisional || pops.repeats >= pops.count
	op.Impatient.Store(ln.pipe.IsImpatient())
	*pops = openPops{pops.count + 1, pops.repeats + 1, op.Number, op.Alike}
}

// noteTaken is told of each call that has its final reply.
func (op *Call) noteTaken() {
	if op.Takes && op.Is(pipeline.PlainWrite) && op.refusal() == command.NotRefused && !op.isNull() {
		op.line.pipe.NoteTaken()
	}
}

// giveVerdict is told of such a call as soon as it has its reply. Waiting until that is sent
// would keep its keys locked behind earlier replies, which may be waiting for another client's locks.
func (op *Call) giveVerdict() {
	ln, verdict := op.line, op.Verdict
	op.Removes, op.Verdict = false, nil
	ln.pops.count--
	switch {
	case verdict == nil:
	case op.refusal() == command.InDoubt:
		verdict(false)
	case op.isError(), op.isNull(): // it has locked nothing
	case op.lacksReceiver():
		verdict(false)
		op.DropRest()
		op.Reply.Body, op.rendered = resp.AppendError(op.Reply.Body[:0], errPopWithdrawn), false
	default:
		verdict(true)
	}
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
func (op *Call) NewPopOwner(acceptsEarlyReplies bool) *call.PopOwner {
	ln, tag, taker := op.line, op.Tag, new(call.PopOwner)
	if tag == pipeline.Untagged {
		return taker
	}
	taker.Ask = func(accept func()) {
		ln.Post(func() {
			if pop := ln.pushAhead(tag, []byte(call.Offer), nil); pop != nil {
				pop.accept = accept
			}
		})
	}
	if acceptsEarlyReplies {
		taker.SendEarly = func(reply call.EarlyReply) { ln.Post(func() { ln.pushAhead(tag, reply.Header(), reply.Body) }) }
	}
	return taker
}

// pushAhead sends a header in wire form and a neutral body under the tag of a call that has yet to end. It returns that call, or nil.
func (ln *Line) pushAhead(tag int64, header, body []byte) *Call {
	pop := ln.find(tag)
	if pop == nil || ln.HasLeft() {
		return nil
	}
	push := ln.NewPart(nil)
	push.protocol, push.shared = pop.protocol, header
	push.Reply.Body = append(push.Reply.Body, body...)
	ln.pipe.Interject(&push.Command, &pop.Command)
	ln.Touch()
	return pop
}

// Accept takes a gateway's answer to the offer for the call with a tag.
func (ln *Line) Accept(tag int64) {
	if op := ln.find(tag); op != nil && op.accept != nil {
		if ln.socket.LookForHangUp(); !ln.HasLeft() {
			ln.worker.host.Post(op.accept)
		}
	}
}
