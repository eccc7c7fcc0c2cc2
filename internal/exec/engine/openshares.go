package engine

import (
	"fmt"
	"math"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file applies open shares, and the calls that run ahead of them. Package twophase has the rules, G1 to G6.

// openShare ends a Prepare whose lock is among the records. The trial only keeps out a share that would pass a limit
// even now. The attempt is remembered at its Finish, and until then by its lock.
func (x *execution) openShare(lock *twophase.Lock, blocks *twophase.Records) (twophase.Outcome, error) {
	vote, err := x.vote(lock)
	x.tx.SetBlocks(blocks)
	if x.voteSpan = (twophase.Span{From: x.tx.Time()}); vote == twophase.Agreed {
		vote = twophase.Opened
	}
	return vote, err
}

// reach moves the partition's time on to a block's, unless that shows a step of the clocks. It returns the latter on the partition's own line.
func (x *execution) reach(time int64) (ownTime int64) {
	return x.tx.Reach(min(time, max(x.entry.Time+mostLead, x.tx.Time())))
}

// addOrder completes the answer for a committed attempt, if its shares are open.
func (x *execution) addOrder(answer *twophase.Answer) {
	blocks := x.tx.Blocks()
	if commit := blocks.CommitOf(x.call.Step); commit != nil && commit.Time != 0 {
		answer.Outcome, answer.Order = twophase.Ordered, blocks.OrderOf(commit)
	}
}

// finishOpenShare runs or drops a share, or answers Locked if its turn has not come.
func (x *execution) finishOpenShare(lock *twophase.Lock) (twophase.Outcome, error) {
	s, blocks := x.call.Step, x.partition.Blocks()
	if !s.Commit {
		x.tx.SetBlocks(blocks.WithoutOpen(lock, 0))
		return twophase.Done, x.noteAttempt()
	}
	if s.Turn.Time == 0 || blocks.IsEarly(s) {
		return twophase.Locked, nil
	}
	ownTime := max(x.reach(s.Turn.Time), blocks.OwnTimeOf(lock))
	if broken.Rule("G6 a share runs at the time of its Finish") {
		ownTime = x.tx.Terms().OwnTime
	}
	id, _ := requestid.Parse(lock.ID) // it has none if the block only reads
	if lock.ID != nil || lock.Writes || x.reply != nil {
		adoptShare(x.call, lock)
		if lock.IsAlone {
			x.runLoneShare(lock, ownTime, replyLimitOfShare(id))
		} else {
			x.tx.AmongShares(lock, ownTime, func() { x.runOpenShare(replyLimitOfShare(id)) })
		}
	}
	x.tx.SetBlocks(blocks.WithoutOpen(lock, ownTime))
	if lock.ID == nil {
		return twophase.Done, x.noteAttempt()
	}
	return twophase.Done, x.rememberOpenShare(id, lock)
}

func replyLimitOfShare(id requestid.ID) int {
	if id.Keep > 0 {
		return maxKeptReplyBytes
	}
	return 2 * twophase.MaxVoteBytes
}

// runLoneShare runs a share that has held its keys alone, whole and within the limits. Only an expiry can have changed them since
// its trial. If that takes it past a limit, as when a RENAME no longer replaces a long value, it runs as it was tried instead.
func (x *execution) runLoneShare(lock *twophase.Lock, ownTime int64, replyLimit int) {
	defer func() { x.out.Limit, x.metLimit = 0, false }()
	present, timed := x.tx.Terms(), *lock
	timed.Version, timed.SetBack = present.Version, present.SetBack
	for _, timed.OwnTime = range []int64{ownTime, lock.OwnTime} {
		timed.Clock = timed.Time()
		x.out.Discard()
		if x.runShare(&timed, replyLimit) == twophase.Agreed {
			return
		}
		x.tx.StartOver()
		x.tx.Reach(present.OwnTime - present.SetBack)
	}
	x.logTornShare(lock)
}

const (
	errReadOutgrown = "OOM this read's reply has grown past %d bytes while its block was under way; the block's other commands have run"
	errReadTooLate  = "OOM this block's keys have grown while it was under way, and it has looked at too many elements for this read; its writes have run"
)

// runOpenShare refuses nothing, since the block has committed. Only a read can fail: for its size, or once the share has used up its visits.
func (x *execution) runOpenShare(limit int) {
	x.tx.LiftLimits()
	x.tx.LimitDisk(math.MaxInt64 / 2)
	x.scope.Now = x.tx.Time()
	commands := x.call.Commands
	replies := resp.AppendArray(make([]byte, 0, 128), len(commands))
	for i := range x.commandsAhead(commands) {
		mayFail := !commands[i].Spec.Is(command.Write | command.Brief)
		if mayFail && x.tx.IsPastVisitLimit() {
			replies = resp.AppendError(replies, errReadTooLate)
			continue
		}
		x.out.Discard()
		if x.out.Limit = 0; mayFail {
			x.out.Limit = max(limit-len(replies), briefReplyBytes)
		}
		if x.dispatch(&commands[i]); x.out.OverLimit() {
			replies = resp.AppendError(replies, fmt.Sprintf(errReadOutgrown, limit))
		} else {
			replies = append(replies, x.out.Body...)
		}
	}
	x.out.Discard()
	x.out.Limit, x.out.Body = 0, append(x.out.Body, replies...)
}

// requestOfShare returns the request under which a slot keeps the replies of a Finish's share, for as long as its block's request ID lasts (G5).
func (x *execution) requestOfShare(keep int64, owner requestid.Owner) idtable.Request {
	request := attemptOf(x.call.Step)
	request.Era, request.Keep, request.Owner = x.partition.RequestIDs().Era(), keep, owner
	return request
}

// rememberOpenShare ends the call's pauses, and stores its output.
func (x *execution) rememberOpenShare(id requestid.ID, lock *twophase.Lock) error {
	requests := []idtable.Request{x.requestOfShare(id.Keep, lock.Owner)}
	_, generated := id.Era()
	requests[0].Private = generated && lock.HoldsData
	if x.reply != nil {
		x.idQuotas.noteReply(len(x.out.Body))
	}
	if id.Keep > 0 {
		x.dateKept(&requests[0], nil)
	}
	x.tx.PrepareEnd(len(x.out.Body))
	x.remembered = true
	record := idtable.Record{Request: requests[0], Reply: broken.If("G5 a share keeps no replies", nil, x.out.Body)}
	if err := x.partition.RequestIDs().Import(record); err != nil || id.Keep == 0 {
		return err
	}
	return x.noteAttempt() // T4
}

// repeatOpenShare answers a Finish whose share has gone.
func (x *execution) repeatOpenShare() error {
	if x.reply == nil {
		return nil
	}
	outcome, stored, err := x.lookUpID(x.partition, new(x.requestOfShare(x.call.Step.Keep, x.call.Step.Sender)), x.entry.Time)
	if err != nil || outcome != idtable.Stored {
		return err
	}
	return x.repeat(stored)
}

// passage returns nil unless the call runs ahead of the shares that hold its keys.
func (x *execution) passage(c *call.Call) *twophase.Lock {
	if c.PassesAfter == 0 {
		return nil
	}
	return x.tx.Blocks().Passage(&c.Call)
}

// runAhead is runCommands for a call that may do so. If its keys' holders are not as the gate expected, it meets their locks.
func (x *execution) runAhead(c *call.Call) (settled bool) {
	passage := x.passage(c)
	if passage == nil {
		return x.runCommands(c)
	}
	ownTime := broken.If("G6 a call runs ahead at its own time", x.tx.Terms().OwnTime, passage.OwnTime)
	x.tx.AmongShares(passage, ownTime, func() {
		if c.Inputs == nil || c.Inputs.Now == 0 {
			x.scope.Now = x.tx.Time()
		}
		settled = x.runCommands(c)
	})
	return settled
}
