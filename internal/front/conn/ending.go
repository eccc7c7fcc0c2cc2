package conn

import (
	"context"
	"time"
)

// This file ends connections.

// shortestWait tells two kinds of client apart. One that hangs up after waiting this long for a
// reply has given up, and may send its writes again. One that hangs up sooner never meant to wait.
const shortestWait = 100 * time.Millisecond

// fail ends the connection with an error, after the replies that it still owes.
func (c *Conn) fail(message string) {
	c.newCall().Refuse(message)
	c.stopReading()
}

// stopReading runs no more requests. The client still gets the replies that it is owed.
func (c *Conn) stopReading() {
	c.stopped, c.input, c.ahead.input, c.heldBack = true, nil, backlog{}, false
	c.touch()
}

// A hangUp is what a transport knows of when a client ended its connection. Zero means just now, and no more.
type hangUp struct {
	ago time.Duration
	// intoTurn is how long after the worker's time that was measured. A process can be kept from running in between.
	intoTurn time.Duration
	silence  time.Duration // between the client's last bytes and the end
}

func (c *Conn) hungUpAt(end hangUp) time.Duration { return c.worker.now + end.intoTurn - end.ago }

// noteHangUp drops the connection's waiting requests if its client has given up on them.
func (c *Conn) noteHangUp(end hangUp) {
	if c.hungUp || c.state == closed {
		return
	}
	c.hungUp = true
	c.touch()
	// Tallow's own client closes a connection only when it wants nothing more of it.
	// A late worker can't tell how long the client has waited in its socket.
	if c.order.tagged || c.worker.strain.isLate() || c.waitBefore(end) >= shortestWait {
		c.abandon()
	}
	c.place.pace = watched
}

// waitBefore returns how long the client had waited for its next reply when it hung up.
func (c *Conn) waitBefore(end hangUp) time.Duration {
	switch head := c.replies.head; {
	case head != nil && (!head.answered || c.place.pace == resting):
		return c.hungUpAt(end) - c.headSince
	case c.waitsInDoubt():
		return c.hungUpAt(end) - c.doubtWait.began
	case head == nil && c.blocker != nil: // the next command waits to be started, as for its script
		return c.hungUpAt(end) - c.blocker.dispatchedAt
	case head == nil && !c.heldBack:
		return end.silence // any request that it waited for is still unread
	}
	return 0
}

// Waiting returns a context that ends when the client gives up on its calls. Those that
// have not begun to take effect then should not, but all must still return.
func (c *Conn) Waiting() context.Context {
	if c.waiting == nil {
		c.waiting, c.stopWaiting = context.WithCancel(context.Background())
	}
	return c.waiting
}

// abandon keeps every request that has not begun to take effect from doing so.
func (c *Conn) abandon() {
	c.gaveUp = true
	c.stopReading()
	for op := c.started.first; op != nil; op = op.nextStarted {
		op.Abandoned.Store(true)
	}
	if c.waiting != nil {
		c.stopWaiting()
	}
}

// endInput notes that the client will send no more. It may still read its replies.
func (c *Conn) endInput() {
	c.noteHangUp(hangUp{})
	c.inputEnded = true
	c.touch()
}

// disconnect notes that the socket has failed. As in Redis, requests that have been read still run.
func (c *Conn) disconnect() {
	c.noteHangUp(hangUp{})
	if c.state < orphaned {
		c.closeSocket()
		c.state, c.ahead.input = orphaned, backlog{} // like what lay in the socket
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
		c.state, c.lingersSince = lingering, c.worker.now
		c.restartStallClock()
		c.socket.CloseWrite()
	}
}

// sendLast reports whether the kernel has all of the connection's output. A socket that has failed wants no more.
func (c *Conn) sendLast() bool { return c.socket.Flush() != nil || !c.congested() }

// abort closes the connection against its client's will.
func (c *Conn) abort() {
	if c.state != closed {
		c.abandon()
		c.close()
	}
}

func (c *Conn) evict(reason string) {
	c.worker.counters.Evicted.Add(1)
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
	c.settleAccount()
}

func (c *Conn) closeSocket() {
	c.socket.Close()
	c.session.Close()
	if c.pushes != nil {
		c.closePushes()
	}
	c.backlog = backlog{}
	c.dropLongReplies()
	for op := c.replies.pop(); op != nil; op = c.replies.pop() {
		if op.sendable() {
			op.Release()
		}
	}
	if c.stallTimer != nil {
		c.stallTimer.Stop()
	}
	c.touch()
}
