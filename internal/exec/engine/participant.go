package engine

import (
	"bytes"
	"log/slog"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A Prepare locks its keys whatever the vote. So the lock depends on no data, and only the replica that answers tries the share.

// mostShareDiskBytes bounds what a share may add to the disk beyond its own size, since nothing can refuse its Finish.
const mostShareDiskBytes = 64 << 20

const (
	errShareStoresTooMuch command.Error = "OOM the result is too large to store in a slot that a block locks, so nothing was changed; " + twophase.Cure
	errUnnamedKey         command.Error = "ERR in a slot that a block locks, a command may use only keys that the block names, so nothing was changed; " + twophase.Cure
)

func (x *execution) prepareShare() (twophase.Outcome, error) {
	s, blocks := x.call.Step, x.partition.Blocks()
	earlier := blocks.LockOf(s)
	if earlier == nil {
		if isNew, err := x.isNewAttempt(); !isNew && !broken.Rule("T4 a late Prepare locks again") { // T4
			return twophase.Ended, err
		}
	}
	isCurrent := s.Round == 0
	if earlier != nil {
		isCurrent = s.Round > earlier.Round && !earlier.IsOpen || bytes.HasPrefix(earlier.Payload, x.call.WithoutCounts(x.call.Payload))
	}
	if !isCurrent || earlier != nil && !earlier.Owner.Answers(s.Sender) {
		return twophase.Ended, nil
	}
	lock := earlier
	if earlier == nil || s.Round > earlier.Round && !earlier.IsOpen {
		lock, blocks = x.newLock(earlier), blocks.WithoutLock(earlier)
		if !blocks.Admits(lock) {
			return twophase.Locked, nil
		}
		blocks = blocks.WithLock(lock)
	}
	if lock.IsOpen {
		return x.openShare(lock, blocks)
	}
	if briefed := x.shareInputs(lock, earlier); briefed != lock {
		blocks = blocks.WithoutLock(lock).WithLock(briefed)
		if lock == earlier {
			earlier = briefed
		}
		lock = briefed
	}
	x.dropExpiredSince(earlier)
	vote, err := x.vote(lock)
	x.voteSpan = x.spanOfVote(lock, earlier)
	x.dropExpiredSince(earlier) // again, after the vote's rollback
	x.tx.SetBlocks(blocks)
	if earlier == nil && err == nil {
		err = x.noteAttempt()
	}
	return vote, err
}

// dropExpiredSince deletes those of a later round's new keys that have expired. They would come back at the lock's time.
func (x *execution) dropExpiredSince(earlier *twophase.Lock) {
	if earlier == nil || earlier.Round == x.call.Step.Round {
		return
	}
	x.tx.LiftLimits() // the vote finds these keys open, so they must cost here what they will at the Finish
	if broken.Rule("T3 a later round brings an expired key back") {
		return
	}
	for name := range x.call.Keys() {
		if !earlier.Covers(name) {
			x.reap(x.tx.Key(name), name)
			x.tx.DropIfExpired(name)
		}
	}
}

// newLock returns the lock of the Prepare being applied, which takes the place of an earlier round's if that is not nil.
func (x *execution) newLock(earlier *twophase.Lock) *twophase.Lock {
	c, terms := x.call, x.tx.Terms()
	if terms.Seed, terms.SeedVersion = x.scope.Seed, terms.Version; earlier != nil { // the coordinator has acted on that round's replies, so they must hold
		terms = earlier.Terms
		if !x.keepsKeysOf(earlier) {
			terms.Version = x.tx.Version()
		}
		terms.OwnTime = x.followBlock(earlier)
	}
	// A standing grant is this small a part of the fullest replica's free space, at most.
	terms.DiskBytes = min(diskSpace{x.grant().Growth, x.grant().Spare}.forCall(c), mostShareDiskBytes/fewestPartitions) * fewestPartitions
	if terms.Settings.Level >= sinceSharesMayRewrite { // the writes just before it may have used the grant up
		terms.DiskBytes = max(terms.DiskBytes, values.SmallRewriteBytes)
	}
	lock := twophase.NewLock(c.Payload, &c.Call, c.Step, terms)
	if lock.IsOpen {
		lock.Seq = x.entry.Seq
	}
	return lock
}

// vote tries a share, if anyone waits for the answer, and takes it back.
func (x *execution) vote(lock *twophase.Lock) (twophase.Outcome, error) {
	c := x.call
	if x.reply == nil {
		return twophase.Agreed, nil
	}
	if c.RequestID != nil && !broken.Rule("T10 a retry in another order runs") { // T10
		requests := x.requestsOf(c, x.scope.Level())
		for i := min(1, len(requests)-1); i < len(requests); i++ {
			outcome, _, err := x.lookUpID(x.partition, &requests[i], x.entry.Time)
			if err != nil || outcome == idtable.Stored || outcome == idtable.Reused {
				x.out.Error(errIDReused)
				return twophase.Refused, err
			}
		}
	}
	vote := x.runShare(lock, twophase.MaxVoteBytes)
	if charge := x.tx.DiskCharge(); charge > 0 && vote == twophase.Agreed {
		x.ledger.noteDraw(charge, min(x.tx.RewriteCharge(), values.SmallRewriteBytes)) // so that nothing else is granted the space
	}
	x.tx.RollBack()
	return vote, nil
}

// runShare runs the call's share on its lock's terms, so with the same outcome every time. Unless that is Agreed, it must be rolled back.
func (x *execution) runShare(lock *twophase.Lock, replyBytes int) twophase.Outcome {
	x.out.Limit = replyBytes
	x.tx.Carry(values.Size{Elements: x.call.ArgumentCount(), Bytes: int64(len(lock.Payload))})
	x.tx.LimitDisk(lock.DiskBytes)
	settled := x.executeUnder(lock)
	x.overGrant = false
	switch {
	case x.metLock && x.call.Step != nil && x.call.Step.IsTimed() && runsScript(x.call):
		x.out.Body = append(x.out.Body[:0], x.lackingKey...)
		return twophase.LacksKey
	case x.metLock:
		x.refuse(string(errUnnamedKey))
	case x.tx.ExceedsDiskLimit():
		x.refuse(string(errShareStoresTooMuch))
	case settled && resp.IsError(x.out.Body):
		return twophase.Failed
	case settled:
		return twophase.Agreed
	}
	return twophase.Refused
}

func (x *execution) executeUnder(lock *twophase.Lock) (settled bool) {
	x.tx.UnderLock(lock, func() {
		x.scope.Now, x.scope.Seed = lock.Clock, lock.Seed
		x.tx.CountFrom(lock.Clock)
		settled = x.execute(x.call)
	})
	return settled
}

func runsScript(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.RunsScript) })
}

