package conn

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// Only a new connection shows that a client has left its debts behind (owed.go), so a stranded one is closed. Stock clients
// then connect again. But some resend a whole pipeline that is cut short, and its plain writes would count twice. So the
// connection runs no more writes, and ends between two pipelines, or once its last write is too old to be in one.

const (
	errStranded command.Error = "TRYAGAIN this command was not run, since an earlier one that failed has not been sent again; use a new connection"

	closingPoll = 10 * time.Millisecond
)

// stranded is what decides when such a connection ends.
type stranded struct {
	// since is zero unless a write has been refused for a debt.
	since time.Duration
	// wroteAt is when a plain write was last answered that may have run, and watchedAt when watches were last set or kept.
	wroteAt, watchedAt time.Duration
	timed              bool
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

// closeIfStranded reports whether the replies should wait. A client that gets them with the end of its connection sends nothing more on that.
func (c *Conn) closeIfStranded() (waits bool) {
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
		return false
	}
	return waited < 2*pipelineGap
}
