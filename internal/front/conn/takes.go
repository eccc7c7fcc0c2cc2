package conn

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A client without a request ID can't ask again for what its command has removed. So such a take is provisional
// (see package twophase), and the connection gives the verdict, since only it knows whether the reply has a receiver.
// It takes effect only with that verdict. So later writes to its partition wait for it at their gate, and it waits
// at its own for earlier calls to other partitions, behind whose replies its reply might outstay the client.

const (
	// mostProvisional bounds a connection's takes that are under way before the next is final. Provisional ones on one key take a
	// commit each, so a deep pipeline would outlast its client's timeout, and the client would then drop every reply that it had read.
	mostProvisional = 16
	// longestInTurn bounds, for the same reason, how long a pipeline that moves goes on with one take at a time.
	longestInTurn = 500 * time.Millisecond

	errTakeWithdrawn = "UNKNOWN the client had hung up, so the command is being withdrawn"
)

// noteRemoval is told of a command or block that is being dispatched, and that [command.Taking.IsRevocable].
func (op *Call) noteRemoval() {
	if c := op.conn; !op.hasID && !c.order.tagged {
		isLate := c.deadline.hasTaken && c.deadline.behindSince != 0 && c.worker.now-c.deadline.behindSince >= longestInTurn
		op.Removes, op.Provisional = true, c.removals < mostProvisional && !isLate
		op.Impatient.Store(c.deadline.isImpatient())
		c.removals++
	}
}

// isImpatient reports whether a client that gave up on the pipeline would repeat a write, or drop something that it has taken.
func (d *deadline) isImpatient() bool { return d.hasPlainUpdate || d.hasTaken }

// notePop lets a pop of one element pass others just like it. Which of those is withdrawn makes no difference to the key.
func (op *Call) notePop(parsed *command.Command) {
	if op.Removes && !op.returnsData {
		op.pop = xxhash.Sum64(parsed.Key) ^ xxhash.Sum64String(parsed.Spec.Name)
	}
}

// holdsWrites reports whether later writes to its partition wait for the call's reply.
func (op *Call) holdsWrites() bool { return op.returnsData || op.Provisional }

// lineUpTake is told of each call that comes to its gate.
func (op *Call) lineUpTake() {
	if o := &op.conn.order; op.Provisional && op.followsOtherPartition() {
		op.awaitsTurn, o.takesInLine = true, append(o.takesInLine, op)
	}
}

func (op *Call) followsOtherPartition() bool {
	for earlier := op.nextStarted; earlier != nil; earlier = earlier.nextStarted {
		if earlier.Partition != op.Partition {
			return true
		}
	}
	return false
}

// releaseTakes lets go the takes whose turn has come, now that op has ended.
func (op *Call) releaseTakes() {
	o := &op.conn.order
	for hasMoved := false; len(o.takesInLine) > 0; hasMoved = true {
		next := o.takesInLine[0]
		isLate := hasMoved && op.worker.now-next.dispatchedAt >= longestInTurn
		if !isLate && next.followsOtherPartition() {
			return
		}
		next.leaveLine()
		op.openGate(next.Partition, o.barrier)
	}
}

func (op *Call) leaveLine() {
	o := &op.conn.order
	op.awaitsTurn, o.takesInLine = false, slices.DeleteFunc(o.takesInLine, func(other *Call) bool { return other == op })
}

// giveVerdict is told of such a call as soon as it has its reply. Waiting until that is sent
// would keep its keys locked behind earlier replies, which may be waiting for another client's locks.
func (op *Call) giveVerdict() {
	c, verdict := op.conn, op.Verdict
	op.Removes, op.Verdict = false, nil
	c.removals--
	op.leaveLine()
	switch {
	case verdict == nil:
	case op.refusal() == command.InDoubt:
		verdict(false)
	case op.isError(), op.isNull(): // it has locked nothing
	case op.lacksReceiver():
		if !c.gaveUp {
			c.abandon() // no write may run behind it
		}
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
		c.socket.LookForHangUp() // this process may have been paused
	}
	return c.gaveUp || c.IsDeserted() && c.parked[op].mayWait()
}

// NewTaker returns the means by which the core reaches the gateway that has sent a provisional pop.
func (op *Call) NewTaker(acceptsEarlyReplies bool) *call.Taker {
	c, tag, taker := op.conn, op.tag, new(call.Taker)
	if tag == untagged {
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
	pop := c.started.find(tag)
	if pop == nil || c.IsDeserted() {
		return nil
	}
	push := c.NewPart(nil)
	push.Number, push.tag, push.protocol, push.shared, push.answered = pop.Number, tag, pop.protocol, header, true
	push.Reply.Body = append(push.Reply.Body, body...)
	c.replies.push(push)
	c.touch()
	return pop
}

// Accept takes a gateway's answer to the offer for the call with a tag.
func (c *Conn) Accept(tag int64) {
	if op := c.started.find(tag); op != nil && op.accept != nil {
		if c.socket.LookForHangUp(); !c.IsDeserted() {
			c.worker.server.service.Post(op.accept)
		}
	}
}
