package coordinator

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// An Interpreter runs the script of a command, and returns its protocol-neutral reply. It passes each of the script's
// commands to call, whose panics it must let through. With an error, the whole block changes nothing.
type Interpreter func(script *command.Command, seed uint64, call func(*command.Command) []byte) ([]byte, error)

// runScript leaves a script's writes in place after its own error, as a node does.
func (a *attempt) runScript(script *command.Command) []byte {
	for key := range script.Keys() {
		a.queueLocking(holding(key))
	}
	a.scripts++
	reply, err := a.Interpreter(script, xxh3.Hash(a.scratchName)+a.scripts, func(cmd *command.Command) []byte {
		reply := a.runForScript(script, cmd)
		if command.RefusalIn(reply) == command.Withheld {
			a.quit(reply)
		}
		return reply
	})
	switch {
	case err == nil:
		return reply
	case a.Bare || !errors.Is(err, command.ErrNoScript):
		a.quit(errorReply(err))
	}
	return errorReply(err)
}

func (a *attempt) runForScript(script, borrowed *command.Command) []byte {
	args := make([][]byte, len(borrowed.Args))
	for i, arg := range borrowed.Args {
		args[i] = bytes.Clone(arg)
	}
	switch cmd := parse(args); {
	case cmd.Spec.Is(command.ReadsVersion) && slices.ContainsFunc(slices.Collect(cmd.Keys()), a.mayHaveChanged):
		a.quit(errorReply(errVersionUnsettled))
	case cmd.Spec.DescribesSubscriptions():
		return a.try(parse(append([][]byte{[]byte("EVAL_RO"), []byte(callingScript), []byte("1"), script.Key}, args...)))[0]
	case !cmd.HasKey: // the script's own slot is locked already, which the pivot's need not be
		i := a.queueIn(a.shareOf(script.Key), cmd)
		a.awaitVotes()
		return a.calls[i].reply
	case !cmd.SpansSlots():
		return a.try(cmd)[0]
	case Supports(cmd.Spec):
		return a.runAcrossSlots(cmd)
	}
	return errorReply(command.ErrCrossSlot)
}

// callingScript has a node run a command that only scripts may call.
const callingScript = "return redis.pcall(unpack(ARGV))"

// A changed key takes the version of its share's last round, which may be yet to come.
const errVersionUnsettled command.Error = "CROSSSLOT a script whose keys span slots can't read the VERSION of a key after a write to it, " +
	"so nothing was changed; send VERSION after the script in one MULTI block, or give its keys one {hash tag}"

// mayHaveChanged reports whether a call so far writes to a key. A script within one slot need not name it.
func (a *attempt) mayHaveChanged(key []byte) bool {
	slot := clustermap.SlotOf(key)
	return slices.ContainsFunc(a.calls, func(c call) bool {
		if c.share.slot != slot || !c.Changes() {
			return false
		}
		for named := range c.Keys() {
			if bytes.Equal(named, key) {
				return true
			}
		}
		return c.Spec.Is(command.RunsScript)
	})
}
