package conn

import (
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A client without a request ID can't ask again for what its command has removed. So such a take is provisional
// (see package twophase), and the connection gives the verdict, since only it knows whether the reply has a receiver.

const (
	// mostProvisional bounds a connection's takes that are under way before the next is final. Provisional ones on one key take a
	// commit each, so a deep pipeline would outlast its client's timeout, and the client would then drop every reply that it had read.
	mostProvisional = 16

	errTakeWithdrawn = "UNKNOWN the client had hung up, so the command is being withdrawn"
)

// noteRemoval is told of a command or block that is being dispatched, and that [command.Taking.IsRevocable].
func (op *Call) noteRemoval() {
	if c := op.conn; !op.hasID && !c.order.tagged {
		op.Removes, op.Provisional = true, c.removals < mostProvisional
		op.Impatient.Store(c.trace.hasPlainUpdate)
		c.removals++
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

// lacksReceiver reports whether the client has given up on the call. One that hangs up without having waited wants its writes run.
func (op *Call) lacksReceiver() bool {
	c := op.conn
	if !c.IsDeserted() {
		c.socket.lookForHangUp() // this process may have been paused
	}
	return c.gaveUp || c.IsDeserted() && c.parked[op] != nil
}
