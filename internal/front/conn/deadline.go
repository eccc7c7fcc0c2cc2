package conn

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A stock client that waits too long hangs up, and sends its whole pipeline again. Any plain write in it, which is one without
// a request ID, would count twice. So while a pipeline may have one, the connection expires the calls that keep its
// client waiting, whoever that is. With T for Config.PlainWriteTimeout:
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
	// hasPlainWrite says that there has been one since the client was last owed nothing, and hasPlainUpdate one that does more than take data.
	hasPlainWrite, hasPlainUpdate bool
	// hasTaken says that a reply since then is the only copy of some data.
	hasTaken bool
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
	case d.behindSince != 0 && !c.midRequest() && c.socket.UnreadBytes() == 0:
		d.behindSince = 0
	}
}

// noteWrite is told whether the command or block being dispatched is a plain write, and whether it does no more than take data.
func (c *Conn) noteWrite(isPlain, onlyTakes bool) {
	d := &c.deadline
	d.hasPlainWrite, d.hasPlainUpdate = d.hasPlainWrite || isPlain, d.hasPlainUpdate || isPlain && !onlyTakes
}

// noteOutcome is told of each call that has its final reply.
func (op *Call) noteOutcome() {
	if op.Takes && op.Write && !op.hasID && op.refusal() == command.NotRefused && !op.isNull() {
		op.conn.deadline.hasTaken = true
	}
}

// beginPipeline is called when input comes from a client that is owed no reply.
func (c *Conn) beginPipeline() {
	if d := &c.deadline; d.behindSince == 0 && !c.session.Transaction.Open() {
		d.hasPlainWrite, d.hasPlainUpdate, d.hasTaken = false, false, false
	}
}

// hasDeadline counts unread input as a plain write, since it may have one. Tallow's own client keeps time by itself.
func (c *Conn) hasDeadline() bool {
	mayRepeatWrite := c.deadline.hasPlainWrite || c.heldBack
	isPatient := c.order.tagged || len(c.parked) > 0
	return mayRepeatWrite && !isPatient && c.started.first != nil && c.replies.head != nil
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
	if expiry == call.Unexpired && head.sentAt >= timedOutAt {
		return
	}
	for op := c.started.first; op != nil; op = op.nextStarted {
		op.Impatient.Store(c.deadline.isImpatient()) // a pop that is awaited keeps its whole pipeline waiting
		overdue := now-op.sentAt >= limit && now-op.startedAt >= limit/6
		switch {
		case overdue && op.sentAt < timedOutAt:
			op.expire(call.Expired)
		case op.command <= max(head.command, head.execNumber):
			op.expire(expiry)
		}
	}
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
