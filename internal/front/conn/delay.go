package conn

import (
	"cmp"
	"time"
)

// A command stays unread while it must wait for earlier calls, or while the pipeline is full. If it then had its whole
// time, two faults could hold a pipeline for longer than a stock client waits, and that would send its writes again.
// So a call is told how long its connection has stood still before it. That shortens its time only in an outage.

// leastDelay is the shortest wait that counts. A deep pipeline that moves has many shorter ones.
const leastDelay = 250 * time.Millisecond

// A clock measures a connection's waits. It stops while a stream is being sent, which goes at its client's pace.
type clock struct{ stoppedAt, stoppedFor time.Duration }

func (c *Conn) readClock() time.Duration {
	return cmp.Or(c.clock.stoppedAt, c.worker.now) - c.clock.stoppedFor
}

func (c *Conn) stopClock() { c.clock.stoppedAt = cmp.Or(c.clock.stoppedAt, c.worker.now) }

func (c *Conn) resumeClock() { c.clock = clock{stoppedFor: c.worker.now - c.readClock()} }

// A delay sums the waits of a plain connection's unread commands, until it has caught up with its client.
type delay struct {
	began, total time.Duration
	// countedTo is the clock as of when a call last started, or a wait was last counted.
	countedTo time.Duration
	// waiting says that a wait has been counted since a call last started, so that any more of it counts too.
	waiting bool
}

// noteDelay is told of each call that returns.
func (c *Conn) noteDelay() {
	if !c.heldBack && c.blocker == nil || c.order.tagged {
		return
	}
	d, now := &c.delay, c.readClock()
	wait := min(now-d.countedTo, c.worker.now-c.receivedAt)
	if wait < leastDelay && !d.waiting {
		return
	}
	if d.total == 0 {
		d.began = c.worker.now - wait
	}
	d.total, d.countedTo, d.waiting = d.total+wait, now, true
}

// Delayed returns the [call.Request.Delayed] of a call that starts now.
func (c *Conn) Delayed() time.Duration {
	d, config := &c.delay, &c.worker.server.config
	if d.total > 0 && c.worker.now-d.began > config.RequestTimeout+config.ClientMargin {
		d.total = 0 // a client that is still there is patient, or shares its connection
	}
	return min(d.total, c.mostSpent())
}

// mostSpent leaves a call that has waited the time to commit.
func (c *Conn) mostSpent() time.Duration { return c.worker.server.config.RequestTimeout / 8 * 7 }

// noteStart is told of each call that starts.
func (op *Call) noteStart() {
	c := op.conn
	op.Delayed, op.clockAtStart = c.Delayed(), c.readClock()
	c.delay.countedTo, c.delay.waiting = op.clockAtStart, false
}

// endDelay must be called before replies leave, since what comes after them has not waited.
func (c *Conn) endDelay() {
	if c.delay.total > 0 && c.blocker == nil && !c.midRequest() && !c.socket.hasInput() {
		c.delay = delay{countedTo: c.delay.countedTo}
	}
}

// endsPipeline reports whether the commands that are still unread should be refused with a call whose time is up.
// On a connection that callers may share, they get one more round first, so that one stuck partition stops no other.
// A round can take over a second, for which go-redis does not wait.
func (op *Call) endsPipeline() bool {
	c := op.conn
	return c.heldBack && c.Delayed() >= c.mostSpent() && (c.IsGoRedis() || op.Spent+op.Delayed >= c.mostSpent())
}
