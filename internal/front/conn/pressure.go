package conn

import (
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A connection that reaches one of these limits, or Config.MaxPipeline or MaxPipelineBytes, is paused:
// its next request waits, and once TCP's buffers are full, so does the client, unless that would be for good (readahead.go).
const (
	// maxTaggedPipeline is higher than MaxPipeline, since one held partition must not block
	// the rest: 20,000 updates a second, held for three seconds, are 60,000.
	maxTaggedPipeline = 65536
	// maxBacklogBytes bounds replies that the client has not read.
	maxBacklogBytes = 64 << 20
)

const (
	// callBytes is the memory that a call takes beside its arguments and reply.
	callBytes = 640
	// firstReads is how many reads a new connection may start at once. It gets more as small replies come back.
	firstReads = 64
	// piecewiseReplies is how many replies that come in pieces a connection should await at once.
	piecewiseReplies = 8
	// minBudgetedBytes is the size from which a reply must find memory in the budget.
	// Smaller ones are bounded by the depth of a pipeline.
	minBudgetedBytes = 512
	// maxIdleBytes is what a connection may hold for as long as it likes.
	maxIdleBytes = 64 << 10
)

// A replyEstimate is what a connection's reads or writes under way are expected to return.
// Only an estimate can bound replies that come from another process. Size rises at once and
// falls gradually. The replies of a node's own core are bounded by [call.Allowance].
type replyEstimate struct{ count, size int }

func (e replyEstimate) bytes() int { return e.count * e.size }

func (c *Conn) estimate(write bool) *replyEstimate {
	if write {
		return &c.writes
	}
	return &c.reads
}

// noteReply learns from a call that has returned.
func (c *Conn) noteReply(op *Call) {
	if !op.has(estimated) {
		return
	}
	op.notes &^= estimated
	e := c.estimate(op.Write)
	e.count--
	e.size = max(len(op.Reply.Body), e.size-e.size/8-1)
	if op.pieces != nil { // each ties up memory in two processes until its turn comes
		e.size = max(e.size, c.worker.server.config.MaxPipelineBytes/piecewiseReplies)
		op.hold(pieceBytes)
		op.notes |= cameInPieces
		c.repliesInPieces++
	}
}

// expectReply counts a call in its connection's estimate.
func (op *Call) expectReply() {
	op.notes |= estimated
	op.conn.estimate(op.Write).count++
}

// shareAllowance tells the core how the client's reading goes, and wakes the requests that wait for that.
func (c *Conn) shareAllowance() {
	a := &c.allowance
	congested := c.hasTooMuchUnread()
	if congested != a.Congested.Load() {
		a.Congested.Store(congested)
	}
	if head := c.pipe.Next(); head != nil && head.Awaited() != a.Awaited.Load() {
		a.Awaited.Store(head.Awaited())
	}
	if !congested && a.TakeWanted() {
		c.worker.server.service.Post(a.Wake)
	}
}

// paused reports whether the next request must wait. Every reason ends without
// more input, as calls return or the client reads.
func (c *Conn) paused() bool {
	if c.calls == len(c.longReplies) && c.backlog.empty() || c.ahead.overflow != nil {
		return false
	}
	return c.pipe.IsPaused() || c.isFull() || !c.Tagged() && c.pipe.UnderWay() >= c.worker.server.config.MaxPipeline
}

// isFull reports whether the connection's calls and replies take all that they may.
func (c *Conn) isFull() bool { return c.isFullWithout(c.link.exempt()) }

func (c *Conn) isFullWithout(exempt load) bool {
	config := &c.worker.server.config
	depth, bytes := config.MaxPipeline, c.callBytes+c.reads.bytes()+c.writes.bytes()
	if c.Tagged() {
		depth = maxTaggedPipeline
	}
	return c.calls-len(c.longReplies)-exempt.calls >= depth || bytes-exempt.bytes >= config.MaxPipelineBytes ||
		c.overdrawn(c.replyBytes()-exempt.bytes-exempt.calls*callBytes)
}

func (c *Conn) hasTooMuchUnread() bool { return !c.backlog.empty() && c.overdrawn(c.backlog.bytes) }

func (c *Conn) overdrawn(bytes int) bool {
	return c.backlog.bytes >= maxBacklogBytes || c.account.Strained(bytes)
}

// unfinishedBytes is what the connection holds until the client sends more.
func (c *Conn) unfinishedBytes() int { return cap(c.input) + c.session.Transaction.Bytes() }

// replyBytes is what the connection holds until its calls return and the client reads.
func (c *Conn) replyBytes() int {
	return c.backlog.bytes + c.callBytes + c.calls*callBytes + c.pipe.UnderWay()*c.worker.server.config.StartedCallBytes
}

func (c *Conn) heldBytes() int {
	return c.unfinishedBytes() + c.ahead.input.bytes + c.replyBytes() + c.pushes.HeldBytes()
}

// IsOverrun reports whether the replies that could not be refused have taken the server far past its budget.
func (c *Conn) IsOverrun() bool { return c.worker.server.budget.Overrun() }

// hasMemory reports whether the connection may hold more bytes than it does.
func (c *Conn) hasMemory(more int) bool { return c.account.Allows(c.heldBytes() + more) }

// settleAccount brings the connection's charge up to date. A closed one pays for its calls until the last returns.
func (c *Conn) settleAccount() {
	if c.state == closed && c.calls == 0 {
		c.account.Close()
		return
	}
	c.account.Hold(c.heldBytes())
}

func (op *Call) hold(bytes int) {
	op.bytes += bytes
	op.conn.callBytes += bytes
}

func (op *Call) holdRequest(bytes int) {
	op.requestBytes += bytes
	op.hold(bytes)
}

// mayRefuseReply reports whether a reply of some size must find memory. That of a write never does: it
// may be the only copy of what the write removed. It overdraws the budget, which pauses the connection.
func (op *Call) mayRefuseReply(size int) bool {
	return size > minBudgetedBytes && !op.Write && !op.has(isPiece) && !op.IsAssured()
}

// Reserve charges some of the call's reply to its connection until the call is released, or reports that there is no memory.
func (op *Call) Reserve(size int) bool {
	c := op.conn
	if op.mayRefuseReply(size) && !c.hasMemory(size) {
		return false
	}
	op.hold(size)
	if size > minBudgetedBytes {
		c.settleAccount()
	}
	return true
}

// Unreserve gives back bytes that Reserve has charged.
func (op *Call) Unreserve(size int) { op.hold(-size) }

// holdReply charges the call's reply, or an error in its place if there is no memory. The connection stays usable.
func (op *Call) holdReply() {
	c := op.conn
	if op.Takes || op.Write && c.owed != owesNothing {
		c.owed = owesTaken
	} else if op.Is(pipeline.ReturnsData) {
		c.owed = max(c.owed, owesData)
	}
	if !op.Reserve(op.Reply.Bytes()) {
		op.refuseReply(command.ErrNoMemoryForReply)
	}
}

func (op *Call) refuseReply(reason command.Error) {
	op.closeStream()
	op.Reply.Body, op.Reply.Held, op.rendered = resp.AppendError(nil, reason.Error()), 0, false
	op.settle()
}
