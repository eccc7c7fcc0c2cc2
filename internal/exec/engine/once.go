package engine

import (
	"bytes"
	"context"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const (
	errIDReused  command.Error = "IDREUSED this request ID was used with another command on this key"
	errIDExpired command.Error = "IDEXPIRED this request ID is too old to be remembered; " +
		"this attempt changed nothing, but an earlier one may have run, so do not resend it under a new ID"
)

// executeOnce runs the call only if its request ID is new. Every replica stores
// the reply along with the changes, so it goes wherever the data goes.
func (x *execution) executeOnce(c *call.Call, p *values.Partition, now int64) error {
	requests := x.requestsOf(c, p.Settings().Level)
	outcome, stored, err := x.lookUp(p, requests, now)
	if err != nil {
		return err
	}
	if lock := p.Blocks().LockOfPop(&c.Call); lock != nil {
		x.repeatPop(c, lock)
		return nil
	}
	if outcome == idtable.New && watchesID(c) {
		x.out.Stored(resp.AppendOK(nil))
		x.tx.PrepareEnd(0)
		return nil
	}
	if outcome == idtable.New && c.Resent {
		if outcome, stored, err = x.earlierRefusal(c, &requests[0], now); err != nil {
			return err
		}
		if outcome == idtable.Stored && x.scope.Level() >= sinceRefusedResendsStop {
			x.stopBehindScript(c) // what the lost attempt held back has been resent too
			x.stopBehindResend(c)
		}
	}
	if outcome == idtable.New {
		if refused, err := x.refusesWithdrawn(c); refused || err != nil {
			return err
		}
		return x.executeNew(c, p, requests, now)
	}
	if outcome == idtable.Reused && x.mayBeUsedAcrossSlots(requests[0]) {
		x.out.Error(command.ErrIDUsedAcrossSlots)
		return nil
	}
	if err := x.answerKnown(outcome, stored); err != nil || outcome != idtable.Stored {
		return err
	}
	return x.prolongPart(requests[0], stored)
}

// mayBeUsedAcrossSlots reports whether a request that is refused has met a referral, or a record of the same commands with another owner.
// Steps have an owner where a call of one slot has none.
func (x *execution) mayBeUsedAcrossSlots(request idtable.Request) bool {
	if x.reply == nil || x.scope.Level() < sinceIDsHaveOwners {
		return false
	}
	request.Owner = requestid.Unowned
	for _, request.Fingerprint = range [...]uint64{request.Fingerprint, twophase.AnyCommands} {
		if outcome, _, _ := x.lookUpID(x.partition, &request, x.entry.Time); outcome == idtable.Stored { // after an error the plain refusal will do
			return true
		}
	}
	return false
}

// earlierRefusal returns one that a resent call must get again, or else idtable.New.
// A lost attempt may have been refused with later writes in the log behind it. This one must not run after those.
func (x *execution) earlierRefusal(c *call.Call, request *idtable.Request, now int64) (idtable.Outcome, *idtable.Reply, error) {
	p := x.partition
	if namesItsScript(c, p) {
		if outcome, stored, err := x.lookUpID(p, new(request.OfUnknownScript()), now); outcome == idtable.Stored || err != nil {
			return outcome, stored, err
		}
	}
	outcome, stored, err := x.lookUpID(p, new(request.OfRefusal()), now)
	if outcome != idtable.Stored || err != nil {
		return idtable.New, nil, err
	}
	return outcome, stored, nil
}

// stopBehindResend follows a refusal that leaves the call's request ID unused. If the call is a resend, its first attempt
// may still be on its way, and may then run. So the writes that were sent behind the resend must not run now.
// They may be in the log already, so the partition stops, and the primary refuses them as it logs the others again.
func (x *execution) stopBehindResend(c *call.Call) {
	if (c.Resent || c.IDWatch != 0) && x.scope.Level() >= sinceRefusedResendsStop {
		x.stopBehindRefusal()
		x.idWatches.end(c, x.partition)
	}
}

// namesItsScript reports whether a call's NOSCRIPT is stored apart, where the same call with the script's text does not look.
func namesItsScript(c *call.Call, p *values.Partition) bool {
	return !c.IsBlock && c.Commands[0].Spec.Is(command.NamesScript) && p.Settings().Level >= sinceNoscriptIsApart
}

// answerKnown answers a call whose request ID keeps it from running.
func (x *execution) answerKnown(outcome idtable.Outcome, stored *idtable.Reply) error {
	switch outcome {
	case idtable.Stored:
		x.stats.Retries++
		return x.repeat(stored)
	case idtable.Reused:
		x.out.Error(errIDReused)
	default:
		x.out.Error(errIDExpired)
	}
	return nil
}

func (x *execution) executeNew(c *call.Call, p *values.Partition, requests []idtable.Request, now int64) error {
	x.out.Mode = handler.Whole
	seed := x.scope.Seed
	settled := x.executeInGrant(c) && !x.waitsAgain()
	lacksScript := x.lacksScript && namesItsScript(c, p)
	if !settled && (!isPinnedRead(c, p) || lacksScript) && !x.overGrant && !x.lacksAnswers && resp.IsError(x.out.Body) {
		x.stopBehindResend(c)
	}
	if x.overGrant || x.lacksAnswers { // it will be applied again, and must then find no trace of itself
		x.tx.PrepareEnd(0)
		return nil
	}
	stored := x.out.Body
	if x.reply != nil && isPinnedRead(c, p) && (c.IsMark() && !x.putsOffPull(c, settled) || !settled) {
		stored = bytes.Clone(stored)
		x.readAgain(c, seed, stored)
	}
	x.spillIfCrowded()
	if settled && !x.isProvisional || isPinnedRead(c, p) && !lacksScript {
		requests[0].Private = x.isPrivate(c, p)
		x.remember(requests, stored)
		return nil
	}
	if resp.IsError(stored) && p.Settings().Level >= sinceRefusalsAreStored {
		refusal := requests[0].OfRefusal()
		if lacksScript {
			refusal = requests[0].OfUnknownScript()
		}
		outcome, _, err := x.lookUpID(p, &refusal, now)
		if err != nil {
			return err
		}
		if outcome == idtable.New {
			x.remember([]idtable.Request{refusal}, stored)
			return nil
		}
	}
	x.tx.PrepareEnd(0)
	return nil
}

// isPinnedRead reports whether a call with a request ID is one read. Even its
// refusal is remembered, since another attempt would see the writes sent behind it.
func isPinnedRead(c *call.Call, p *values.Partition) bool {
	return !c.IsBlock && !c.Commands[0].Spec.Is(command.Write) && p.Settings().Level >= sinceRefusalsAreStored
}

// isPrivate reports whether a call's reply may hold data, under an ID that the Go client or the gateway has made.
func (x *execution) isPrivate(c *call.Call, p *values.Partition) bool {
	for i := range c.Commands {
		x.tx.Step(1)
		if cmd := &c.Commands[i]; cmd.Takes() || cmd.ReadsData() || cmd.OnlyReads() && p.Settings().Level >= sincePrivateSorts {
			_, generated := c.ID.Era()
			return generated && p.Settings().Level >= sincePrivateReplies
		}
	}
	return false
}

// remember ends the call's pauses, and stores its reply.
func (x *execution) remember(requests []idtable.Request, reply []byte) {
	ids := x.partition.RequestIDs()
	if x.reply != nil {
		x.idQuotas.noteReply(len(reply))
	}
	if requests[0].Keep > 0 {
		for i := range requests {
			x.dateKept(&requests[i], reply)
		}
	}
	if len(reply) >= records.LongReplyBytes && requests[0].Keep == 0 {
		parts := x.tx.PutReply(requests[0], reply)
		x.tx.PrepareEnd(0)
		x.remembered = true
		ids.RecordParts(requests[0], parts)
	} else if x.unrecorded != nil {
		x.tx.PrepareEnd(len(reply))
		x.unrecorded.add(ids, &requests[0], reply) // a call with one key has no second
	} else {
		x.tx.PrepareEnd(len(reply))
		x.remembered = true
		ids.Record(&requests[0], reply)
	}
	for i := 1; i < len(requests); i++ {
		ids.Record(&requests[i], nil)
	}
}

// repeat answers a retry, if anyone waits for it.
func (x *execution) repeat(stored *idtable.Reply) error {
	switch {
	case x.reply == nil:
		return nil
	case !stored.AtHand():
		return x.repeatSlowly(stored)
	}
	reply, err := stored.Bytes()
	x.out.Stored(reply)
	x.spillIfCrowded()
	return err
}

func (x *execution) repeatSlowly(stored *idtable.Reply) error {
	var reply []byte
	var err error
	x.tx.OffCore(func(context.Context) { reply, err = stored.Bytes() })
	x.out.Body = reply
	x.spillIfCrowded()
	return err
}
