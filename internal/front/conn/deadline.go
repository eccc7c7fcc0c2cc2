package conn

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// A stock client that waits too long hangs up, and sends its whole pipeline again. Any plain write in it, which is one without
// a request ID, would count twice. Mostly the resend is recognised (trace.go), and the pipeline can take its time. Where it might
// not be, the connection expires the calls that keep its client waiting, whoever that is. With T for Config.PlainWriteTimeout:
//
//	call                              expires when
//	the one whose reply is next       nothing has moved for T
//	the same, in an outage            it was sent T ago, and nothing has moved for T/3
//	any, once its pipeline timed out  it was sent T ago, and started T/6 ago
//
// So a long pipeline that moves is never cut short. [call.Expiry] says what becomes of an expired call.

const (
	// deadlinePoll is how often a connection looks at calls that are old enough to expire.
	deadlinePoll = 25 * time.Millisecond
	// patientAfter, in units of T, is longer than any stock client waits for a pipeline before it resends.
	patientAfter = 4
)

// An Expirer is a Handler whose calls are run by something that does not look at their Expiry.
type Expirer interface {
	// Expire is told of each call that expires, and says whether it has acted. If not, it is told again.
	Expire(op *Call, expiry call.Expiry) bool
}

// A deadline is what a plain connection knows of its client's wait.
type deadline struct {
	// behindSince is when the unread input may have arrived, or zero if the connection has caught up.
	behindSince time.Duration
	// movedAt is when a part of the next reply last came, or the client last had output left to read.
	movedAt time.Duration
	// lastExpired is the number of the latest command that has been expired.
	lastExpired uint64
	// timedOutAt is when the latest pipeline to time out first did so.
	timedOutAt time.Duration
	timed      bool
}

// sentAt returns the earliest time at which the client may have sent the command being dispatched.
func (c *Conn) sentAt() time.Duration {
	switch since := c.deadline.behindSince; {
	case since == 0:
		return c.receivedAt
	case c.worker.now-since > patientAfter*c.worker.server.config.PlainWriteTimeout:
		return c.worker.now
	default:
		return since
	}
}

// noteReturn is told of each call that returns. A command that has many parts moves with each.
func (op *Call) noteReturn() {
	if head := op.conn.replies.head; head != nil && head != op && op.command == head.command {
		op.conn.deadline.movedAt = op.conn.worker.now
	}
}

// noteCatchingUp must be called before replies leave, since what comes after them has not waited.
func (c *Conn) noteCatchingUp() {
	switch d := &c.deadline; {
	case c.heldBack && d.behindSince == 0:
		d.behindSince = c.receivedAt
	case d.behindSince != 0 && !c.midRequest() && !c.socket.hasInput():
		d.behindSince = 0
	}
}

func (c *Conn) hasDeadline() bool {
	return c.started.first != nil && c.replies.head != nil && c.mayResend()
}

// watchDeadline keeps one timer running while there is a deadline. It is not stopped, so most requests set none.
func (c *Conn) watchDeadline() {
	if !c.hasDeadline() {
		return
	}
	d, w := &c.deadline, c.worker
	if c.congested() {
		d.movedAt = w.now
	}
	if d.timed {
		return
	}
	d.timed = true
	w.after(max(c.replies.head.sentAt+w.server.config.PlainWriteTimeout-w.now, deadlinePoll), func() {
		d.timed = false
		if c.hasDeadline() && !c.congested() {
			c.expireCalls()
		}
		c.watchDeadline()
	})
}

func (c *Conn) expireCalls() {
	now, limit := c.worker.now, c.worker.server.config.PlainWriteTimeout
	head, timedOutAt := c.replies.head, c.deadline.timedOutAt
	expiry := c.expiryOfNextReply()
	if expiry != call.Unexpired {
		expiry = min(expiry, c.strongestExpiry())
	}
	if expiry == call.Unexpired && head.sentAt >= timedOutAt {
		return
	}
	for op := c.started.first; op != nil; op = op.nextStarted {
		op.Impatient.Store(c.trace.isImpatient()) // a pop that is awaited keeps its whole pipeline waiting
		overdue := now-op.sentAt >= limit && now-op.startedAt >= limit/6
		switch {
		case overdue && op.sentAt < timedOutAt:
			op.expire(call.Expired)
		case op.command <= max(head.command, head.execNumber):
			op.expire(expiry)
		}
	}
}

