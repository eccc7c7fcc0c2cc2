package engine

import (
	"fmt"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const errConflict command.Error = "CONFLICT the key is not at the version that IFVERSION names"

// executeInGrant is execute for an entry. It sets overGrant, and leaves no output, if the grant does not cover the call.
func (x *execution) executeInGrant(c *call.Call) (settled bool) {
	switch {
	case c.PopName != nil:
		x.conduct.isWatched = !hasSurePop(c)
		settled = x.executeProvisionally(c)
	case c.IsOnTrial:
		x.conduct.isWatched = true
		settled = x.executeOnTrial(c)
	default:
		x.conduct.isWatched = c.RunsScripts() && x.reply != nil && x.scope.Level() < sinceRunsTellPops // only to report it
		settled = x.execute(c)
		x.reportConduct()
	}
	if x.lacksAnswers || x.isTakenBack || x.metLock && x.scope.Level() >= sinceLockSkipsGrant {
		return false
	}
	if x.metLimit {
		x.stopBehindScript(c)
	}
	if !c.Writes || !settled && !x.overGrant {
		return settled
	}
	var storedReply int
	if settled && c.RequestID != nil {
		storedReply = len(x.out.Body)
	}
	return x.drawGrant(storedReply)
}

// execute runs a call's commands. As in Redis, one command's error does not stop the rest of a block.
// It returns false if the call was refused for a reason that a retry may not meet.
func (x *execution) execute(c *call.Call) (settled bool) {
	seed := x.scope.Seed
	x.scope.SetInputs(c.Inputs)
	if c.PassesAfter != 0 {
		settled = x.runAhead(c)
	} else {
		settled = x.runCommands(c)
	}
	if x.scope.Unanswered != nil {
		x.undoGuesses(seed)
		return false
	}
	return settled && !x.refusesLongKeptReply(c)
}

func (x *execution) runCommands(c *call.Call) (settled bool) {
	defer x.catchRefusal()
	x.tx.EnforceLimits()
	if !c.IsBlock {
		cmd := &c.Commands[0]
		if !c.Writes && x.reply != nil && x.reply.Lateness.Began != 0 && cmd.Spec.Is(command.ReadsStreams) {
			cmd = x.pinned(cmd)
		}
		if settled = x.runIfVersionHolds(cmd); settled && cmd.Strict {
			_, settled = x.failStrictly(0)
		}
		if resp.IsNull(x.out.Body) && x.reply != nil {
			x.reply.Sequel = x.sequel()
		}
		return settled
	}
	x.failedAt = twophase.AtGuard
	guardsCoverBlock := x.scope.Level() >= sinceGuardsCoverBlock
	if !x.watchesHold(c) {
		x.out.NullArray()
		return !guardsCoverBlock
	}
	if guardsCoverBlock && !x.versionsHold(c.Commands) {
		x.out.Error(errConflict)
		return true
	}
	x.out.Array(len(c.Commands))
	for i := range x.commandsAhead(c.Commands) {
		start := len(x.out.Body)
		// This is the result if the command ends with a panic. Below Level4, such a refusal of a later command is remembered.
		settled = settled && x.scope.Level() < sinceLimitsAreForgotten
		if guardsCoverBlock {
			settled = x.run(&c.Commands[i])
		} else {
			settled = x.runIfVersionHolds(&c.Commands[i])
		}
		if !settled {
			return false
		}
		if c.Commands[i].Strict {
			if failed, settled := x.failStrictly(start); failed {
				x.failedAt = i
				return settled
			}
		}
	}
	return true
}

func (x *execution) runIfVersionHolds(cmd *command.Command) (settled bool) {
	if !x.versionHolds(cmd) {
		x.out.Error(errConflict)
		return true
	}
	return x.run(cmd)
}

// dispatch runs one command of the call, or of one of its scripts.
func (x *execution) dispatch(cmd *command.Command) {
	if x.trace != 0 {
		x.dispatchTraced(cmd)
	} else {
		x.dispatchUntraced(cmd)
	}
}

func (x *execution) dispatchUntraced(cmd *command.Command) {
	x.scope.Seed++
	x.tx.Step(1)
	switch {
	case cmd.Spec.Is(command.RunsScript):
		x.runScript(cmd)
	case x.conduct.isWatched:
		x.dispatchWatched(cmd)
	default:
		x.runCommand(cmd)
	}
}

func (x *execution) runCommand(cmd *command.Command) {
	writes := cmd.Spec.Is(command.Write) && cmd.Spec != command.FlushIDs
	if cmd.KeyCount() > 1 && (writes || x.out.Mode != handler.Muted) {
		x.openKeys(cmd)
	}
	if writes {
		x.runWrite(cmd)
	} else {
		x.runner.Run(&x.scope, cmd, &x.out)
	}
}

// run returns false if the reply has grown too long, and the whole call has been refused.
func (x *execution) run(cmd *command.Command) (settled bool) {
	x.dispatch(cmd)
	if x.out.OverLimit() {
		x.refuse(fmt.Sprintf("OOM the reply of a write would exceed %d bytes, so nothing was changed; ask for less at a time", x.out.Limit))
		return false
	}
	if x.out.Withheld != "" && !x.call.Writes { // within the reply of EXEC, the error would hold nothing back
		x.refuse(string(x.out.Withheld))
		return false
	}
	return true
}

// versionsHold reports whether each command under IFVERSION finds its key at that version.
func (x *execution) versionsHold(commands []command.Command) bool {
	for i := range x.headersAhead(commands) {
		x.tx.Step(1)
		if !x.versionHolds(&commands[i]) {
			return false
		}
	}
	return true
}

func (x *execution) versionHolds(cmd *command.Command) bool {
	return !cmd.HasVersion || x.tx.Key(cmd.Key).Version() == cmd.Version
}

// refusals are the replies to a call that passes a limit, by values.Limit.
var refusals = [...]string{
	values.CallLimit:   "OOM one command or block may change and build %d bytes at most, so nothing was changed; do less at a time",
	values.GrowthLimit: "OOM a sorted set may take %d bytes of memory at most; its members' scores can still change",
	values.VisitLimit:  "OOM one command or block may look at %d elements at most, so nothing was changed; do less at a time",
	values.OpenLimit:   "OOM the sorted sets of one command or block may take %d bytes of memory at most, so nothing was changed; use fewer at a time",
}

// catchRefusal ends a call's limits, and the call itself if the meter or a lock has stopped it. Other panics go on.
func (x *execution) catchRefusal() {
	x.tx.LiftLimits()
	switch cause := recover().(type) {
	case nil:
	case values.Refusal:
		if x.overGrant = cause.Limit == values.DiskLimit; !x.overGrant {
			x.refuse(fmt.Sprintf(refusals[cause.Limit], cause.Value))
		}
	case scriptStopped:
		x.refuse(string(cause))
	case values.Locked:
		x.meetLock(cause.Key)
	default:
		panic(cause)
	}
}

// refuse undoes the whole call, so that nothing is removed that the client is never shown.
func (x *execution) refuse(message string) {
	x.stats.Refusals++
	x.metLimit = command.Error(message).Refusal() == command.Withheld
	x.out.Discard()
	x.takeBack()
	x.out.Error(command.Error(message))
}
