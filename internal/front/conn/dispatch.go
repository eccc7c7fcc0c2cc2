package conn

import (
	"cmp"
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// dispatch starts one command, or reports that it must wait for the calls under way.
// Args are valid only until it returns.
func (c *Conn) dispatch(args [][]byte) (started bool) {
	if c.pushes.IsRelay() {
		c.pushes.QueueForHub(args)
		return true
	}
	if c.order.tagged && (c.declareOrder(args) || c.declareSender(args)) {
		return true
	}
	c.session.Transaction.NoteSent(c.commands+1, args)
	if c.ahead.overflow != nil {
		c.ahead.overflow.add(command.Lookup(args[0]), args)
		return true
	}
	if c.shedWithoutCall(args) {
		return true
	}
	parsed := &c.worker.parsed
	var err error
	*parsed, err = command.Parse(args)
	c.session.NoteCommand(parsed)
	if parsed.Spec != nil {
		err = cmp.Or(c.session.CheckAccess(parsed.Spec), err)
	}
	var doubt error
	if c.session.NeedsCheck() || c.doubtWait != nil {
		var ready bool
		switch ready, doubt = c.awaitSureUsers(parsed, err); {
		case !ready:
			return false
		case c.session.LagsUsers():
			c.reviewUserSoon()
			return false
		case doubt != nil:
			err = doubt
		default:
			err = c.authorize(parsed, err)
		}
	}
	if parsed.Spec != nil && (c.waitsForEarlier(parsed, err) || c.waitsForMessages(parsed)) {
		return false
	}
	if parsed.Spec != nil && parsed.Spec.Is(command.RunsScript) {
		var ready bool
		if ready, err = c.readyScript(parsed, err); !ready {
			return false
		}
		access.RestrictScript(c.session, parsed, err)
	}
	c.worker.counters.Commands.Add(1)
	op, transaction := c.newCall(), &c.session.Transaction
	op.spec, op.hasID = parsed.Spec, parsed.RequestID != nil
	switch {
	case !c.session.Authenticated():
		c.answerStranger(op, parsed, args)
	case doubt != nil && parsed.Spec.Is(command.RunsBlock): // EXECABORT would say that the block is at fault
		c.exec(op, doubt)
	case doubt != nil && slices.Contains(subscribeSpecs, parsed.Spec):
		c.refuseSubscription(op, command.Error(doubt.Error()))
	case err != nil:
		c.handleInvalid(op, parsed, args, err)
	case c.isSubscriber() && c.answerSubscriber(op, parsed):
	case transaction.Queues(parsed.Spec):
		c.queue(op, parsed)
	case !parsed.Spec.Is(command.Local):
		op.Takes, op.returnsData, op.isScript = parsed.Takes(), parsed.MayOutgrow(), parsed.IsWritingScript()
		c.noteWrite(parsed.Writes() && !op.hasID, op.Takes && (!parsed.TakesAndUpdates() || c.MayPark(parsed)))
		if op.Takes && parsed.IsRevocable() {
			op.noteRemoval()
			op.notePop(parsed)
		}
		op.increments = parsed.Spec.Is(command.IncrementsScore)
		if parsed.Spec.Is(command.ReturnsRange) {
			op.pageBytes = parsed.MostPageBytes()
			op.noteFragile(parsed.Changes())
		}
		if parsed.ScriptMayPublish {
			op.noteAnnouncer()
		}
		op.enterStage(parsed.Staging(), parsed.Key)
		if op.takeTurn() {
			c.handler.Run(op, parsed)
		}
	case parsed.Spec.Is(command.PubSub):
		c.runPubSub(op, parsed)
	case isPipelineDeclaration(args):
		c.declarePipeline(op, args[2])
	case !c.askSession(op, args):
		c.runLocal(op, parsed, args)
	}
	c.endDeclaration()
	return true
}

func (c *Conn) answerStranger(op *Call, parsed *command.Command, args [][]byte) {
	op.invalid = parsed.Spec == nil || !parsed.Spec.Is(command.BeforeAuth)
	if isWatch(parsed.Spec) {
		op.Then = c.failWatch
	}
	c.askSession(op, args)
}

// handleInvalid handles a command that Parse refused.
func (c *Conn) handleInvalid(op *Call, parsed *command.Command, args [][]byte, err error) {
	if command.IsTooLong(err) {
		op.noteOversizedWrite(parsed.Spec)
	} else if errors.Is(err, library.ErrShelfUnavailable) || errors.As(err, new(users.DoubtError)) {
		op.barFollowers()
	}
	switch {
	case parsed.Spec == nil && c.askSession(op, args): // it looks at unknown commands to spot HTTP
	case errors.Is(err, command.ErrCrossSlot) && c.isSubscriber() && c.answerSubscriber(op, parsed):
	case errors.Is(err, command.ErrCrossSlot) && c.addAcrossSlots(op, parsed):
	case errors.Is(err, command.ErrCrossSlot) && !c.session.Transaction.Open() && c.runAcrossSlots(op, parsed):
		c.noteWrite(parsed.Writes() && parsed.RequestID == nil, parsed.IsRevocable() && !parsed.NamesTake)
	default:
		c.refuseCommand(op, parsed.Spec, err)
		c.session.NoteRefusal(parsed.Spec, args)
	}
}

// barFollowers is for a command that is about to be refused unstarted, and will be sent again. Nothing may pass it.
func (op *Call) barFollowers() {
	op.Write, op.spans = true, true // it was never counted as a spanning read
	op.conn.noteDropped()
}

func (c *Conn) runAcrossSlots(op *Call, parsed *command.Command) bool {
	if parsed.IsRevocable() && !parsed.NamesTake {
		op.noteRemoval()
	}
	return c.handler.RunAcrossSlots(op, parsed)
}

// refuseCommand answers a command that will not be run or queued. Spec is nil if the command is unknown.
func (c *Conn) refuseCommand(op *Call, spec *command.Spec, err error) {
	op.invalid = true
	transaction := &c.session.Transaction
	if isWatch(spec) && !transaction.Open() {
		op.Then = c.failWatch
	}
	if spec != nil && spec.Is(command.RunsBlock) {
		op.Answer(transaction.RefuseExec(op.Reply.Body, err))
		return
	}
	op.Answer(transaction.Refuse(op.Reply.Body, err))
}

// askSession reports whether the session could answer the command by itself.
func (c *Conn) askSession(op *Call, args [][]byte) bool {
	reply, handled := c.session.Handle(op.Reply.Body, args)
	if !handled {
		return false
	}
	op.protocol = c.session.Protocol() // HELLO answers in the protocol that it chose
	op.Answer(reply)
	if c.session.Quit() {
		c.stopReading()
	}
	return true
}

// runLocal runs a connection-level command that the session has left.
func (c *Conn) runLocal(op *Call, parsed *command.Command, args [][]byte) {
	transaction := &c.session.Transaction
	switch parsed.Spec.Name {
	case "multi":
		c.multi(op)
	case "discard":
		op.Answer(transaction.Discard(op.Reply.Body))
	case "unwatch":
		transaction.Reset()
		op.Answer(resp.AppendOK(op.Reply.Body))
	case "exec":
		c.exec(op, nil)
	case "info":
		op.Go(false, c.Admin().Info(args))
	case "acl":
		op.AnswerAside(c.Admin().ACL(args))
	case "client":
		c.client(op, args)
	case "slowlog":
		op.AnswerAside(c.Admin().SlowLog(args))
	case "config":
		op.AnswerAside(c.Admin().Config(args))
	case "script":
		c.script(op, parsed)
	case "watch":
		c.watch(op, parsed.Args[1:])
	default:
		c.handler.Run(op, parsed)
	}
}
