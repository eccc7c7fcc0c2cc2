package conn

import "time"

// A plain client can't say which replies it has read, so a command that arrives after a refusal has left might be
// a retry. One that arrives before can't be. So a refusal stays here until the client pauses in its sending.
// Callers that wait for their replies all pause in the end. A client that goes on regardless is served again
// once it shows that it is not writing one long pipeline: it takes its replies, and the server keeps up with it.

const (
	// lullTime is such a pause. It outlasts the 40 ms for which TCP may keep a client's second small write.
	lullTime = 50 * time.Millisecond
	// longestLullWait is for a connection that many callers share, which never pauses.
	longestLullWait = 250 * time.Millisecond
	// deepLullWait replaces it for one that has filled its pipeline. That gets its replies for as long again before it
	// is served. If it has stayed ahead of the server for a third such time, the wait for a pause starts over.
	deepLullWait = time.Second
)

// A lull is a plain connection's wait for that pause. The zero value waits for nothing.
type lull struct {
	// The client can't know of the refusals from the command numbered first, until the one numbered last has left.
	first, last uint64
	// lastByte is where that one ends in the connection's output, once it has been rendered.
	lastByte uint64
	// pause is zero after mere redirects, which wait only for input that has arrived. Every move causes them.
	pause time.Duration
	// heldBackAt is when the connection last kept its client from sending, which is no pause of the client's.
	heldBackAt time.Duration
	// readyAt is when the refusals could first have left, and causedAt when the latest came about.
	readyAt, causedAt time.Duration
	deep, timed       bool
	// forgottenBytes counts the requests that have been freed ahead of their replies.
	forgottenBytes int
	// keepsLast has the latest reply wait for the pause, or a client that has finished could retry before that is seen.
	keepsLast bool
	// undelivered says that the pause has come, and that the kernel still has a refusal to send.
	undelivered bool
	// drain refuses the input that finds no memory while replies are withheld.
	drain *overflow
}

func (c *Conn) beginLull(number uint64, pause time.Duration) {
	l := &c.order.lull
	if l.first == 0 {
		l.first, l.last = number, number
	}
	l.first, l.pause = min(l.first, number), max(l.pause, pause)
	if pause > 0 { // a redirect may only repeat an earlier one
		l.last, l.causedAt = max(l.last, number), c.worker.now
	}
}

// awaitLull reports whether the connection's replies should wait, and else whether the lull may end once they have left.
func (c *Conn) awaitLull() (waits, came bool) {
	l, now := &c.order.lull, c.worker.now
	l.keepsLast = false
	if l.first == 0 || c.state >= orphaned || c.stopped || c.inputEnded {
		return false, false
	}
	blocksClient := c.heldBack && !c.listensForLull()
	if blocksClient {
		l.heldBackAt = now
	}
	config := &c.worker.server.config
	l.deep = l.deep || c.heldBack || c.calls >= config.MaxPipeline || l.forgottenBytes >= config.MaxPipelineBytes
	switch head := c.replies.head; {
	case head != nil && head.Number <= l.last && !head.answered:
		l.readyAt = 0
		return false, false
	case l.readyAt == 0 || now-l.readyAt >= 3*deepLullWait && !c.keepsUp():
		l.readyAt = now
	}
	deadline := l.readyAt + longestLullWait
	if l.deep {
		deadline = l.readyAt + deepLullWait
	}
	caughtUp, left := !blocksClient && c.socket.UnreadBytes() == 0, max(c.receivedAt, l.heldBackAt)+l.pause-now
	stuck := c.isFull() && c.started.first == nil // calls that return make room
	hasPaused := left <= 0 && caughtUp
	mayWithhold := l.pause > 0 && !hasPaused && now < deadline && c.place.pace != resting
	c.drainInLull(mayWithhold && (blocksClient || l.drain != nil))
	mayNeedToSend := blocksClient && l.drain == nil && (stuck || c.order.streams > 0)
	switch {
	case hasPaused, c.place.pace == resting, now >= deadline && !l.deep:
		return false, caughtUp
	case now >= deadline+deepLullWait && c.keepsUp():
		return false, true
	case c.heldBack && now >= deadline, mayNeedToSend:
		return false, false
	case now >= deadline:
		l.keepsLast, c.spell.run = true, nil
	default:
		left = min(left, deadline-now)
	}
	if !l.timed {
		l.timed = true
		c.worker.after(max(left, time.Millisecond), func() {
			if l.timed = false; c.state < orphaned {
				c.touch()
			}
		})
	}
	return !l.keepsLast, false
}

// drainInLull starts or ends the refusal of all input, which costs only a count. Callers that wait for their replies thus come
// to a pause however much they have outstanding. These refusals follow the lull's first, which from now on covers all partitions.
func (c *Conn) drainInLull(drains bool) {
	switch l := &c.order.lull; {
	case !drains && l.drain != nil:
		l.drain.Close()
		l.drain = nil
	case drains && c.ahead.overflow == nil:
		l.drain = &overflow{conn: c, follows: true}
		c.ahead.overflow, c.order.barrier = l.drain, max(c.order.barrier, l.first)
	}
}

// listensForLull reports whether a connection that is held back should read ahead, so that its client's pause can be seen.
func (c *Conn) listensForLull() bool { return c.order.lull.pause > 0 && c.hasMemoryAhead() }

// forgetRequestInLull frees the request of a call whose whole reply may be withheld.
// Large requests would otherwise fill the pipeline before the client's callers had all come to wait.
func (op *Call) forgetRequestInLull() {
	l := &op.conn.order.lull
	if l.first == 0 || op.hasMore() {
		return
	}
	l.forgottenBytes += op.requestBytes
	op.holdRequest(-op.requestBytes)
	op.Payload = nil
}

// keepsUp reports whether the server has taken all that the client has sent, and the client all that the server has.
func (c *Conn) keepsUp() bool {
	return !c.midRequest() && c.socket.UnreadBytes() == 0 && !c.congested() && c.socket.UnsentBytes() == 0
}

// noteRendered is told of each reply that has been added to the output.
func (c *Conn) noteRendered(op *Call) {
	if l := &c.order.lull; op.Number <= l.last {
		l.lastByte = c.written + uint64(c.backlog.bytes+len(c.worker.output))
	}
}

// endLull is called once replies have been sent during a pause, and again at the next arrival if they were undelivered.
func (c *Conn) endLull() {
	l := &c.order.lull
	if head := c.replies.head; head != nil && head.Number <= l.last {
		return
	}
	l.undelivered = c.written < l.lastByte+uint64(c.socket.UnsentBytes())
	if l.undelivered {
		return
	}
	*l = lull{timed: l.timed}
	if c.heldBack {
		c.order.stale = staleInput{bytes: len(c.input) + c.ahead.input.bytes, nextSince: c.oldestUnsent()}
	}
}

// endUndeliveredLull is called as input arrives.
func (c *Conn) endUndeliveredLull() {
	if l := &c.order.lull; l.undelivered {
		c.endLull()
		l.undelivered = false
	}
}

// staleInput is what had arrived, but was still unread, when a lull ended. It is behind that lull's refusals, and what follows it is not,
// unless it ends within a request: that client had only stalled in the middle of its pipeline.
type staleInput struct {
	bytes     int
	nextSince uint64
}

// noteConsumed is told of the input that the connection is done with.
func (o *order) noteConsumed(bytes int) {
	if o.stale.bytes <= 0 {
		return
	}
	if o.stale.bytes -= bytes; o.stale.bytes == 0 {
		o.setSince(o.stale.nextSince)
	}
}
