package twophase

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A node runs a Peek as an ordinary read. So it waits for locks, takes none, and logs nothing.

// MayPeek reports whether a command only reads, and only the keys that it names.
func MayPeek(cmd *command.Command) bool {
	isGuarded := cmd.Strict || cmd.HasVersion
	return cmd.HasKey && !isGuarded && !cmd.Writes() && !cmd.Spec.Is(command.Write|command.RunsScript|command.FollowsPatterns|command.Blocks)
}

// ReadOfPeek returns the payload of the block that a checked Peek stands for: its share, and then WATCHTOKEN for its commands' keys.
func ReadOfPeek(share *command.Call) ([]byte, error) {
	var block command.Block
	for _, watch := range share.Watches {
		if err := block.Watch(watch.Key, watch.Token); err != nil {
			return nil, err
		}
	}
	asking := [][]byte{[]byte("WATCHTOKEN")}
	for _, cmd := range share.Commands {
		if err := block.Add(cmd); err != nil {
			return nil, err
		}
		asking = slices.AppendSeq(asking, cmd.Keys())
	}
	if len(share.Commands) == 0 {
		return block.AppendPayload(nil), nil
	}
	tokens, err := command.Parse(asking)
	if err == nil {
		err = block.Add(tokens)
	}
	return block.AppendPayload(nil), err
}

// AnswerPeek turns that block's reply into the step's, in the same memory. One that is streamed is not whole.
func AnswerPeek(reply []byte, isWhole bool, span Span) []byte {
	answer := Answer{Outcome: Agreed, Span: span}
	switch {
	case resp.IsError(reply):
		return reply
	case !isWhole || len(reply) > MaxVoteBytes:
		reply, answer.Outcome = reply[:0], Refused
	case resp.IsNull(reply):
		reply, answer.Outcome = reply[:0], Ended
	}
	return resp.WrapInBulk(answer.AppendTrailer(reply))
}
