package conn

import (
	"bytes"
	"errors"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var watchSpec = command.Lookup([]byte("watch"))

func isWatch(spec *command.Spec) bool { return spec == watchSpec }

// queue adds a command to the open block.
func (c *Conn) queue(op *Call, parsed *command.Command) {
	transaction := &c.session.Transaction
	if err := c.handler.CheckQueued(op, parsed); err != nil {
		c.refuseCommand(op, parsed.Spec, err)
		return
	}
	reply := transaction.Queue(op.Reply.Body, *parsed)
	fits := transaction.Bytes() <= budget.ChargeUnit || c.HasMemory(0)
	c.blockStart.note(parsed.Takes() || parsed.MayOutgrow(), !fits || command.RefusalIn(reply) == command.Withheld)
	if fits {
		op.Answer(reply)
		return
	}
	c.refuseCommand(op, parsed.Spec, command.ErrNoMemoryForRequest)
}

// addAcrossSlots reports whether the transaction has taken a command whose keys span slots.
func (c *Conn) addAcrossSlots(op *Call, parsed *command.Command) bool {
	switch transaction := &c.session.Transaction; {
	case !transaction.MaySpanSlots():
		return false
	case isWatch(parsed.Spec):
		c.watch(op, parsed.Args[1:])
	case transaction.Queues(parsed.Spec):
		c.queue(op, parsed)
	default:
		return false
	}
	return true
}

// exec ends the block, and runs it unless its user is in doubt.
func (c *Conn) exec(op *Call, doubt error) {
	block, err := c.session.Transaction.Exec()
	if err != nil {
		if start := &c.blockStart; start.tooLarge || c.Tagged() {
			c.noteTooLarge(op, nil, start.returnsData || c.Tagged())
			start.tooLarge = false
		}
		op.Refuse(err.Error())
		return
	}
	c.describeBlock(op, block)
	if guard := block.Guard(); guard != nil && !c.Tagged() {
		op.Refused = func() { c.session.Transaction.KeepGuard(guard) }
	}
	c.pipe.BeginRun(&op.Command, c.blockStart.number)
	if doubt != nil {
		op.StopFollowers()
		op.Refuse(doubt.Error())
	} else if op.TakeTurn() {
		c.handler.RunBlock(op, block)
	}
}

// A blockStart is the call of a MULTI. The call is valid only while its reply is unsent, which its number tells.
type blockStart struct {
	call   *Call
	number uint64
	// These are about the commands that have been sent for the block.
	returnsData, tooLarge bool
}

func (b *blockStart) note(returnsData, tooLarge bool) {
	b.returnsData, b.tooLarge = b.returnsData || returnsData, b.tooLarge || tooLarge
}

func (c *Conn) multi(op *Call) {
	c.blockStart = blockStart{call: op, number: op.Number}
	op.Answer(c.session.Transaction.Begin(op.Reply.Body))
}

// WithholdBlockReplies keeps the replies of a block that came in one piece until its EXEC has an answer. If the slot
// has moved by then, the commands get MOVED in place of QUEUED. Stock clients can't follow a MOVED that only EXEC gets.
func (c *Conn) WithholdBlockReplies(exec *Call) {
	if c.Tagged() || c.state >= orphaned || c.pipe.Next().Number > c.blockStart.number {
		return
	}
	multi := c.blockStart.call
	between := c.pipe.Withhold(&multi.Command, &exec.Command)
	exec.Then = func(*Call) {
		if exec.Outcome == call.Moved && c.state < orphaned {
			for queued := range between {
				queued.Reply.Body = append(queued.Reply.Body[:0], exec.Reply.Body...)
			}
			exec.Reply.Body = resp.AppendError(exec.Reply.Body[:0], session.ErrAborted.Error())
		}
		multi.Answer(multi.Reply.Body)
		exec.Answer(exec.Reply.Body)
	}
}

// watch reads a token for each key, which EXEC's block will carry. No node keeps
// a list of watchers, so a watch survives failovers and costs writers nothing.
func (c *Conn) watch(op *Call, keys [][]byte) {
	if c.session.Transaction.Open() {
		c.refuseCommand(op, watchSpec, session.ErrWatchInMulti)
		return
	}
	args := [][]byte{[]byte("WATCHTOKEN")}
	for _, key := range keys {
		args = append(args, bytes.Clone(key))
	}
	parsed, err := command.Parse(args)
	spansSlots := errors.Is(err, command.ErrCrossSlot)
	if err != nil && !spansSlots {
		c.refuseCommand(op, watchSpec, err)
		return
	}
	op.HoldBackLaterCommands()
	c.latestWatch = op.Number
	op.Then = func(*Call) {
		if err := c.recordWatches(op, args[1:]); err != nil {
			op.Then = c.failWatch
			op.Refuse(err.Error())
			return
		}
		op.Answer(resp.AppendOK(op.Reply.Body[:0]))
	}
	switch {
	case !op.TakeTurn():
	case spansSlots:
		c.handler.RunAcrossSlots(op, &parsed)
	default:
		c.handler.Run(op, &parsed)
	}
}

func (c *Conn) recordWatches(op *Call, keys [][]byte) error {
	tokens, err := op.Decode()
	if err != nil {
		return err
	}
	if len(tokens.Elements) != len(keys) {
		return calls.ErrUnexpectedReply
	}
	for i, key := range keys {
		if err := c.session.Transaction.Watch(key, command.WatchToken(tokens.Elements[i].Int)); err != nil {
			return err
		}
	}
	return nil
}

// watchErrorDelay outlasts the 40 ms for which TCP may keep a client's second small write.
const watchErrorDelay = 50 * time.Millisecond

// failWatch takes a WATCH that has its error. A block that begins before the error has been sent
// counts on that WATCH, and aborts. A later one is unrelated: its client has seen the error, and
// may have handed the connection to other code. sendReplies notes when that moment comes.
// The error is held back, so that a block that was sent right behind the WATCH arrives first.
func (c *Conn) failWatch(op *Call) {
	c.noteFailedWatch(op)
	c.worker.After(watchErrorDelay, func() { op.Answer(op.Reply.Body) })
}

func (c *Conn) noteFailedWatch(op *Call) {
	if c.session.Transaction.FailWatch(); op.Released == nil {
		c.unsentWatchErrors++
		op.Released = func() { c.unsentWatchErrors-- }
	}
}
