package engine

import (
	"bytes"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file applies provisional pops, whose rules package twophase has.

const errPopWithdrawn command.Error = "TRYAGAIN the client of this request has left; it was not run"

// scriptStartWork stands for the time that starting a script takes, which the meter does not count.
const scriptStartWork = 512

// executeProvisionally runs a pop for its reply, undoes it, and locks its keys. The Finish runs it again, or drops it.
// If no lock can hold its outcome, it is final.
func (x *execution) executeProvisionally(c *call.Call) (settled bool) {
	terms, blocks := x.tx.Terms(), x.partition.Blocks()
	terms.Seed, terms.SeedVersion = x.scope.Seed, terms.Version
	terms.DiskBytes = math.MaxInt64 / 2 // this entry draws on the grant for it
	x.out.Mode = handler.Whole          // every replica decides by the reply
	lock := twophase.NewLock(c.Payload, &c.Call, twophase.StepOfPop(&c.Call), terms)
	under := blocks.Under(lock)
	waits := len(under) > 0 || c.Follows != nil
	switch {
	case !waits:
		x.tx.ExpectOnly(lock)
		settled = x.execute(c)
		lock.Work = x.tx.Work()
	case !mayStack(c, under) || c.Follows != nil && blocks.Followed(lock) == nil:
	case terms.Settings.Level < sinceOwnTimesInStacks:
		settled = x.stackAtLevel5(under, lock)
	default:
		settled = x.stack(under, lock)
	}
	x.reportConduct()
	if strays, fit := x.tx.Strays(); settled && fit && x.isRevocable(len(strays) > 0) {
		lock = lock.WithUndeclared(strays)
		if blocks.Admits(lock) {
			if runsScript(c) {
				lock.Work += scriptStartWork
			}
			x.tx.RollBack()
			x.tx.SetBlocks(blocks.WithLock(lock))
			x.isProvisional = true
			return true
		}
		waits = waits || blocks.HasLocks() && terms.Settings.Level >= clustermap.Level6 // for room
	}
	if waits {
		x.putOff()
		return false
	}
	return settled
}

func mayStack(c *call.Call, under []*twophase.Lock) bool {
	isGuarded := len(c.Watches) > 0 || slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.HasVersion })
	return !isGuarded && !twophase.IsFull(under)
}

// stack rehearses a pop on top of others, and reports whether its reply is sure. Each pop runs at the time of its own entry.
// A rehearsal looks at a key's expiry only when it first opens that key, so it is sure only if nothing has expired since.
func (x *execution) stack(under []*twophase.Lock, lock *twophase.Lock) (isSure bool) {
	if slices.ContainsFunc(under, func(other *twophase.Lock) bool { return other.SetBack != lock.SetBack }) {
		return false
	}
	x.tx.AgreeOnDeadlines(lock.Time())
	lock.Work, isSure = x.rehearse(under, lock)
	firstExpiry := x.tx.Deadlines().First
	return isSure && (firstExpiry == 0 || firstExpiry > lock.Time())
}

// isRevocable follows the run of a pop, and reports whether it has taken something, and done only what a lock can hold back.
func (x *execution) isRevocable(hasStrayed bool) bool {
	switch c := x.call; {
	case x.scope.Level() < sinceRunsTellPops:
		return !hasStrayed && x.isRevocableAtLevel6()
	case !x.fitsLock() || resp.IsError(x.out.Body):
		return false
	case x.conduct.isWatched:
		return x.returnsRemoved()
	case c.IsBlock:
		return !resp.IsNull(x.out.Body)
	default: // ZPOPMIN answers an empty array, not a null
		return c.Commands[0].Replaces() || !resp.IsNull(x.out.Body) && !bytes.Equal(x.out.Body, c.Commands[0].ReplyIfAbsent())
	}
}

// rehearse leaves the reply that a pop will have after those under it, and returns the work of its own run. It must be rolled back.
// A reply that depends on a version is not sure, since a key gets only one in a Tx.
func (x *execution) rehearse(under []*twophase.Lock, lock *twophase.Lock) (work int64, isSure bool) {
	left, restoreDisk, isStacked := twophase.MaxVoteBytes, x.tx.SaveDiskMeter(), len(under) > 0
	if x.skipsSamePops(under, lock) {
		under = nil
	}
	x.rehearsing, x.call = x.call, new(call.Call)
	defer func() { x.rehearsing, x.call = nil, x.rehearsing }()
	for _, pop := range append(under, lock) {
		left -= len(x.out.Body)
		x.out.Discard()
		x.tx.ExpectOnly(pop)
		restoreDisk()
		x.call.Reset(pop.Payload)
		adoptShare(x.call, pop)
		before := x.tx.Work()
		if x.scriptHasPopped, x.conduct = false, (conduct{isWatched: x.conduct.isWatched}); left < 0 || !x.executeUnder(pop) {
			return 0, false
		}
		work = x.tx.Work() - before
	}
	return work, !isStacked || !x.tx.HasReadVersion()
}

