package coordinator

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// An Interpreter runs the script of a command, and returns its protocol-neutral reply. It passes each of the script's
// commands to call, whose panics it must let through. With an error, the whole block changes nothing.
type Interpreter func(script *command.Command, seed uint64, call func(*command.Command) []byte) ([]byte, error)

// reachedPivot is the panic that ends the coordinator's part of a script.
type reachedPivot struct{}

// runScript leaves a script's writes in place after its own error, as a node does.
func (a *attempt) runScript(script *command.Command) []byte {
	defer catch(reachedPivot{})
	var locked [][]byte
	endsAtPivot := a.endsAtPivot(script)
	for key := range script.Keys() {
		if !endsAtPivot || !a.isInPivot(key) {
			locked = append(locked, key)
			a.queueLocking(holding(key))
		}
	}
	a.scripts++
	ending := twophase.Ending{Seed: xxh3.Hash(a.scratchName) + a.scripts}
	reply, err := a.Interpreter(script, ending.Seed, func(cmd *command.Command) []byte {
		if a.endsAtPivot(cmd) {
			a.endScript(script, ending)
		}
		hash, reply := twophase.HashOfCall(cmd.Args), a.runForScript(locked[0], cmd)
		if command.RefusalIn(reply) == command.Withheld {
			a.quit(reply)
		}
		ending.Voted = append(ending.Voted, twophase.VotedCall{Hash: hash, Reply: reply})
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

// endScript does not return. The pivot's key stands in for the script's others, since a step may name only keys of its slot.
func (a *attempt) endScript(script *command.Command, ending twophase.Ending) {
	local := parse(script.ArgsRenaming(func(key []byte) []byte {
		if a.isInPivot(key) {
			return key
		}
		return a.pivot().key
	}))
	ending.Keys, _ = script.ScriptInput()
	local.Strict = script.Strict
	a.leaveToPivot(local, ending)
	panic(reachedPivot{})
}

// runForScript runs a command without keys in the slot of home, which the script has locked.
func (a *attempt) runForScript(home []byte, borrowed *command.Command) []byte {
	args := make([][]byte, len(borrowed.Args))
	for i, arg := range borrowed.Args {
		args[i] = bytes.Clone(arg)
	}
	switch cmd := parse(args); {
	case cmd.Spec.Is(command.ReadsVersion) && slices.ContainsFunc(slices.Collect(cmd.Keys()), a.mayHaveChanged):
		a.quit(errorReply(errVersionUnsettled))
	case cmd.Spec.DescribesSubscriptions():
		return a.try(parse(append([][]byte{[]byte("EVAL_RO"), []byte(callingScript), []byte("1"), home}, args...)))[0]
	case !cmd.HasKey:
		i := a.queueIn(a.shareOf(home), cmd)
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
