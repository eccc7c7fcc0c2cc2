package conn

import (
	"sync"
	"sync/atomic"
	"time"
)

// This file stops a server in good order. A write whose reply is cut off loses what it has removed, and a stock client sends it again.

const (
	// drainPoll is how often a stopping server looks whether its clients are done.
	drainPoll = 10 * time.Millisecond
	// pipelineGap is the silence that ends a pipeline. A client may write one in parts, between which it waits for a processor.
	pipelineGap = 250 * time.Millisecond
	// leastGrace leaves the time to see such a gap.
	leastGrace = time.Second
	// closingGrace is the silence after which a client is taken to have read its last replies. If it wrote to a closed socket first, it might drop them.
	closingGrace = 2 * time.Second
	// longestDrain outlasts the five minutes for which a pop is awaited, and a stall of its reader.
	longestDrain = 400 * time.Second
)

// Drain takes no more clients, and gives those that it has ShutdownGrace to finish their pipelines. It then starts no
// more of their commands, and returns once those that have written have been sent their replies, or have stalled.
// The service must go on meanwhile.
func (s *Server) Drain() {
	s.host.Draining.Store(true)
	s.transport.TakeNoMore()
	for began := time.Now(); s.transport.Connections() > 0; time.Sleep(drainPoll) {
		waited := time.Since(began)
		if !s.windDown(waited) {
			return
		}
		if waited >= longestDrain {
			s.config.Logger.Warn("stopping although clients have yet to get the replies of their writes", "waited", longestDrain)
			return
		}
	}
}

// windDown has each connection wind down, and reports whether any must be waited for.
func (s *Server) windDown(waited time.Duration) bool {
	var visits sync.WaitGroup
	var owed atomic.Bool
	for _, c := range s.conns() {
		visits.Add(1)
		c.Post(func() {
			defer visits.Done()
			if c.windDown(waited) {
				owed.Store(true)
			}
		})
	}
	visits.Wait()
	return owed.Load()
}

// windDown ends the connection between two pipelines, or wherever it is if that is late. It reports whether to wait for it,
// which is then only while a writer may lack replies.
func (c *Conn) windDown(waited time.Duration) (owes bool) {
	if c.state >= orphaned {
		return false
	}
	if c.Tagged() {
		return c.owesPieces()
	}
	c.ReviewParked()
	// What the kernel has yet to send is lost if the client sends more to a closed socket.
	unsent := c.Calls() > 0 || !c.sendLast() || c.socket.UnsentBytes() > 0
	late := waited >= c.grace()
	silent := c.Now()-c.ReceivedAt() >= pipelineGap && !c.midRequest() && c.socket.UnreadBytes() == 0
	switch between := silent && !c.inTransaction() && c.pipe.Blocker() == nil; { // the blocker may be a WATCH
	case between && !unsent && !c.HasWritten() && c.state == serving:
		c.close()
	case between || late:
		c.stopReading()
	}
	if unsent {
		c.lingersSince = c.Now()
	}
	return (unsent || c.mayBeReading()) && c.HasWritten() || !late && !c.stopped
}

// grace is how long after the signal the connection may start commands. A writer that waits for the server is not to blame
// for that. Nor is a client within a transaction, whose time begins anew with each reply.
func (c *Conn) grace() time.Duration {
	config := &c.worker.server.config
	grace := max(config.ShutdownGrace, leastGrace)
	writerWaits := c.HasWritten() && (c.heldBack || c.pipe.Blocker() != nil || c.socket.UnreadBytes() > 0)
	awaitsWatch := c.pipe.Blocker() != nil && c.pipe.Blocker().Number == c.latestWatch && c.latestWatch != 0
	transactionMoves := c.inTransaction() && (c.Calls() > 0 || c.Now()-c.lastOutput < grace)
	if !c.stopped && (writerWaits || awaitsWatch || transactionMoves) {
		return max(grace, config.StallTimeout)
	}
	return grace
}

// inTransaction reports whether the client is between WATCH or MULTI and EXEC. Some send the rest on a new connection, unguarded.
func (c *Conn) inTransaction() bool { return !c.session.Transaction.Empty() }

// owesPieces reports whether Tallow's own client has yet to fetch a long reply, or has just had its end. Another replica can give it any other.
// If that broke off, a gateway would have to cut a pipeline short, with the replies of its writes.
func (c *Conn) owesPieces() bool {
	if c.HasLongReplies() {
		c.lingersSince = c.Now()
	}
	return c.lingersSince > 0 && c.Now()-c.lingersSince < closingGrace
}

// mayBeReading reports whether a stopped connection's client may have replies left to read. One that still writes has not come to their end.
func (c *Conn) mayBeReading() bool {
	if c.state != lingering {
		return c.stopped && c.state == serving
	}
	now := c.Now()
	return now-max(c.lingersSince, c.lastProgress) < closingGrace && now-c.lingersSince < c.worker.server.config.StallTimeout
}

// awaitsGap reports whether a stopping server keeps the connection's replies until its client is silent.
// One that got them would begin its next pipeline at once. A full pipeline needs them in order to go on.
func (c *Conn) awaitsGap() bool {
	return c.worker.server.host.Draining.Load() && !c.Tagged() && !c.stopped && !c.heldBack && !c.inputEnded && !c.inTransaction()
}