// skipsSamePops is the quick way to rehearse the usual stack, in which all workers have sent the same pop of one element of a list.
// It trims away what those under a pop will remove, and reports whether it has. Running each would cost the square of the stack's height.
func (x *execution) skipsSamePops(under []*twophase.Lock, lock *twophase.Lock) bool {
	differs := func(other *twophase.Lock) bool { return !bytes.Equal(other.Command, lock.Command) }
	if len(under) == 0 || lock.Command == nil || lock.Settings.Level < clustermap.Level6 || slices.ContainsFunc(under, differs) {
		return false
	}
	cmd := &x.call.Commands[0]
	name, hasCount := cmd.Spec.Name, !cmd.Spec.Is(command.Blocks) && len(cmd.Args) > 2
	isHead := name == "lpop" || name == "blpop"
	if hasCount || !isHead && name != "rpop" && name != "brpop" {
		return false
	}
	x.tx.UnderLock(under[0], func() {
		for i, left := 0, len(under); i < cmd.KeyCount() && left > 0; i++ {
			key := x.tx.Key(cmd.KeyAt(i))
			if key.Type() != values.TypeList {
				continue
			}
			length := key.List().Len()
			count := min(left, length)
			if left -= count; isHead {
				key.List().Trim(count, length)
			} else {
				key.List().Trim(0, length-count)
			}
		}
	})
	return true
}

// putOff takes back a pop that can't have a reply before those under it have their verdicts. The primary starts it again.
func (x *execution) putOff() {
	x.tx.RollBack()
	x.out.Discard()
	x.overGrant, x.metLock, x.metLimit, x.lacksAnswers = false, false, false, false
	if x.reply != nil {
		x.reply.PutOff, x.reply.Inquiry = true, nil
	}
}

func popIn(lock *twophase.Lock) *call.Call {
	pop := new(call.Call)
	pop.Reset(lock.Payload)
	_ = pop.Decode() // the lock was made from it
	return pop
}

// repeatPop answers a call under the request ID of a pop that has yet to get its verdict.
func (x *execution) repeatPop(c *call.Call, lock *twophase.Lock) {
	switch x.out.Mode = handler.Whole; {
	case !bytes.Equal(c.Identity, popIn(lock).Identity):
		x.out.Error(errIDReused)
	case x.reply != nil:
		if _, isSure := x.rehearse(x.partition.Blocks().Under(lock), lock); !isSure {
			x.putOff()
			return
		}
		x.stats.Retries++
		x.tx.RollBack()
	}
}

// endPop follows a pop's Finish, and uses up its request ID. Only the primary's own withdrawal leaves that for another attempt.
func (x *execution) endPop(lock *twophase.Lock) error {
	pop, verdict := popIn(lock), x.call.Step
	switch {
	case pop.RequestID == nil && verdict.Commit && verdict.Swept:
		return x.noteSweptPop(lock)
	case pop.RequestID == nil:
	case verdict.Commit:
		requests := x.requestsOf(pop, lock.Settings.Level)
		if outcome, _, err := x.lookUp(x.partition, requests, x.entry.Time); err != nil || outcome != idtable.New {
			return err
		}
		requests[0].Private = x.isPrivate(pop, x.partition)
		x.remember(requests, x.out.Body)
	default:
		return x.barAttempt()
	}
	return nil
}

// sweptPop returns the request under which a slot remembers that it has run a node's pop without that node's verdict (P6).
// It has the date of the lock, since the name of a blocking pop may be hours old.
func (x *execution) sweptPop(lockedAt int64) *idtable.Request {
	s := x.call.Step
	return &idtable.Request{Time: lockedAt, Era: x.partition.RequestIDs().Era(), Digest: idtable.DigestOf(s.Name(), []byte("swept")), Slot: uint16(s.Slot), Private: true}
}

func (x *execution) noteSweptPop(lock *twophase.Lock) error {
	if level := x.tx.Settings().Level; level < sinceSweptPopsAreNoted || level < sinceSweptPopsNeedNoSpace && x.grant().Growth == 0 {
		return nil
	}
	x.tx.PrepareEnd(0)
	x.remembered = true
	return x.partition.RequestIDs().Import(idtable.Record{Request: *x.sweptPop(lock.Time())})
}

// finishWithoutLock takes a Finish that is early or late. It tells an owner who asks whether the pop was run without it.
func (x *execution) finishWithoutLock() (twophase.Outcome, error) {
	s, answer := x.call.Step, twophase.Done
	if s.Commit {
		return answer, nil
	}
	if s.Age != 0 && x.reply != nil {
		outcome, _, err := x.lookUpID(x.partition, x.sweptPop(s.Age/1000), x.entry.Time)
		if err != nil {
			return 0, err
		} else if outcome == idtable.Stored {
			answer = twophase.Ended
		}
	}
	return answer, x.barAttempt()
}

// refusesWithdrawn refuses a pop that a verdict has overtaken. Without a request ID that can't happen, since it is sent only once.
func (x *execution) refusesWithdrawn(c *call.Call) (refused bool, err error) {
	if c.PopName == nil {
		return false, nil
	}
	outcome, _, err := x.lookUpID(x.partition, new(attemptOf(twophase.StepOfPop(&c.Call))), x.entry.Time)
	if refused = outcome == idtable.Stored; refused {
		x.out.Error(errPopWithdrawn)
	}
	return refused, err
}
