package conn

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// go-redis sends a whole pipeline again if its first reply invites a retry, and so repeats the writes that have run.
// If there may be any, that reply becomes an UNKNOWN, which every client leaves to its caller.
// It is so for all clients, since go-redis need not name itself.

const partlyRunPrefix = "UNKNOWN this command was refused, but later writes of its pipeline may have run: "

// insistOnOpening is told of each call that starts. It spares the pipeline's first command the refusals that would have to be so renamed.
// A write to the same partition would be refused with it.
func (op *Call) insistOnOpening() {
	o, first := &op.conn.order, op.conn.replies.head
	if op.Write && !op.hasID && o.opening != 0 && first != nil && first.Number == o.opening && first.Partition != op.Partition {
		o.refusals.Insist(o.opening)
	}
}

// preventResend is called for the first reply of a pipeline, as that is about to be sent.
func (op *Call) preventResend() {
	op.conn.order.opening = 0
	if !op.refusal().InvitesRetry() || !op.precedesWrite() {
		return
	}
	if op.rendered {
		op.Reply.Body = slices.Insert(op.Reply.Body, 1, []byte(partlyRunPrefix)...)
		return
	}
	op.Reply.Body = resp.AppendError(nil, partlyRunPrefix+resp.ErrorMessage(op.Reply.Body))
}

// precedesWrite reports whether a PUBLISH, or a write without a request ID, has run behind the call, or may yet.
func (op *Call) precedesWrite() bool {
	for later := op.nextReply; later != nil; later = later.nextReply {
		isPlainWrite := later.Write && !later.hasID
		mayPublish := later.publishes() && !op.Write // no message is sent behind a refused write
		if !isPlainWrite && !mayPublish || later.turnedAway {
			continue
		}
		if !later.answered || later.pulling {
			return true
		}
		if mayHaveRun(later.refusal()) {
			return true
		}
	}
	c := op.conn
	refusesUnread := max(c.order.barrier, c.spell.barrier) >= op.Number
	return !refusesUnread && (c.midRequest() || c.socket.UnreadBytes() > 0)
}

func mayHaveRun(refusal command.Refusal) bool {
	return !refusal.InvitesRetry() && refusal != command.Redirected
}