// finishShare takes the lock of a share that has voted, or of a pop.
func (x *execution) finishShare(lock *twophase.Lock) error {
	s, blocks := x.call.Step, x.partition.Blocks()
	switch {
	case !s.Commit:
		for _, later := range blocks.Over(lock) {
			blocks = blocks.WithoutLock(later)
		}
	case len(blocks.Under(lock)) > 0: // it is swept once they have run
		return nil
	case lock.Writes:
		adoptShare(x.call, lock)
		// The block has committed, so the limit leaves room to spare.
		if x.runShare(lock, 2*twophase.MaxVoteBytes) != twophase.Agreed {
			x.logTornShare(lock)
			x.tx.RollBack()
		}
		defer x.out.Discard()
	}
	if x.tx.SetBlocks(blocks.WithoutLock(lock)); lock.IsPop {
		return x.endPop(lock)
	}
	return nil
}

// logTornShare does no more, since a client can commit a share that voted against its block, and that must not stop the replica.
func (x *execution) logTornShare(lock *twophase.Lock) {
	slog.Error("a committed share of a block across slots has failed, so the block may be torn",
		"partition", x.partition.ID(), "position", x.entry.Position, "slot", lock.Slot, "attempt", string(lock.Attempt))
}

// barAttempt keeps a Prepare or a take that its Finish has overtaken from locking its keys until they are swept.
func (x *execution) barAttempt() error {
	if s := x.call.Step; x.grant().Growth == 0 || s.Swept && requestid.IsProvisional(s.Attempt) {
		return nil
	}
	return x.noteAttempt()
}
