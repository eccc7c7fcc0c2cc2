package conn

import "time"

// A command stays unread while it must wait for earlier calls, or while the pipeline is full. If it then had its whole
// time, two faults could hold a pipeline for longer than a stock client waits, and that would send its writes again.
// So a call is told how long its connection has stood still before it. That shortens its time only in an outage.

const (
	// leastDelay is the shortest wait that counts. A deep pipeline that moves has many shorter ones.
	leastDelay = 250 * time.Millisecond
	// clientMargin is how much longer than Config.RequestTimeout a stock client waits. One that
	// is still there after that is patient, or shares its connection, and the count begins anew.
	clientMargin = time.Second
)

// A delay sums the waits of a plain connection's unread commands, until it has caught up with its client.
type delay struct {
	began, total time.Duration
	// countedTo is when a call last started, or a wait was last counted.
	countedTo time.Duration
	// waiting says that a wait has been counted since a call last started, so that any more of it counts too.
	waiting bool
}

// noteDelay is told of each call that returns.
func (c *Conn) noteDelay() {
	d, now := &c.delay, c.worker.now
	if !c.heldBack && c.blocker == nil || c.order.tagged {
		return
	}
	from := max(d.countedTo, c.order.fragile.streamedAt)
	if now-from < leastDelay && !d.waiting {
		return
	}
	if d.total == 0 {
		d.began = from
	}
	d.total, d.countedTo, d.waiting = d.total+now-from, now, true
}

// Delayed returns the [call.Request.Delayed] of a call that starts now.
func (c *Conn) Delayed() time.Duration {
	d := &c.delay
	if d.total > 0 && c.worker.now-d.began > c.worker.server.config.RequestTimeout+clientMargin {
		d.total = 0
	}
	return min(d.total, c.mostSpent())
}

// mostSpent leaves a call that has waited the time to commit.
func (c *Conn) mostSpent() time.Duration { return c.worker.server.config.RequestTimeout / 8 * 7 }

// noteStart is told of each call that starts.
func (op *Call) noteStart() {
	c := op.conn
	op.Delayed = c.Delayed()
	c.delay.countedTo, c.delay.waiting = c.worker.now, false
}

// endDelay must be called before replies leave, since what comes after them has not waited.
func (c *Conn) endDelay() {
	if c.delay.total > 0 && c.blocker == nil && !c.midRequest() && !c.socket.hasInput() {
		c.delay = delay{countedTo: c.delay.countedTo}
	}
}

// usedLastTime reports whether the call had only the least time, and more commands have waited as long.
func (op *Call) usedLastTime() bool {
	c := op.conn
	return c.heldBack && c.Delayed() > 0 && op.Spent+op.Delayed >= c.mostSpent()
}
