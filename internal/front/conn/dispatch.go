package conn

import (
	"cmp"
	"context"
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
	if c.isGuest {
		c.screenGuest(args)
		return true
	}
	if c.pushes.IsRelay() {
		c.pushes.QueueForHub(args)
		return true
	}
	if c.Tagged() && (c.declareOrder(args) || c.declareSender(args)) {
		return true
	}
	c.session.Transaction.NoteSent(c.pipe.Count()+1, args)
	if c.ahead.overflow != nil {
		c.ahead.overflow.add(command.Lookup(args[0]), args)
		return true
	}
	if c.IsShedding() && c.joinsRun(args) {
		c.worker.stats.Commands.Add(1)
		return true
	}
	parsed := &c.worker.parsed
	var err error
	*parsed, err = command.Parse(args)
	if parsed.IDWatch != 0 && parsed.SpansSlots() && errors.Is(err, command.ErrBadWatchID) {
		parsed.IDWatch, err = 0, command.ErrCrossSlot // see command/idwatch.go
	}
	c.session.NoteCommand(parsed)
	if parsed.Spec != nil {
		err = cmp.Or(c.session.CheckAccess(parsed.Spec), err)
	}
	c.hasBegun = c.hasBegun || !isGreeting(parsed)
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
	if parsed.Spec != nil && (c.waitsForEarlier(parsed, err) || c.pushesBack(parsed)) {
		return false
	}
	if parsed.Spec != nil && parsed.Spec.Is(command.RunsScript) {
		var ready bool
		if ready, err = c.readyScript(parsed, err); !ready {
			return false
		}
		access.RestrictScript(c.session, parsed, err)
	}
	if c.queuedFunctions != nil && !c.session.Transaction.Open() {
		c.queuedFunctions = nil
	} else if c.queuedFunctions != nil && err == nil && parsed.Spec.Is(command.RunsBlock) {
		var ready bool
		if ready, doubt = c.checkQueuedFunctions(); !ready {
			return false
		}
	}
	c.worker.stats.Commands.Add(1)
	op, transaction := c.NewCall(parsed.Spec, c.session.Protocol()), &c.session.Transaction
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
		if c.describe(op, parsed); op.TakeTurn() {
			c.handler.Run(op, parsed)
		}
	case parsed.Spec.Is(command.PubSub):
		c.runPubSub(op, parsed)
	case isPipelineDeclaration(args):
		if err := c.declarePipeline(args); err != nil {
			op.Refuse(err.Error())
		} else {
			op.Answer(resp.AppendOK(op.Reply.Body))
		}
	case !c.askSession(op, args):
		c.runLocal(op, parsed, args)
	}
	c.endCommand()
	return true
}

// joinsRun refuses a usual command that follows a refusal for overload, by its name and key alone. It reports whether it did.
// Clients send each one several times, so at four times the limit there are a dozen for each that is served.
// One of several keys is not usual, since its refusal must hold back the commands to all their partitions.
func (c *Conn) joinsRun(args [][]byte) bool {
	const unusual = command.Local | command.Wrapper | command.PerPartition | command.CarriesStep | command.FeedsCopies | command.Publishes
	hasID := len(args) > 2 && command.IsWord(args[0], "once")
	if hasID {
		args = args[2:]
	}
	spec := command.Lookup(args[0])
	if spec == nil || spec.Is(unusual) || !spec.Keys.IsOnlyFirst() || len(args) < 2 || spec.Is(command.Write) && !hasID {
		return false
	}
	return !c.session.Transaction.Open() && !c.session.NeedsCheck() && c.doubtWait == nil && c.JoinRun(spec, args[1])
}

func (c *Conn) answerStranger(op *Call, parsed *command.Command, args [][]byte) {
	if parsed.Spec == nil || !parsed.Spec.Is(command.BeforeAuth) {
		op.NoteInvalid()
	}
	if isWatch(parsed.Spec) {
		op.Then = c.failWatch
	}
	c.askSession(op, args)
}

// handleInvalid handles a command that Parse refused.
func (c *Conn) handleInvalid(op *Call, parsed *command.Command, args [][]byte, err error) {
	if command.IsTooLong(err) {
		c.noteTooLarge(op, parsed.Spec, false)
	} else if errors.Is(err, library.ErrShelfUnavailable) || errors.As(err, new(users.DoubtError)) {
		op.StopFollowers()
	}
	switch {
	case parsed.Spec == nil && c.askSession(op, args): // it looks at unknown commands to spot HTTP
	case errors.Is(err, command.ErrCrossSlot) && c.isSubscriber() && c.answerSubscriber(op, parsed):
	case errors.Is(err, command.ErrCrossSlot) && c.addAcrossSlots(op, parsed):
	case errors.Is(err, command.ErrCrossSlot) && !c.session.Transaction.Open() && c.runAcrossSlots(op, parsed):
	default:
		c.refuseCommand(op, parsed.Spec, err)
		c.session.NoteRefusal(parsed.Spec, args)
	}
}

func (c *Conn) runAcrossSlots(op *Call, parsed *command.Command) bool {
	if !c.handler.RunsAcrossSlots(parsed.Spec) {
		return false
	}
	if c.describe(op, parsed); op.TakeTurn() {
		c.handler.RunAcrossSlots(op, parsed)
	}
	return true
}

// refuseCommand answers a command that will not be run or queued. Spec is nil if the command is unknown.
func (c *Conn) refuseCommand(op *Call, spec *command.Spec, err error) {
	op.NoteInvalid()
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
	op.SetProtocol(c.session.Protocol()) // HELLO answers in the protocol that it chose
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
		c.runAside(op, parsed, c.Admin().ACL(args))
	case "client":
		c.client(op, args)
	case "slowlog":
		op.AnswerAside(c.Admin().SlowLog(args))
	case "config":
		op.AnswerAside(c.Admin().Config(args))
	case "script", "function":
		c.script(op, parsed)
	case "watch":
		c.watch(op, parsed.Args[1:])
	default:
		c.handler.Run(op, parsed)
	}
}

// runAside treats a change of users or a flush of scripts as a plain write to every partition. So it does not start long after its
// client has left, when it could undo a later change, and its refusal stops the changes behind it, which could lock a user out.
func (c *Conn) runAside(op *Call, parsed *command.Command, work func(context.Context) ([]byte, error)) {
	if !c.changesSettings(parsed) {
		op.AnswerAside(work)
		return
	}
	c.pipe.Describe(&op.Command, writeTraits(true, false, false), command.Staging{}, nil)
	if op.TakeTurn() && op.Span(true) {
		op.Go(true, work)
	}
}

var aclSpec = command.Lookup([]byte("acl"))

// changesSettings leaves out Tallow's own client, whose callers share a connection, and whose hang-up cancels all at once.
func (c *Conn) changesSettings(parsed *command.Command) bool {
	return !c.Tagged() && (parsed.ChangesSettings() || parsed.Spec == aclSpec && users.IsChange(parsed.Args))
}

// newCall returns a call that is counted under no command.
func (c *Conn) newCall() *Call { return c.NewCall(nil, c.session.Protocol()) }
