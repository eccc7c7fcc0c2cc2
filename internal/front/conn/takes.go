package conn

import (
	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A client without a request ID can't ask again for what its command has removed. So such a take is provisional
// (see package twophase), and the connection gives the verdict, since only it knows whether the reply has a receiver.
// It takes effect only with that verdict. So later writes to its partition wait for it, and it waits
// for earlier calls to other partitions, behind whose replies its reply might outstay the client.

const (
	// mostProvisional bounds a connection's takes that are under way before the next is final. Provisional ones on one key take a
	// commit each, so a deep pipeline would outlast its client's timeout, and the client would then drop every reply that it had read.
	mostProvisional = 16

	errTakeWithdrawn = "UNKNOWN the client had hung up, so the command is being withdrawn"
)

// noteRemoval is told of a command or block that is being dispatched, and that [command.Taking.IsRevocable].
func (op *Call) noteRemoval() {
	if c := op.conn; op.Is(pipeline.PlainWrite) && !c.Tagged() {
		isLate := c.pipe.HasTaken() && c.pipe.TimeBehind(c.worker.now) >= pipeline.LongestInTurn
		op.Removes, op.Provisional = true, c.removals < mostProvisional && !isLate
		op.Impatient.Store(c.pipe.IsImpatient())
		c.removals++
	}
}

// noteTaken is told of each call that has its final reply.
func (op *Call) noteTaken() {
	if op.Takes && op.Is(pipeline.PlainWrite) && op.refusal() == command.NotRefused && !op.isNull() {
		op.conn.pipe.NoteTaken()
	}
}

// notePop lets a pop of one element pass others just like it. Which of those is withdrawn makes no difference to the key.
func (op *Call) notePop(parsed *command.Command) {
	if op.Removes && !op.Is(pipeline.ReturnsData) {
		op.Alike = xxhash.Sum64(parsed.Key) ^ xxhash.Sum64String(parsed.Spec.Name)
	}
}

// giveVerdict is told of such a call as soon as it has its reply. Waiting until that is sent
// would keep its keys locked behind earlier replies, which may be waiting for another client's locks.
func (op *Call) giveVerdict() {
	c, verdict := op.conn, op.Verdict
	op.Removes, op.Verdict = false, nil
	c.removals--
	switch {
	case verdict == nil:
	case op.refusal() == command.InDoubt:
		verdict(false)
	case op.isError(), op.isNull(): // it has locked nothing
	case op.lacksReceiver():
		verdict(false)
		op.DropRest()
		op.Reply.Body, op.rendered = resp.AppendError(op.Reply.Body[:0], errTakeWithdrawn), false
	default:
		verdict(true)
	}
}

// lacksReceiver reports whether the client has given up on the call.
func (op *Call) lacksReceiver() bool {
	c := op.conn
	if !c.HasLeft() {
		c.socket.LookForHangUp() // this process may have been paused
	}
	return c.HasLeft()
}

// NewTaker returns the means by which the core reaches the gateway that has sent a provisional pop.
func (op *Call) NewTaker(acceptsEarlyReplies bool) *call.Taker {
	c, tag, taker := op.conn, op.Tag, new(call.Taker)
	if tag == pipeline.Untagged {
		return taker
	}
	taker.Ask = func(accept func()) {
		c.Post(func() {
			if pop := c.pushAhead(tag, []byte(call.Offer), nil); pop != nil {
				pop.accept = accept
			}
		})
	}
	if acceptsEarlyReplies {
		taker.SendEarly = func(reply call.EarlyReply) { c.Post(func() { c.pushAhead(tag, reply.Header(), reply.Body) }) }
	}
	return taker
}

// pushAhead sends a header in wire form and a neutral body under the tag of a call that has yet to end. It returns that call, or nil.
func (c *Conn) pushAhead(tag int64, header, body []byte) *Call {
	pop := c.find(tag)
	if pop == nil || c.HasLeft() {
		return nil
	}
	push := c.NewPart(nil)
	push.protocol, push.shared = pop.protocol, header
	push.Reply.Body = append(push.Reply.Body, body...)
	c.pipe.Interject(&push.Command, &pop.Command)
	c.touch()
	return pop
}

// Accept takes a gateway's answer to the offer for the call with a tag.
func (c *Conn) Accept(tag int64) {
	if op := c.find(tag); op != nil && op.accept != nil {
		if c.socket.LookForHangUp(); !c.HasLeft() {
			c.worker.server.service.Post(op.accept)
		}
	}
}
