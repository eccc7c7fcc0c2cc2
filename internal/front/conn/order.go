package conn

import (
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file joins a connection to its pipeline: it describes commands to that, and carries out its decisions.

// TagReplies numbers the later commands from 0, and sends each reply behind its number as soon as it is ready.
func (c *Conn) TagReplies() {
	c.session.Share()
	c.pipe.SetMode(max(c.modeOnceTagged, pipeline.Tagged))
}

// TakeRuns says that the client sends its commands in runs once they are tagged, and whether those are concurrent. See [pipeline.Mode].
func (c *Conn) TakeRuns(concurrent bool) {
	if c.becomeLink(); concurrent {
		c.modeOnceTagged = pipeline.ConcurrentRuns
	}
	if c.modeOnceTagged = max(c.modeOnceTagged, pipeline.Runs); c.Tagged() {
		c.TagReplies()
	}
}

// Tagged reports whether replies may leave out of order.
func (c *Conn) Tagged() bool { return c.pipe.Mode() != pipeline.Ordered }

// ServeAsOneServer is [pipeline.Pipeline.ServeAsOneServer].
func (c *Conn) ServeAsOneServer() { c.pipe.ServeAsOneServer() }

// NoteResend says that the next command or block is [command.Call.Resent].
func (c *Conn) NoteResend() { c.resent = c.pipe.Count() + 1 }

// writeTraits returns those of a command or block by whether it writes, has a request ID, and does more than take data.
func writeTraits(writes, hasID, updates bool) pipeline.Traits {
	switch {
	case !writes:
		return 0
	case hasID:
		return pipeline.WriteWithID
	case updates:
		return pipeline.PlainWrite | pipeline.PlainUpdate
	}
	return pipeline.PlainWrite
}

// traitIf returns a trait if a condition holds.
func traitIf(holds bool, trait pipeline.Traits) pipeline.Traits {
	if holds {
		return trait
	}
	return 0
}

// describe tells the pipeline of a command that is to run by itself.
func (op *Call) describe(parsed *command.Command) {
	c, spec, hasID := op.conn, parsed.Spec, parsed.RequestID != nil
	op.Takes = parsed.Takes()
	blocks := c.MayPark(parsed)
	traits := writeTraits(parsed.Writes(), hasID, !op.Takes || parsed.TakesAndUpdates() && !blocks) |
		traitIf(parsed.MayOutgrow(), pipeline.ReturnsData) | traitIf(parsed.IsWritingScript(), pipeline.Script) |
		traitIf(spec.Is(command.IncrementsScore), pipeline.Increment) | traitIf(spec.Is(command.ReturnsRange), pipeline.Range) |
		traitIf(parsed.ScriptMayPublish, pipeline.Publisher) | traitIf(blocks, pipeline.Blocking)
	c.pipe.Describe(&op.Command, traits, parsed.Staging(), parsed.Key)
	if spec.Is(command.ReturnsRange) {
		op.pageBytes = parsed.MostPageBytes()
	}
	if op.Takes && parsed.IsRevocable() && (!parsed.NamesTake || !parsed.SpansSlots()) {
		op.notePop(parsed)
	}
}

// describeBlock is describe for a block.
func (op *Call) describeBlock(block *command.Block) {
	op.Takes = block.Takes()
	key, _ := block.Key()
	publishes, _ := block.Publishes()
	traits := writeTraits(block.Writes(), block.HasRequestID(), !op.Takes || block.Updates()) |
		traitIf(block.MayOutgrow(), pipeline.ReturnsData) | traitIf(block.MayBreakOff(), pipeline.Range) | traitIf(publishes, pipeline.Publisher)
	op.conn.pipe.Describe(&op.Command, traits, block.Staging(), key)
	if block.IsRevocable() {
		op.notePop(nil)
	}
}

// waitsForEarlier reports whether a command can't be dispatched yet, and if so pauses the connection.
func (c *Conn) waitsForEarlier(parsed *command.Command, invalid error) bool {
	p := &c.pipe
	if p.UnderWay() == 0 && !p.HasStreams() {
		return p.Await(0)
	}
	spans := invalid != nil && errors.Is(invalid, command.ErrCrossSlot)
	hold := p.HoldFor(parsed.Writes(), spans, parsed.Spec.Is(command.PerPartition) || spans && parsed.Spec.Merge == command.NoMerge)
	switch {
	case parsed.Spec.Is(command.RunsBlock) && c.session.Transaction.SpansSlots():
		hold = pipeline.ForReturns | pipeline.ForStreams
	case invalid == nil && c.changesUsers(parsed):
		hold = pipeline.ForReturns | pipeline.ForStreams
	case c.MayPark(parsed) || c.concernsSlowLog(parsed.Spec) || c.handler.MustWait(parsed):
		hold |= pipeline.ForReturns
	}
	return p.Await(hold) || p.HasPublishers() && c.waitsForMessages(parsed)
}

// Admit points the call of the command being dispatched at a slot's partition. It returns NotRefused if the call may go on,
// and has otherwise refused it: for an earlier command's sake, or because its client has left.
func (op *Call) Admit(slot clustermap.Slot, partition clustermap.PartitionID) command.Refusal {
	op.Slot, op.Partition = slot, partition
	return op.obey(op.conn.pipe.Admit(&op.Command))
}

// Span is Admit for a command that concerns several partitions, or one that is not known. It reports whether the call may go on.
func (op *Call) Span(write bool) bool {
	op.Write = write
	return op.obey(op.conn.pipe.AdmitSpan(&op.Command)) == command.NotRefused
}

// takeTurn reports whether the call may go on to its handler.
func (op *Call) takeTurn() bool {
	return op.obey(op.conn.pipe.TakeTurn(&op.Command)) == command.NotRefused
}

// obey gives a call its refusal, if it has one.
func (op *Call) obey(refusal pipeline.Refusal) command.Refusal {
	switch c := op.conn; refusal.Kind {
	case command.NotRefused:
	case command.Overloaded:
		op.refuseForOverload()
	case command.Redirected:
		if op.Is(pipeline.Message) {
			op.Slot = refusal.Slot // which keeps the client's table right
		} else if router, isOne := c.handler.(Router); isOne && router.IsElsewhere(op.Partition) {
			c.pipe.Renew(c.worker.now)
		}
		op.Outcome, op.MovedTo = call.Moved, refusal.MovedTo
		op.Refuse(c.worker.server.service.Explain(op))
	case command.OutOfTurn:
		op.Refuse(command.ErrOutOfTurn.Error())
	default:
		op.Refuse(pipeline.ErrClientLeft.Error())
	}
	return refusal.Kind
}

// Redirect is [pipeline.Pipeline.Redirect].
func (op *Call) Redirect(slot clustermap.Slot, partition clustermap.PartitionID, target clustermap.NodeID) clustermap.NodeID {
	op.Slot = slot
	return op.conn.pipe.Redirect(&op.Command, partition, target)
}

// StopFollowers is for a command that is about to be refused before its partition is known. Nothing may pass it.
func (op *Call) StopFollowers() { op.conn.pipe.StopAll(&op.Command) }

// noteTooLarge is for a command or block that is too large to take. Its spec is nil if it is unknown, or a block.
func (op *Call) noteTooLarge(spec *command.Spec, returnsData bool) {
	if returnsData {
		op.StopFollowers()
	} else if spec == nil || spec.Is(command.Write|command.Wrapper) {
		op.conn.pipe.StopPushes(&op.Command)
	}
}

// Pass reports whether a started call may go on to its Partition now. If not, its Resume is called later.
func (op *Call) Pass(brief bool) bool {
	c := op.conn
	passes := c.pipe.Pass(&op.Command, brief)
	if !passes && op.Write {
		c.owed = max(c.owed, owesTaken)
	}
	return passes
}

// HoldBackLaterCommands makes the connection start nothing more until this call has its answer.
func (op *Call) HoldBackLaterCommands() { op.conn.pipe.SetBlocker(&op.Command) }

// watchDeadlines keeps one timer running while the pipeline needs it. That is not stopped, so most requests set none.
func (c *Conn) watchDeadlines() {
	due, w := c.pipe.Due(), c.worker
	if due == 0 || c.tickAt != 0 && c.tickAt <= due {
		return
	}
	c.tickAt = due
	w.after(due-w.now, func() {
		if c.tickAt != due {
			return
		}
		if c.tickAt = 0; c.state < orphaned && c.congested() {
			c.pipe.NoteProgress(w.now)
		}
		if c.pipe.Tick(w.now); c.calls > 0 || c.pipe.IsDraining() {
			c.touch()
		}
	})
}

// Cancel abandons the call with a tag, if it is under way, or the rest of its long reply.
func (c *Conn) Cancel(tag int64) {
	c.dropLong(tag)
	if op := c.find(tag); op != nil {
		op.Abandoned.Store(true)
		if op.Wait != nil {
			c.endWait(op.Wait)
		}
	}
}

// Expire has the call with a tag answered with what is known of it, if it is under way. One that is parked times out instead.
func (c *Conn) Expire(tag int64) {
	if op := c.find(tag); op != nil && op.Wait != nil {
		c.endWait(op.Wait)
	} else if op != nil {
		op.Expire()
	}
}

// Urge makes the call with a tag [call.Request.Urgent], if it is under way.
func (c *Conn) Urge(tag int64) {
	if op := c.find(tag); op != nil {
		op.Urgent.Store(true)
	}
}

func (c *Conn) find(tag int64) *Call { return callOrNil(c.pipe.Find(tag)) }

// declarePipeline handles "TALLOW PIPELINE count".
func (c *Conn) declarePipeline(args [][]byte) error {
	count, err := strconv.ParseUint(string(args[2]), 10, 32)
	if err != nil {
		return command.ErrNotInteger
	}
	c.pipe.Declare(count)
	return nil
}

func isExtension(args [][]byte, subcommand string) bool {
	return len(args) == 3 && command.IsWord(args[0], "tallow") && command.IsWord(args[1], subcommand)
}

func isPipelineDeclaration(args [][]byte) bool { return isExtension(args, "pipeline") }

// declareOrder handles "TALLOW AFTER tag", and reports whether args are that. It has
// no tag or reply of its own, and covers the next command or MULTI block.
func (c *Conn) declareOrder(args [][]byte) bool {
	if !isExtension(args, "after") {
		return false
	}
	if tag, err := strconv.ParseUint(string(args[2]), 10, 63); err != nil || !c.pipe.FollowTag(int64(tag)) {
		c.fail("ERR Protocol error: TALLOW AFTER needs the number of an earlier command")
	}
	return true
}

// endCommand follows each command.
func (c *Conn) endCommand() {
	if c.Tagged() && !c.session.Transaction.Open() {
		c.pipe.EndFollowing()
	}
}

// An owner is a Conn as its pipeline sees it. The separate type keeps these methods from a [Handler].
type owner struct{ conn *Conn }

func (o owner) Send(cmd *pipeline.Command) {
	op, w := callOf(&cmd.Request), o.conn.worker
	if op.Resume != nil {
		op.Resume(nil)
		return
	}
	op.Waited += max(w.now-max(op.startedAt, o.conn.streamedAt), 0) // a wait for its client to read is no sign of overload
	w.add(&op.Request)
}

func (owner) Refuse(cmd *pipeline.Command, reason command.Error) {
	if op := callOf(&cmd.Request); op.Resume != nil {
		op.Resume(reason)
	} else {
		op.Finish(resp.AppendError(op.Reply.Body, reason.Error()))
	}
}

func (o owner) Expire(cmd *pipeline.Command) bool {
	op := callOf(&cmd.Request)
	if op.publication != nil {
		return op.publication.expire()
	}
	forwarder, isOne := o.conn.handler.(Forwarder)
	return o.conn.parked[op] == nil && (!isOne || forwarder.Expire(op))
}

func (o owner) Cancel(cmd *pipeline.Command) {
	c, op := o.conn, callOf(&cmd.Request)
	op.Abandoned.Store(true)
	switch forwarder, isOne := c.handler.(Forwarder); {
	case op.publication != nil:
	case c.parked[op] != nil:
		c.parked[op].giveUp()
	case op.IsAlone():
		c.waiting.cancel()
		c.waiting = lazyContext{}
	case isOne:
		forwarder.Cancel(op)
	}
}

// Assure fails for any read but a short page, and for one that this node's own core does not answer as the primary.
func (o owner) Assure(cmd *pipeline.Command) bool {
	op, budget := callOf(&cmd.Request), o.conn.worker.server.budget
	if op.pageBytes == 0 || op.Allowance == nil || op.AtBackup || !budget.TakeSpare(int64(op.pageBytes)) {
		return false
	}
	if !op.Assure() {
		budget.Add(-int64(op.pageBytes))
		return false
	}
	o.conn.owed = owesTaken
	return true
}

// leastWindow is less than any socket takes before TCP holds the sender back.
const leastWindow = 16 << 10

func (o owner) Backlog() pipeline.Backlog {
	c, unread := o.conn, 0
	if c.state < orphaned {
		unread = c.socket.UnreadBytes()
	}
	_, seesInput := c.socket.(transport.Pollable)
	mayHaveMore := !seesInput && (c.heldBack || c.lastRead >= c.worker.maxScratch) // a read that fills its buffer is the only sign
	return pipeline.Backlog{
		IsEmpty: unread == 0 && !c.midRequest() && !mayHaveMore, End: c.received + uint64(unread), MayBlockClient: unread >= leastWindow || mayHaveMore,
	}
}

func (o owner) HasDelivered() bool {
	c := o.conn
	return c.state >= orphaned || c.written >= c.refusalsEnd+uint64(c.socket.UnsentBytes())
}

// heartbeat is how often an event loop notes that it is running.
const heartbeat = 50 * time.Millisecond

// beat keeps lookedAt at a time since which the worker has looked at all its sockets. So input that it finds is no older than
// that, even if the process has been paused. It is the time of the beat before the last, since a pause may end with a beat.
func (w *worker) beat() {
	w.lookedAt, w.beatAt = w.beatAt, w.now
	w.after(heartbeat, w.beat)
}

// earliestArrival returns the earliest time at which the input being read can have reached the socket.
func (c *Conn) earliestArrival() time.Duration {
	w := c.worker
	switch {
	case w.loop == nil: // its reader blocks on the socket, and can't tell a pause from silence
		return w.now
	case c.place.pace != watched:
		return min(w.lookedAt, c.place.since)
	}
	return w.lookedAt - w.sockets.Wait
}
