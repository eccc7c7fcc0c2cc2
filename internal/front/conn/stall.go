package conn

import "lanternfall.example/tallow/internal/front/calls"

// noteProgress is told that the client has taken output. A stranger cannot restart the stall clock.
func (c *Conn) noteProgress() {
	if c.session.Authenticated() {
		c.restartStallClock()
	}
}

func (c *Conn) noteInput() {
	if c.session.Authenticated() {
		c.lastProgress = c.Now()
	}
}

func (c *Conn) restartStallClock() { c.lastProgress, c.lastOutput = c.Now(), c.Now() }

// isOverdue does not count input that is thrown away, or a client could hold its replies, and a stop, for good.
func (c *Conn) isOverdue() bool {
	since := c.lastProgress
	if c.stopped || c.ahead.overflow != nil {
		since = c.lastOutput
	}
	return c.Now()-since >= c.worker.server.config.StallTimeout
}

// awaitsClient reports whether the connection ties up something that only the client can free.
func (c *Conn) awaitsClient() bool {
	if c.state == lingering || !c.session.Authenticated() || c.IsCongested() {
		return true
	}
	return !c.heldBack && !c.stopped && (c.midRequest() || c.unfinishedBytes() > maxIdleBytes)
}

// watchForStall runs a timer only while it is needed, so that idle clients cost no CPU.
func (c *Conn) watchForStall() {
	if c.stallTimer != nil || !c.awaitsClient() {
		return
	}
	c.restartStallClock()
	c.stallTimer = c.worker.After(c.worker.server.host.StallCheckPeriod(), c.checkForStall)
}

func (c *Conn) checkForStall() {
	stalled := c.Now() - c.lastProgress
	overdue := c.isOverdue()
	switch {
	case c.state >= orphaned || !c.awaitsClient():
		c.stallTimer = nil
	case c.state == lingering && overdue:
		c.close()
	case overdue, stalled >= calls.BriefStall && !c.OwesTakenData() && c.IsStrained():
		c.evict("it stalled: no password given, replies unread, or a request unfinished")
	default:
		if c.heldBack {
			c.Touch() // its socket is not watched, and wantsPiece must hear of input
		}
		c.stallTimer.Reset(c.worker.server.host.StallCheckPeriod())
	}
}
