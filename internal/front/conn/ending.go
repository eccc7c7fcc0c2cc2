package conn

import "lanternfall.example/tallow/internal/base/buffers"

// This file ends connections.

// fail ends the connection with an error, after the replies that it still owes.
func (c *Conn) fail(message string) {
	c.newCall().Refuse(message)
	c.stopReading()
}

// stopReading runs no more requests. The client still gets the replies that it is owed.
func (c *Conn) stopReading() {
	c.stopped, c.input, c.ahead.input, c.heldBack = true, nil, buffers.Queue{}, false
	c.Touch()
}

// noteHangUp is told that the client has closed its side. The pipeline decides what still runs.
func (c *Conn) noteHangUp() {
	if c.HasLeft() {
		return
	}
	c.HangUp()
	if c.Tagged() { // Tallow's own client closes a connection only when it wants nothing more of it
		c.abandon()
	}
}

// abandon keeps every request that has not begun to take effect from doing so.
func (c *Conn) abandon() {
	c.stopReading()
	c.Abandon()
}

// endInput notes that the client will send no more. It may still read its replies.
func (c *Conn) endInput() {
	c.noteHangUp()
	c.inputEnded = true
	c.Touch()
}

// disconnect notes that the socket has failed. As in Redis, requests that have been read still run.
func (c *Conn) disconnect() {
	c.noteHangUp()
	if c.state < orphaned {
		c.closeSocket()
		c.state, c.ahead.input = orphaned, buffers.Queue{} // like what lay in the socket
	}
}

// endIfDone moves on a connection that has no call and no whole request left.
func (c *Conn) endIfDone() {
	switch {
	case c.state == orphaned:
		c.close()
	case !c.inputEnded && !c.stopped:
	case !c.sendLast():
	case c.inputEnded:
		c.close()
	case c.stopped && c.state == serving:
		c.state, c.lingersSince = lingering, c.Now()
		c.restartStallClock()
		c.socket.CloseWrite()
	}
}

// sendLast reports whether the kernel has all of the connection's output. A socket that has failed wants no more.
func (c *Conn) sendLast() bool { return c.socket.Flush() != nil || !c.IsCongested() }

// abort closes the connection against its client's will.
func (c *Conn) abort() {
	if c.state != closed {
		c.abandon()
		c.close()
	}
}

func (c *Conn) evict(reason string) {
	c.worker.stats.Evicted.Add(1)
	c.worker.server.complain("closed a client's connection", "client", c.session.ID(), "reason", reason)
	c.abort()
}

// close ends the connection now. Calls under way are released when they return.
func (c *Conn) close() {
	if c.state < orphaned {
		c.closeSocket()
	}
	c.state = closed
	c.stopReading()
	c.session.Transaction.Reset()
	c.EndAdvance(false, true)
}

func (c *Conn) closeSocket() {
	c.CloseSocket()
	c.session.Close()
	if c.pushes != nil {
		c.closePushes()
	}
	if c.stallTimer != nil {
		c.stallTimer.Stop()
	}
}
