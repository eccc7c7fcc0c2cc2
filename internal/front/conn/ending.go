package conn

import (
	"context"
)

// This file ends connections.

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

// noteHangUp is told that the client has closed its side. The pipeline decides what still runs.
func (c *Conn) noteHangUp() {
	if c.HasLeft() {
		return
	}
	c.pipe.HangUp(c.worker.now)
	c.untilHangUp.cancel()
	if c.Tagged() { // Tallow's own client closes a connection only when it wants nothing more of it
		c.abandon()
	}
	c.place.pace = watched
	c.touch()
}

// HasLeft reports whether the client has hung up, or its connection has ended.
func (c *Conn) HasLeft() bool { return c.pipe.HasLeft() }

// A lazyContext is made when it is first needed. The zero value has not ended.
type lazyContext struct {
	ctx   context.Context
	stop  context.CancelFunc
	ended bool
}

func (l *lazyContext) get() context.Context {
	if l.ctx == nil {
		if l.ctx, l.stop = context.WithCancel(context.Background()); l.ended {
			l.stop()
		}
	}
	return l.ctx
}

func (l *lazyContext) cancel() {
	if l.ended = true; l.stop != nil {
		l.stop()
	}
}

// Waiting returns a context that ends when the command being dispatched must not take effect any more, if it has not
// begun to. The command must still return. A [Forwarder] is told instead of one that has been admitted to a partition.
func (c *Conn) Waiting() context.Context { return c.waiting.get() }

// UntilHangUp returns a context for a command that waits without end. It ends when the client leaves.
func (c *Conn) UntilHangUp() context.Context { return c.untilHangUp.get() }

// abandon keeps every request that has not begun to take effect from doing so.
func (c *Conn) abandon() {
	c.stopReading()
	c.pipe.DropAll()
	c.waiting.cancel()
	c.untilHangUp.cancel()
}

// endInput notes that the client will send no more. It may still read its replies.
func (c *Conn) endInput() {
	c.noteHangUp()
	c.inputEnded = true
	c.touch()
}

// disconnect notes that the socket has failed. As in Redis, requests that have been read still run.
func (c *Conn) disconnect() {
	c.noteHangUp()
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
	for queued := range c.pipe.Disconnect() {
		if op := callOf(&queued.Request); op.sendable() {
			op.Release()
		}
	}
	if c.stallTimer != nil {
		c.stallTimer.Stop()
	}
	c.touch()
}
