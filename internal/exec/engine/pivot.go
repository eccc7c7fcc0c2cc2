package engine

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// decide applies a Decide or a GiveUp. Whatever does not commit is barred for good, so the answer is the pivot's last word (T7).
func (x *execution) decide() (twophase.Outcome, error) {
	c, s := x.call, x.call.Step
	if s.IsTrial {
		return x.tryPivot(), nil
	}
	var requests []idtable.Request
	if c.RequestID != nil {
		requests = x.requestsOf(c, x.scope.Level())
	}
	mayRun, err := x.answerIfKnown(requests) // T9
	if mayRun = mayRun && s.Kind == twophase.Decide; mayRun {
		mayRun, err = x.isNewAttempt()
	}
	switch {
	case err != nil:
		return 0, err
	case mayRun && x.runPivot(requests):
		if requests == nil && s.IsOpen && x.scope.Level() >= sinceReadsCommitOnce { // no request ID keeps a repeat from running
			err = x.noteAttempt()
		}
		return twophase.Committed, err
	case x.partition.Blocks().CommitOf(s) != nil,
		broken.Rule("T5 a retry counts as committed with its request ID") && !mayRun && len(x.out.Body) > 0 && !resp.IsError(x.out.Body):
		return twophase.Committed, nil
	case x.overGrant, x.lacksAnswers:
		return 0, nil // it is logged again
	case x.metLock && x.lackingKey != nil && x.holdOfPivot() != nil:
		x.out.Body = append(x.out.Body[:0], x.lackingKey...)
		return twophase.LacksKey, x.noteAttempt()
	case x.metLock:
		if broken.Rule("T7 a decision that meets a lock bars nothing") {
			return twophase.Locked, nil
		}
		return twophase.Locked, x.noteAttempt()
	case x.mistimed:
		return twophase.Mistimed, x.noteAttempt()
	}
	if broken.Rule("T7 giving up bars nothing") {
		return twophase.Aborted, nil
	}
	return twophase.Aborted, x.noteAttempt()
}

// answerIfKnown gives the reply that a block's request ID calls for, unless that is new or there is none.
func (x *execution) answerIfKnown(requests []idtable.Request) (isNew bool, err error) {
	if requests == nil {
		return true, nil
	}
	outcome, stored, err := x.lookUp(x.partition, requests, x.entry.Time)
	if err != nil || outcome == idtable.New {
		return err == nil, err
	}
	if broken.Rule("T9 the pivot ignores the request ID") {
		return true, nil
	}
	if err := x.answerKnown(outcome, stored); err != nil || outcome != idtable.Stored {
		return false, err
	}
	return false, x.prolongPart(requests[0], stored)
}

// runPivot runs the pivot's share of a new attempt, and reports whether the block has committed.
func (x *execution) runPivot(requests []idtable.Request) (committed bool) {
	s := x.call.Step
	if s.IsOpen && !broken.Rule("G6 a decision is earlier than a Prepare") {
		x.reach(s.Span.From)
	}
	if !x.executePivot() {
		return false
	}
	if x.mistimed = !s.IsOpen && !x.pivotIsInTime() && !broken.Rule("T14 the pivot needs no instant in common with the votes"); x.mistimed {
		x.tx.RollBack()
		x.out.Discard()
		return false
	}
	failed := resp.IsError(x.out.Body)
	switch {
	case len(s.Refusal) > 0 && (!failed || x.failedAt >= s.RefusalAfter):
		x.tx.RollBack()
		x.out.Discard()
		x.out.Stored(s.Refusal)
	case !failed:
		committed = true
		if s.IsOpen {
			x.out.Body = twophase.Receipt{Attempt: s.Attempt, Replies: x.out.Body}.Append(x.out.Body[:0])
		} else {
			x.joinReplies(s)
		}
		if x.refusesLongKeptDecision() {
			return false
		}
		if len(s.Writers) > 0 && !x.recordCommit() {
			return false
		}
	}
	if requests != nil {
		x.remember(requests, x.out.Body)
	}
	return committed
}

// recordCommit takes the call back, with no reply, if the partition has no room for another record.
func (x *execution) recordCommit() (recorded bool) {
	blocks := x.partition.Blocks()
	if !blocks.AdmitsCommit() {
		x.tx.RollBack()
		x.out.Discard()
		return false
	}
	var time int64
	if x.call.Step.IsOpen {
		time = max(x.tx.Time(), 1)
	}
	x.tx.SetBlocks(blocks.WithCommit(x.call.Step, time))
	return true
}

// joinReplies turns the array of the share's replies into the reply of the whole block.
func (x *execution) joinReplies(s *twophase.Step) {
	own, _ := resp.ArrayElements(x.out.Body)
	own = x.tx.Clone(own)
	x.out.Discard()
	x.out.Stored(s.Around[0])
	for i, pieces := 0, s.Around[1:]; len(pieces) > 0; i++ {
		var reply []byte
		if reply, own, _ = resp.CutValue(own); s.Shows(i) {
			x.out.Stored(reply)
			x.out.Stored(pieces[0])
			pieces = pieces[1:]
		}
	}
}
