package engine

import (
	"cmp"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file is the replicas' part in telling scripts about subscribers. See command.ScriptInputs.

// repeatDraw follows the making of a call's scope.
func (x *execution) repeatDraw() {
	if b, s := x.call.Inputs, &x.scope; b != nil {
		s.Seed, s.SeedVersion, s.Now = cmp.Or(b.Seed, s.Seed), b.SeedVersion, cmp.Or(b.Now, s.Now)
	}
}

// undoGuesses takes back a run that has lacked an answer, with any limit or lock that its guesses have led it to.
// Unless it is fenced, a write then stops the partition as it would for a lock, so that its pipeline does not pass it while the primary asks.
func (x *execution) undoGuesses(seed uint64) {
	c, s := x.call, &x.scope
	x.overGrant, x.metLimit, x.metLock, c.LockedKey = false, false, false, nil
	if c.Inputs != nil && c.Inputs.Failure != "" {
		x.refuse(string(c.Inputs.Failure))
		return
	}
	if c.Step != nil && c.Step.Kind.Settles() { // only a share that never voted for its block lacks an answer by now
		x.refuse(string(command.ErrBadStep))
		return
	}
	x.out.Discard()
	x.lacksAnswers = true
	x.takeBack()
	if x.reply != nil {
		x.reply.Inquiry = &call.Inquiry{Questions: s.Unanswered, Draw: command.Draw{Seed: seed, SeedVersion: cmp.Or(s.SeedVersion, x.tx.SeedVersion()), Now: s.Now}}
	}
	switch {
	case !c.Writes || c.Step != nil && c.Step.Kind != twophase.Decide:
	case !c.IsFenced():
		x.stopPartition()
	case x.reply != nil:
		x.reply.PutOff = true
	}
}

// shareInputs returns a Prepare's lock with the answers of the entry, and gives the call those of that lock. An earlier
// round or copy has the last word, since the coordinator may have its vote, which further answers can't change.
func (x *execution) shareInputs(lock, earlier *twophase.Lock) *twophase.Lock {
	c := x.call
	if earlier == nil || !runsScript(c) {
		return lock
	}
	var before command.Call
	_ = before.Decode(earlier.Payload) // the lock was made from it
	if before.Inputs == nil && c.Inputs == nil {
		return lock
	}
	c.Inputs = before.Inputs.Extended(c.Inputs)
	if lock == earlier {
		return lock.WithPayload(before.WithInputs(earlier.Payload, c.Inputs))
	}
	return lock.WithPayload(c.WithInputs(c.Payload, c.Inputs))
}
