package calls

import (
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A connection that reaches one of these limits, or Limits.MaxPipeline or MaxPipelineBytes, is paused:
// its next request waits, and once TCP's buffers are full, so does the client, unless that would be for good (conn/readahead.go).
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
)

// A replyEstimate is what a connection's reads or writes under way are expected to return.
// Only an estimate can bound replies that come from another process. Size rises at once and
// falls gradually. The replies of a node's own core are bounded by [call.Allowance].
type replyEstimate struct{ count, size int }

func (e replyEstimate) bytes() int { return e.count * e.size }

func (ln *Line) estimate(write bool) *replyEstimate {
	if write {
		return &ln.writes
	}
	return &ln.reads
}

// noteReply learns from a call that has returned.
func (ln *Line) noteReply(op *Call) {
	if !op.has(estimated) {
		return
	}
	op.notes &^= estimated
	e := ln.estimate(op.Write)
	e.count--
	op.countAtCopy(-1)
	e.size = max(len(op.Reply.Body)+resp.TailBytes(op.Reply.Tail), e.size-e.size/8-1)
	if op.pieces != nil { // each ties up memory in two processes until its turn comes
		e.size = max(e.size, ln.worker.host.MaxPipelineBytes/piecewiseReplies)
		op.Hold(pieceBytes)
		op.notes |= cameInPieces
		ln.repliesInPieces++
	}
}

// expectReply counts a call in its connection's estimate.
func (op *Call) expectReply() {
	op.notes |= estimated
	op.line.estimate(op.Write).count++
	op.countAtCopy(1)
}

// shareAllowance tells the core how the client's reading goes, and wakes the requests that wait for that.
func (ln *Line) shareAllowance() {
	a := &ln.allowance
	congested := ln.HasTooMuchUnread()
	if congested != a.Congested.Load() {
		a.Congested.Store(congested)
	}
	if head := ln.pipe.Next(); head != nil && head.Awaited() != a.Awaited.Load() {
		a.Awaited.Store(head.Awaited())
	}
	if !congested && a.TakeWanted() {
		ln.worker.host.Post(a.Wake)
	}
}

// IsPaused reports whether the next request must wait. Every reason ends without
// more input, as calls return or the client reads.
func (ln *Line) IsPaused() bool {
	if ln.calls == len(ln.longReplies) && ln.backlog.IsEmpty() {
		return false
	}
	return ln.pipe.IsPaused() || ln.isFull() || !ln.Tagged() && (ln.pipe.UnderWay() >= ln.worker.host.MaxPipeline || ln.hasShareOfCopies())
}

// isFull reports whether the connection's calls and replies take all that they may.
func (ln *Line) isFull() bool { return ln.isFullWithout(ln.link.exempt()) }

func (ln *Line) isFullWithout(exempt load) bool {
	config := ln.worker.host
	depth, bytes := config.MaxPipeline, ln.callBytes+ln.reads.bytes()+ln.writes.bytes()
	if ln.Tagged() {
		depth = maxTaggedPipeline
	}
	return ln.calls-len(ln.longReplies)-exempt.calls >= depth || bytes-exempt.bytes >= config.MaxPipelineBytes ||
		ln.overdrawn(ln.replyBytes()-exempt.bytes-exempt.calls*callBytes)
}

// HasTooMuchUnread reports whether the client must read before the line can go on.
func (ln *Line) HasTooMuchUnread() bool {
	return !ln.backlog.IsEmpty() && ln.overdrawn(ln.backlog.Held())
}

func (ln *Line) overdrawn(bytes int) bool {
	return ln.backlog.Held() >= maxBacklogBytes || ln.account.Strained(bytes)
}

// replyBytes is what the connection holds until its calls return and the client reads.
func (ln *Line) replyBytes() int {
	return ln.backlog.Held() + ln.callBytes + ln.calls*callBytes + ln.pipe.UnderWay()*ln.worker.host.StartedCallBytes
}

func (ln *Line) heldBytes() int { return ln.client.HeldBytes() + ln.replyBytes() }

// IsStrained reports whether the connection holds more than its share of a tight budget.
func (ln *Line) IsStrained() bool { return ln.account.Strained(ln.heldBytes()) }

// Memory returns the bytes of the unsent output and of the calls, and how many the socket has taken.
func (ln *Line) Memory() (output, calls int, sent uint64) {
	return ln.backlog.Held(), ln.callBytes, ln.written
}

// IsOverrun reports whether the replies that could not be refused have taken the server far past its budget.
func (ln *Line) IsOverrun() bool { return ln.worker.host.Budget.Overrun() }

// HasMemory reports whether the connection may hold more bytes than it does.
func (ln *Line) HasMemory(more int) bool { return ln.account.Allows(ln.heldBytes() + more) }

// settleAccount brings the connection's charge up to date.
func (ln *Line) settleAccount() { ln.account.Hold(ln.heldBytes()) }

// Hold charges more bytes to the connection until the call is released.
func (op *Call) Hold(bytes int) {
	op.bytes += bytes
	op.line.callBytes += bytes
}

func (op *Call) holdRequest(bytes int) {
	op.requestBytes += bytes
	op.Hold(bytes)
}

// mayRefuseReply reports whether a reply of some size must find memory. That of a write never does: it
// may be the only copy of what the write removed. It overdraws the budget, which pauses the connection.
func (op *Call) mayRefuseReply(size int) bool {
	return size > minBudgetedBytes && !op.Write && !op.has(isPiece) && !op.IsAssured()
}

// Reserve charges some of the call's reply to its connection until the call is released, or reports that there is no memory.
func (op *Call) Reserve(size int) bool {
	ln := op.line
	if op.mayRefuseReply(size) && !ln.HasMemory(size) {
		return false
	}
	op.Hold(size)
	if size > minBudgetedBytes {
		ln.settleAccount()
	}
	return true
}

// Unreserve gives back bytes that Reserve has charged.
func (op *Call) Unreserve(size int) { op.Hold(-size) }

// holdReply charges the call's reply, or an error in its place if there is no memory. The connection stays usable.
func (op *Call) holdReply() {
	ln := op.line
	if op.Takes || op.Write && ln.owed != owesNothing {
		ln.owed = owesTaken
	} else if op.Is(pipeline.ReturnsData) {
		ln.owed = max(ln.owed, owesData)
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
