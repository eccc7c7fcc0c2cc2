package coordinator

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// The keys that a pivot does not hold, such as its hot board, may change between the block's time and its decision. Once that
// has happened, each attempt has the pivot try its share while all else is locked, and takes the time of that trial for the block's.
// A share that only reads then has its replies. One that writes commits only if its decision does the same (T14).

// A trial is an attempt's part in that.
type trial struct {
	// trace is zero until the pivot has been tried.
	trace uint64
	// outcome has the share's replies.
	outcome twophase.Answer
}

// planTrials follows a decision that has lagged in vain. A program has yet to deal its commands out when the time is set, so these stand for them.
func (a *attempt) planTrials() {
	a.tried = slices.AppendSeq([]*command.Command{}, a.pivot().commands)
}

// needsTrial can be true only right after the first votes.
func (a *attempt) needsTrial() bool {
	return a.tried != nil && a.time == 0 && a.pivot().isDeferred && a.spanOfShares().From != 0
}

func (a *attempt) tryPivot() {
	pivot, block := a.pivot(), idleBlocks.Get().(*command.Block)
	defer releaseBlock(block)
	err := pivot.encodeWith(block, slices.Values(a.tried))
	step := twophase.Step{Kind: twophase.Decide, IsTrial: true, MayLag: true, Span: twophase.Span{From: a.spanOfShares().From}, Wait: a.holdsOnlyBelow(pivot.slot)}
	m := pivot.message(step, block)
	if err != nil || len(m.Payload) > command.MaxValueBytes {
		a.refuse(errorReply(errDecisionTooLarge))
		return
	}
	m.IsTrial = true
	a.votesDue++
	a.host.Send(m)
}

func (a *attempt) takeTrial(answer twophase.Answer, d Delivery) {
	if a.phase != preparing {
		return
	}
	a.votesDue--
	switch answer.Outcome {
	case twophase.Tried:
		in := wire.NewReader(answer.Reply)
		a.trace, a.time, a.span, a.outcome = in.Uint(), answer.Span.From, a.span.Meet(answer.Span), answer
		a.outcome.Reply = answer.Reply[len(answer.Reply)-in.Len():]
	case twophase.Refused:
		a.noteRefusal(answer.Reply)
	case twophase.LacksKey:
		a.retryHolding(answer.Reply)
	case twophase.Locked:
		a.abortAlone()
		a.retry(a.nextPause())
	default:
		a.takeError(a.pivot(), d.Err)
	}
	a.advance()
}

// matchesTrial reports whether the pivot's share, now that it is whole, is the one that was tried.
func (a *attempt) matchesTrial() bool {
	return a.trace != 0 && slices.EqualFunc(a.pivot().calls, a.tried, func(i int, cmd *command.Command) bool {
		return slices.EqualFunc(a.calls[i].Args, cmd.Args, bytes.Equal)
	})
}

// adoptTrial makes a trial the pivot's vote, if its share only reads.
func (a *attempt) adoptTrial() {
	if !a.matchesTrial() || resp.IsError(a.outcome.Reply) || slices.ContainsFunc(a.tried, (*command.Command).HasEffect) {
		return
	}
	calls := a.pivot().calls
	for reply := range a.outcome.Replies() {
		a.calls[calls[0]].reply, calls = reply, calls[1:]
	}
	a.pivot().isDeferred = false
}
