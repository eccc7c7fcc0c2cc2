package coordinator

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// These recipes are for commands that treat each key by itself.

// tryParts runs the command on each slot's keys. If it can't be split, its only reply is the error.
func (a *attempt) tryParts(cmd *command.Command) (parts []command.Part, replies [][]byte) {
	parts, err := cmd.PartsBySlot()
	if err != nil {
		return nil, [][]byte{errorReply(err)}
	}
	commands := make([]*command.Command, len(parts))
	for i, part := range parts {
		commands[i] = parse(cmd.ArgsFor(part.Keys...))
	}
	return parts, a.try(commands...)
}

func splitAndMerge(a *attempt, cmd *command.Command) []byte {
	parts, replies := a.tryParts(cmd)
	switch failure := firstError(replies); {
	case failure != nil:
		return failure
	case cmd.Spec.Merge == command.MergeOK:
		return replies[0]
	case cmd.Spec.Merge == command.MergeSum:
		var sum int64
		for _, reply := range replies {
			sum += valueOf(reply).Int
		}
		return resp.AppendInt(nil, sum)
	}
	values := make([][]byte, 1+cmd.KeyCount())
	values[0] = resp.AppendArray(nil, cmd.KeyCount())
	for i, part := range parts {
		rest, _ := resp.ArrayElements(replies[i])
		for _, key := range part.Keys {
			values[1+key], rest, _ = resp.CutValue(rest)
		}
	}
	return slices.Concat(values...)
}

func setAllOrNone(a *attempt, cmd *command.Command) []byte {
	mark := len(a.calls)
	_, replies := a.tryParts(cmd)
	for _, reply := range replies {
		if resp.IsError(reply) || valueOf(reply).Int == 0 {
			a.undo(mark)
			return reply
		}
	}
	return replies[0]
}

func popFromFirst(a *attempt, cmd *command.Command) (reply []byte) {
	for key := range cmd.KeyCount() {
		if reply = a.try(parse(cmd.ArgsFor(key)))[0]; valueOf(reply).Kind != resp.Null {
			break
		}
	}
	return reply
}
