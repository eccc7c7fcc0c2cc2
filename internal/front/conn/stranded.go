package conn

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/proto/command"
)

// Only a new connection shows that a client has left its debts behind (owed.go), so a stranded one is closed. Stock clients
// then connect again. But some resend a whole pipeline that is cut short, and its plain writes would count twice. So the
// connection runs no more writes, and ends between two pipelines, or once its last write is too old to be in one.

const (
	errStranded command.Error = "TRYAGAIN this command was not run, since an earlier one that failed has not been sent again; use a new connection"

	closingPoll = 10 * time.Millisecond
	// longestIdleDebt is how long a connection that may be in a pool is kept for its retry.
	longestIdleDebt = time.Second
)

// stranded is what decides when such a connection ends.
type stranded struct {
	// since is zero unless a write has been refused for a debt, or would be.
	since time.Duration
	// wroteAt is when a plain write was last answered that may have run, and watchedAt when watches were last set or kept.
	wroteAt, watchedAt time.Duration
	timed, idleTimed   bool
}

func (op *Call) strand() {
	o := &op.conn.order
	o.stranded.since = cmp.Or(o.stranded.since, op.worker.now)
	op.Refuse(errStranded.Error())
}

// isClosing spares a stranded connection that has watches, for a while: its client might send their block on the next, unguarded.
func (c *Conn) isClosing() bool {
	s := &c.order.stranded
	return s.since != 0 && (!c.session.Transaction.HasWatches() || c.worker.now-s.watchedAt >= c.worker.server.config.StallTimeout)
}

// strandIfIdle spares the next caller, to whom a pool would lend the connection, a refusal for another's debt.
func (c *Conn) strandIfIdle() {
	s, d := &c.order.stranded, &c.order.debts
	if len(d.fresh)+len(d.due) == 0 || s.since != 0 || s.idleTimed || !c.session.ReplacesClosedConnections() {
		return
	}
	s.idleTimed = true
	c.worker.after(longestIdleDebt/4, func() {
		if s.idleTimed = false; c.state != serving {
			return
		}
		hasState := c.session.Transaction.HasWatches() || c.session.Transaction.Open() || c.pushes != nil
		isIdle := c.calls == 0 && !c.owesReplies() && !c.midRequest() && c.worker.now-max(c.receivedAt, c.sentLastAt) >= longestIdleDebt
		if len(d.fresh)+len(d.due) > 0 && isIdle && !hasState && c.trace.consumed < packetBytes && len(c.trace.beginnings) == 0 {
			s.since = c.worker.now
			c.touch()
		}
		c.strandIfIdle()
	})
}

// closeIfStranded reports whether the replies should wait. A client that gets them with the end of its connection sends nothing more on that.
func (c *Conn) closeIfStranded() (waits bool) {
	c.strandIfIdle()
	s, w := &c.order.stranded, c.worker
	if s.since == 0 || c.stopped || c.inputEnded || c.state >= orphaned {
		return false
	}
	if !s.timed {
		s.timed = true
		w.after(closingPoll, func() {
			if s.timed = false; c.state < orphaned {
				c.touch()
			}
		})
	}
	if !c.isClosing() || c.heldBack {
		return false
	}
	silence, waited := w.now-max(c.receivedAt, c.order.lull.heldBackAt), w.now-s.since
	mayRepeatWrite := s.wroteAt != 0 && w.now-s.wroteAt < patientAfter*w.server.config.PlainWriteTimeout && !c.session.ResendsOnlyUnanswered()
	isTime := silence >= pipelineGap || !mayRepeatWrite && (silence >= lullTime || waited >= pipelineGap)
	if isTime && c.started.first == nil && c.blocker == nil && !c.session.Transaction.Open() && !c.midRequest() && !c.socket.hasInput() {
		c.stopReading()
		c.postBeginnings(c.beginningsOfNext(), resends.Left, 0) // its client may only have stalled
		c.trace.beginnings = nil
		return false
	}
	return waited < 2*pipelineGap
}
