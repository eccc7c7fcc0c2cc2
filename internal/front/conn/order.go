package conn

import (
	"errors"
	"strconv"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// order gives each request its tag and its [call.Turn], by which a refusal in a partition refuses the requests
// behind it there. It does the same for the refusals that no partition hears of.
type order struct {
	tagged     bool
	inRuns     bool
	concurrent bool
	nextTag    int64
	// since is the oldest command that the next may not overtake, or zero for none.
	since    uint64
	declared declaredPipeline
	refusals call.Refusals
	// opening is the latest command that came while a plain client was owed no reply, until it has its own.
	opening uint64
	// resent is the latest command, or MULTI, that NoteResend has announced.
	resent uint64
	// barrier is the latest command whose refusal covers all partitions, and refused the latest with any but a redirect.
	barrier, refused uint64
	// redirect is that of the latest write to get one.
	redirect redirect
	// dropped is the latest command of a tagged connection that was too large to take, or an EXEC that aborted. Its partition is not known.
	dropped uint64
	// spanningReads counts the unanswered reads of several partitions.
	spanningReads int
	// streams counts the calls that hold their gates while their replies are sent.
	streams   int
	fragile   fragileReads
	stages    stages
	gates     map[clustermap.PartitionID]gate
	manyGates bool
	lull      lull
	stale     staleInput
	// takesInLine are the provisional takes that wait for calls to other partitions, oldest first.
	takesInLine []*Call
}

// TagReplies numbers the later commands from 0, and sends each reply behind its number as soon as it is ready.
func (c *Conn) TagReplies() {
	c.order.tagged = true
	c.session.Share()
}

// TakeRuns says that the client sends its commands as [call.Turn.InRuns] describes, once they are tagged.
func (c *Conn) TakeRuns() {
	c.order.inRuns = true
	c.becomeLink()
}

// TakeConcurrent says that the commands of different runs are [call.Turn.Concurrent].
func (c *Conn) TakeConcurrent() { c.order.concurrent = true }

// NoteResend says that the next command or block is [command.Call.Resent].
func (c *Conn) NoteResend() { c.order.resent = c.commands + 1 }

// Tagged reports whether TagReplies has been called.
func (c *Conn) Tagged() bool { return c.order.tagged }

// Turn returns the Turn of the command being dispatched.
func (c *Conn) Turn() call.Turn {
	o := &c.order
	turn := call.Turn{Refusals: &o.refusals, Number: c.commands, Since: o.since, Declared: o.tagged, InRuns: o.tagged && o.inRuns}
	turn.Concurrent = turn.InRuns && o.concurrent
	if turn.Since == 0 {
		turn.Since = turn.Number
	}
	if o.declared.has(turn.Number) {
		turn.Since = min(turn.Since, o.declared.first)
	}
	return turn
}

// noteArrival is called when bytes arrive and none wait before them. A plain client can't say what it has
// read, but it has read no reply that is still here. That holds for all input until the node catches up again.
func (c *Conn) noteArrival() {
	o := &c.order
	if o.tagged {
		return
	}
	c.endUndeliveredLull()
	if c.calls == 0 {
		o.fragile.chained = 0
	}
	o.setSince(c.oldestUnsent())
	if c.replies.head == nil {
		o.opening = c.commands + 1
		c.beginPipeline()
	}
	if o.lull.first == 0 && c.calls == 0 && !o.declared.has(c.commands+1) {
		o.refusals = call.Refusals{} // nothing can follow them any more
	}
}

// oldestUnsent returns the number of the oldest command whose reply has not left, which may be the next.
func (c *Conn) oldestUnsent() uint64 {
	if oldest := c.replies.head; oldest != nil {
		return oldest.Number
	}
	return c.commands + 1
}

// setSince keeps later commands behind the refusals of a lull.
func (o *order) setSince(number uint64) {
	o.since = number
	if o.lull.first != 0 {
		o.since = min(number, o.lull.first)
	}
}

// waitsForEarlier reports whether a command can't start yet, and if so pauses the connection.
func (c *Conn) waitsForEarlier(parsed *command.Command, invalid error) bool {
	if parsed.Spec.Is(command.RunsBlock) && c.session.Transaction.SpansSlots() {
		c.awaitsCalls, c.awaitsStreams = c.started.first != nil, c.order.streams > 0
		return c.awaitsCalls || c.awaitsStreams
	}
	crossesSlots := invalid != nil && errors.Is(invalid, command.ErrCrossSlot)
	c.awaitsCalls = c.started.first != nil && c.mustWait(parsed, crossesSlots)
	c.awaitsStreams = c.order.streams > 0 && parsed.Writes() && (crossesSlots || parsed.Spec.Is(command.PerPartition) || c.order.spanningReads > 0)
	return c.awaitsCalls || c.awaitsStreams
}

// mustWait reports whether a command may start only once all earlier calls have returned.
// One that spans partitions passes no gate, and no partition hears of its refusal.
func (c *Conn) mustWait(parsed *command.Command, crossesSlots bool) bool {
	switch {
	case parsed.Spec.Is(command.PerPartition), crossesSlots && (c.writes.count > 0 || parsed.Spec.Merge == command.NoMerge):
		return true
	case parsed.Writes() && (crossesSlots || c.order.spanningReads > 0):
		return true
	}
	return c.MayPark(parsed) || c.concernsSlowLog(parsed.Spec) || c.handler.MustWait(parsed)
}

// takeTurn refuses the call of the command being dispatched if that follows a barrier. It reports whether the call may go on.
func (op *Call) takeTurn() bool { return op.refuseBehind(op.conn.order.barrier) }

func (op *Call) refuseBehind(number uint64) (mayGoOn bool) {
	if turn := op.conn.Turn(); turn.Follows(number) && !turn.InRuns || turn.Follows(op.conn.order.dropped) {
		op.Refuse(command.ErrOutOfTurn.Error())
		return false
	}
	return true
}

// Span says that the command being dispatched concerns several partitions, or one that is not known. It follows
// every refusal, and its own covers all partitions. Span reports whether it may go on, and else has refused it.
func (op *Call) Span(write bool) bool {
	op.Write, op.spans = write, true
	if write {
		op.HoldBackLaterCommands()
		op.enterStageOfSpan()
	} else {
		op.conn.order.spanningReads++
	}
	return op.refuseBehind(max(op.conn.order.refused, op.conn.order.barrier))
}

// NoteShed must be told of a call that is about to be shed, unless that is only for following another.
func (op *Call) NoteShed() { op.noteRefusal() }

func (op *Call) noteRefusal() {
	o := &op.conn.order
	o.refused = max(o.refused, op.Number)
	if !o.tagged {
		op.conn.beginLull(op.Number, lullTime)
	}
}

// settleOrder applies a command's final answer to the commands behind it.
func (op *Call) settleOrder() {
	if op.isError() && !op.InRuns {
		op.noteError(op.refusal())
	}
	if op.holdsGate && op.hasMore() {
		op.streams = true
		op.conn.order.streams++
		return
	}
	op.releaseOrder()
}

// wasToReturnData reports whether the call's client is left without data if that is withheld.
func (op *Call) wasToReturnData() bool {
	startedAsRead := !op.Write && (op.Outcome != 0 || op.spans)
	return op.returnsData || op.Takes || startedAsRead
}

func (op *Call) noteError(refusal command.Refusal) {
	o := &op.conn.order
	coversAll := op.spans
	switch {
	case refusal == command.OutOfTurn:
		// Were this to count as a refusal of its own, a client that never pauses would be refused for good.
		coversAll = coversAll || o.tagged && op.Outcome != call.OutOfTurn
	case refusal == command.Overloaded && op.Outcome == 0: // NoteShed has been told, unless it only follows another
	case refusal.InvitesRetry() || refusal == command.InDoubt:
		op.noteRefusal()
		// Or else those that have waited for it would wait as long again.
		coversAll = op.noteTimeout() || coversAll || op.holdsOtherPartitions()
	case refusal == command.Withheld && op.wasToReturnData():
		op.noteRefusal()
		coversAll = coversAll || op.returnsData // the others are refused before they start, and their partition knows
	case refusal == command.Redirected && !o.tagged:
		op.conn.beginLull(op.Number, 0)
		if op.Write || op.conn.session.Transaction.Open() {
			op.noteRedirectedWrite()
		}
	default:
		return
	}
	if op.guard != nil {
		op.conn.session.Transaction.KeepGuard(op.guard)
	}
	if coversAll {
		o.barrier = max(o.barrier, op.Number)
	}
}

// releaseOrder ends a read's hold on later writes.
// If its streamed reply has broken off, they are refused.
func (op *Call) releaseOrder() {
	c, o := op.conn, &op.conn.order
	if op.spans && !op.Write {
		o.spanningReads--
	}
	if op.holdsGate && (op.hasMore() || op.streams && !op.sent) {
		o.barrier = max(o.barrier, op.Number)
	}
	op.endFragile()
	op.leaveGate()
	op.releaseTakes()
	if op.streams {
		o.streams--
		c.awaitsStreams = c.awaitsStreams && o.streams > 0
	}
	op.spans, op.streams = false, false
}

// noteWithheld refuses what follows the command being dispatched, which was to return data and is too large to take.
func (op *Call) noteWithheld() {
	if o := &op.conn.order; !o.tagged { // or else noteDropped does
		op.noteRefusal()
		o.barrier = max(o.barrier, op.Number)
	}
}

// noteDropped refuses what a tagged client has declared to follow the command being dispatched, which will not run.
func (c *Conn) noteDropped() {
	if c.order.tagged {
		c.order.dropped = c.commands
	}
}

// endDeclaration follows each command. "TALLOW AFTER" covers one, or one block.
func (c *Conn) endDeclaration() {
	if c.order.tagged && !c.session.Transaction.Open() {
		c.order.since = 0
	}
}

// declareOrder handles "TALLOW AFTER tag", and reports whether args are that. It has
// no tag or reply of its own, and covers the next command or MULTI block.
func (c *Conn) declareOrder(args [][]byte) bool {
	if len(args) != 3 || !command.IsWord(args[0], "tallow") || !command.IsWord(args[1], "after") {
		return false
	}
	tag, err := strconv.ParseUint(string(args[2]), 10, 63)
	if err != nil || int64(tag) >= c.order.nextTag {
		c.fail("ERR Protocol error: TALLOW AFTER needs the number of an earlier command")
		return true
	}
	c.order.since = c.commands + 1 - (uint64(c.order.nextTag) - tag)
	return true
}