// strongestExpiry returns the one that leaves no resend to do harm.
func (c *Conn) strongestExpiry() call.Expiry {
	t, exchange := &c.trace, c.worker.server.config.Resends.Exchange
	switch isGateway := exchange != nil; {
	case t.mayContinue, c.mayLoseTaken():
		return call.Expired
	case !isGateway && c.onlyWritesToOnePartition():
		return call.ExpiredInDoubt
	case c.movedWithin(c.worker.now - t.beganAt): // some of it would be resent to another node
		return call.Expired
	case !isGateway: // a resend comes back here for as long as this node is the primary
		return call.ExpiredInOutage
	case t.slow == nil, t.slow.receipt.IsFresh(), c.worker.now-t.slow.firstPostedAt < c.noticePeriod()/2:
		if t.followsReads || c.mayResendOtherBytes() {
			return call.ExpiredInOutage
		}
		return call.Unexpired
	case exchange.IsConnected():
		return call.ExpiredInOutage
	}
	return call.Expired
}

// mayLoseTaken reports whether a hang-up would lose taken data. A client that resends whole pipelines also drops the replies that it has read.
func (c *Conn) mayLoseTaken() bool {
	return c.trace.hasTaken && (!c.resendsSingly() || c.oldestUnsent() <= c.trace.lastTaken)
}

// mayResendOtherBytes reports whether a client that may be an older ioredis has gone on sending while it waits, as when callers share a connection.
func (c *Conn) mayResendOtherBytes() bool {
	return c.receivedAt-c.trace.beganAt >= c.noticePeriod() && c.twin.askedInfo && c.session.Origin() == ""
}

// onlyWritesToOnePartition reports whether nothing of the pipeline can have run unless its next write is in the log.
func (c *Conn) onlyWritesToOnePartition() bool {
	for op := c.started.first; op != nil; op = op.nextStarted {
		if !op.Write || op.Partition != c.started.first.Partition {
			return false
		}
	}
	return !c.trace.hasRun
}

// expiryOfNextReply is the one place that decides how long a command may keep its connection waiting.
func (c *Conn) expiryOfNextReply() call.Expiry {
	now, limit, head := c.worker.now, c.worker.server.config.PlainWriteTimeout, c.replies.head
	switch standstill := now - max(c.headSince, c.deadline.movedAt); {
	case head.answered:
		return call.Unexpired
	case standstill >= limit:
		return call.Expired
	case standstill >= limit/3 && now-head.sentAt >= limit:
		return call.ExpiredInOutage
	}
	return call.Unexpired
}

func (op *Call) expire(expiry call.Expiry) {
	c := op.conn
	if expiry <= op.Expiry() {
		return
	}
	if op.publishes() {
		if !op.publication.expire(expiry) {
			return
		}
	} else if handler, mustBeTold := c.handler.(Expirer); mustBeTold && !handler.Expire(op, expiry) {
		return
	}
	op.SetExpiry(expiry)
	c.deadline.lastExpired = max(c.deadline.lastExpired, op.command)
}

// Expire makes the call with a tag [call.Expired], if it is under way. One that is parked times out instead.
func (c *Conn) Expire(tag int64) {
	switch op := c.started.find(tag); {
	case op == nil, tag == untagged:
	case op.Wait != nil:
		c.endWait(op.Wait)
	default:
		op.SetExpiry(call.Expired)
	}
}

// noteTimeout is told of each refusal, and reports whether all that is still unread must be refused with it.
// That gets one short round first, so that one stuck partition stops no other on a connection that callers share.
func (op *Call) noteTimeout() (endsPipeline bool) {
	c, d := op.conn, &op.conn.deadline
	switch {
	case op.command > d.lastExpired:
		return false
	case op.sentAt >= d.timedOutAt:
		d.timedOutAt = c.worker.now
		return false
	}
	return c.heldBack && op.dispatchedAt >= d.timedOutAt
}
