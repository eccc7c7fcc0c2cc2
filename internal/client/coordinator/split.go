package coordinator

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// These recipes are for commands that treat each key by itself.

// A split is such a command as a call for each of its slots.
type split struct {
	*command.Command
	parts []command.Part
	// first is the number of the first part's call.
	first int
	// err says why it has no parts.
	err error
}

func (a *attempt) queueParts(cmd *command.Command) split {
	s := split{Command: cmd, first: len(a.calls)}
	s.parts, s.err = cmd.PartsBySlot()
	for _, part := range s.parts {
		a.queueLocking(parse(cmd.ArgsFor(part.Keys...)))
	}
	return s
}

// repliesOf returns the votes for the parts, or only the error of a command that has none.
func (a *attempt) repliesOf(s split) (replies [][]byte) {
	if s.err != nil {
		return [][]byte{errorReply(s.err)}
	}
	return a.takeReplies(s.first, s.first+len(s.parts))
}

func splitAndMerge(a *attempt, cmd *command.Command) []byte {
	s := a.queueParts(cmd)
	a.awaitVotes()
	return a.merge(s)
}

// An unmerged is a split whose reply no later command has needed yet. So a block with many takes one round of votes.
type unmerged struct {
	split
	reply int
}

// mergeAll takes back each write that has failed in some slot, before it looks at the votes for the next.
func (a *attempt) mergeAll() {
	for i, u := range a.unmerged {
		if i == 0 {
			a.awaitVotes()
		}
		reply := a.merge(u.split)
		if a.replies[u.reply].given = reply; resp.IsError(reply) {
			a.undoBetween(u.first, u.first+len(u.parts))
			a.awaitVotes()
		}
	}
	a.unmerged = nil
}

func (a *attempt) merge(s split) []byte {
	cmd, parts, replies := s.Command, s.parts, a.repliesOf(s)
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
	s := a.queueParts(cmd)
	a.awaitVotes()
	replies := a.repliesOf(s)
	for _, reply := range replies {
		if resp.IsError(reply) || valueOf(reply).Int == 0 {
			a.undo(s.first)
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
