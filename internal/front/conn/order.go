package conn

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/presence"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file tells the pipeline what kind of command each is, and keeps a command from being dispatched while it must wait.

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
func (c *Conn) describe(op *Call, parsed *command.Command) {
	spec, hasID := parsed.Spec, parsed.RequestID != nil
	op.Takes, op.Resent = parsed.Takes(), op.Number == c.resent
	blocks := c.MayPark(parsed)
	traits := writeTraits(parsed.Writes(), hasID, !op.Takes || parsed.TakesAndUpdates() && !blocks) |
		traitIf(parsed.MayOutgrow(), pipeline.ReturnsData) | traitIf(parsed.IsWritingScript(), pipeline.Script) |
		traitIf(spec.Is(command.IncrementsScore), pipeline.Increment) | traitIf(spec.Is(command.ReturnsRange), pipeline.Range) |
		traitIf(parsed.ScriptMayPublish, pipeline.Publisher) | traitIf(blocks, pipeline.Blocking) | traitIf(spec.Is(command.Trims), pipeline.Trim)
	c.pipe.Describe(&op.Command, traits, parsed.Staging(), parsed.Key)
	if spec.Is(command.ReturnsRange) {
		op.PageBytes = parsed.MostPageBytes()
	}
	if op.Takes && (parsed.Pops() || parsed.PopKind() == command.MayPop && !parsed.SpansSlots()) {
		op.NotePop(parsed)
	}
}

// describeBlock is describe for a block.
func (c *Conn) describeBlock(op *Call, block *command.Block) {
	op.Takes, op.Resent = block.Takes(), c.blockStart.number == c.resent
	key, _ := block.Key()
	publishes, _ := block.Publishes()
	traits := writeTraits(block.Writes(), block.HasRequestID(), !op.Takes || block.Updates()) |
		traitIf(block.MayOutgrow(), pipeline.ReturnsData) | traitIf(block.MayBreakOff(), pipeline.Range) | traitIf(publishes, pipeline.Publisher)
	c.pipe.Describe(&op.Command, traits, block.Staging(), key)
	if kind := block.PopKind(); kind > command.MayPop || kind == command.MayPop && !block.SpansSlots() {
		op.NoteBlockPop(block)
	}
}

// waitsForEarlier reports whether a command can't be dispatched yet, and if so pauses the connection.
func (c *Conn) waitsForEarlier(parsed *command.Command, invalid error) bool {
	p := c.pipe
	if p.UnderWay() == 0 && !p.HasStreams() {
		return p.Await(0)
	}
	spans := invalid != nil && errors.Is(invalid, command.ErrCrossSlot)
	hold := p.HoldFor(parsed.Writes(), spans, parsed.Spec.Is(command.PerPartition) || spans && parsed.Spec.Merge == command.NoMerge)
	switch {
	case parsed.Spec.Is(command.RunsBlock) && c.session.Transaction.SpansSlots():
		if spread := c.spreadOfBlock(); spread != nil {
			return p.Await(hold|pipeline.ForStreams) || p.AwaitOverlap(spread)
		}
		hold = pipeline.ForReturns | pipeline.ForStreams
	case invalid == nil && c.changesSettings(parsed):
		hold = pipeline.ForReturns | pipeline.ForStreams
	case c.MayPark(parsed) || c.concernsSlowLog(parsed.Spec) || c.handler.MustWait(parsed):
		hold |= pipeline.ForReturns
	}
	return p.Await(hold) || p.HasSpreads() && c.waitsForSpreads(parsed, invalid) || p.HasPublishers() && c.waitsForMessages(parsed)
}

// noteTooLarge is for a command or block that is too large to take. Its spec is nil if it is unknown, or a block.
func (c *Conn) noteTooLarge(op *Call, spec *command.Spec, returnsData bool) {
	if returnsData {
		op.StopFollowers()
	} else if spec == nil || spec.Is(command.Write|command.Wrapper) {
		c.pipe.StopPushes(&op.Command)
	}
}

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

// Backlog implements calls.Client.
func (e endpoint) Backlog() pipeline.Backlog {
	c, unread := e.conn, 0
	hiddenFor := time.Duration(0)
	if c.state < orphaned {
		unread = c.socket.UnreadBytes()
		hiddenFor = c.Now() - max(c.pipe.Earliest(), c.ahead.signs.SeenAt(c.socketWith(unread)))
	}
	_, seesInput := c.socket.(transport.Pollable)
	mayHaveMore := !seesInput && (c.heldBack || c.lastRead >= c.worker.scratchBytes) // a read that fills its buffer is the only sign
	return pipeline.Backlog{
		IsEmpty: unread == 0 && !c.midRequest() && !mayHaveMore, End: c.received + uint64(unread), MayBlockClient: unread >= presence.LeastWindow || mayHaveMore,
		HiddenFor: hiddenFor,
	}
}

// MayPark reports whether the command being dispatched is one that waits. Those of Tallow's own client wait only under TALLOW PARK.
func (c *Conn) MayPark(parsed *command.Command) bool {
	return parsed.Waits() && !c.Tagged() && !c.session.Transaction.Open()
}

// A command that is pushed back tries again after shortestPushBack, and then less often, up to longestPushBack.
// Once it has used a share of its timeout it joins its partition's queue, however long that is.
const (
	shortestPushBack, longestPushBack = 5 * time.Millisecond, 125 * time.Millisecond
	pushBackShare                     = 3
)

// pushesBack reports whether a command must wait for an overload to ease, and if so pauses the connection.
// That is for a client without request IDs. One that has them is refused instead: see [calls.Call.Shed].
func (c *Conn) pushesBack(parsed *command.Command) bool {
	if c.awaitsLook(parsed) {
		return true
	}
	transaction, key, hasKey := &c.session.Transaction, parsed.Key, parsed.HasKey && !parsed.Spec.Is(command.Local|command.FeedsCopies) // a pull stands for hundreds of reads
	next := writeTraits(parsed.Writes(), parsed.RequestID != nil, false)
	if transaction.Open() {
		block := transaction.Block()
		key, hasKey = block.Key()
		hasKey, next = hasKey && parsed.Spec.Is(command.RunsBlock), writeTraits(block.Writes(), block.HasRequestID(), false)
	}
	if !hasKey || !c.pipe.IsPatient(next) || c.pipe.HasLeft() || !c.handler.IsFull(key) {
		c.pushedBackAt = 0
		return false
	}
	w := c.worker
	if c.pushedBackAt == 0 {
		c.pushedBackAt = c.Now()
	}
	waited := c.Now() - c.pushedBackAt
	if waited >= w.server.config.PlainWriteTimeout/pushBackShare {
		c.pushedBackAt = 0
		return false
	}
	delay := min(max(waited, shortestPushBack), longestPushBack)
	c.pauseFor(delay/2 + rand.N(delay))
	return true
}
