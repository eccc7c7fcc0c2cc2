package engine

import (
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file admits and applies the steps of blocks across slots. participant.go and pivot.go have their two roles.

// BlockStats counts the attempts at blocks across slots for which a node has answered.
type BlockStats struct{ Prepared, Committed, Aborted uint64 }

const (
	errHotBoard                = command.ErrLocksHotBoard + "put a command on that board first, and give two such boards one {hash tag}"
	errVotesVoid command.Error = "TRYAGAIN the cluster has been restored since this block was prepared"
	errLocksFull command.Error = "TRYAGAIN blocks across slots fill the node's memory for locks; this one was not run"
	errLevelLags command.Error = "TRYAGAIN this partition has yet to reach the cluster's feature level"
	// hotMembers is the size from which a sorted set in a hot partition counts as a board.
	hotMembers = 100_000
)

// Blocks returns a partition's locks and commit records.
func (e *Engine) Blocks(id clustermap.PartitionID) *twophase.Records {
	return e.store.Partition(id).Blocks()
}

// AllBlocks yields the records of each partition that has any.
func (e *Engine) AllBlocks() iter.Seq2[clustermap.PartitionID, *twophase.Records] {
	return e.store.AllBlocks()
}

// admitStep is the start of Admit for a step. It reports whether it has decided.
func (e *Engine) admitStep(c *call.Call, p *values.Partition, now int64, reply *call.Reply) (admitted, decided bool) {
	s, ids := c.Step, p.RequestIDs()
	dating := requestid.Dating{Time: now, Era: ids.Era()}
	switch {
	case now != 0 && !s.Swept && s.Name().Time > now+e.clockLead+requestid.MaxLeadMilliseconds:
		refuse(reply, command.Error(dating.RefuseAhead()))
	case s.IsOpen && s.Kind != twophase.Prepare && p.Settings().Level < sinceOpenShares:
		refuse(reply, errLevelLags)
	case s.IsOpen && s.Kind == twophase.Prepare && p.Settings().Level < sinceSharesMayBeAlone && twophase.NeedsLevel7(c.Commands):
		refuse(reply, command.ErrBadStep) // as release 0.5 does, so that a coordinator meets one answer in a mixed cluster
	case len(s.Endings) > 0 && p.Settings().Level < sinceOpenShares:
		refuse(reply, errHotBoard)
	case s.Kind == twophase.GiveUp && !e.takeQuota(c, p) && !e.isSettled(c, p, now): // never that of a sweep, which has no request ID
		refuse(reply, errIDQuota)
	case s.Kind.Settles():
		e.grantFor(c, p)
		return true, true
	case now != 0 && e.mayRefuseID(p, s.Name().Time, now) && e.isForgotten(s, p, now):
		refuse(reply, command.Error(dating.RefuseExpired()))
	case s.Restores != 0 && s.Restores != e.restores():
		refuse(reply, errVotesVoid)
	case s.Kind == twophase.Prepare && !e.store.AdmitsLock(len(c.Payload), lockMemory(p)):
		refuse(reply, errLocksFull)
	case s.Kind == twophase.Prepare && c.Hot && !mayHoldBoard(s, p) && findBoard(c, p) >= 0:
		place := findBoard(c, p)
		board, _ := p.Summarize(slices.Collect(c.Keys())[place])
		answer := twophase.Answer{Outcome: twophase.Hot, FailedAt: place, Restores: uint64(board.Elements)}
		reply.Body = resp.AppendBulk(reply.Body, answer.AppendTrailer(resp.AppendError(nil, string(errHotBoard))))
	default:
		return false, false
	}
	return false, true
}

// lockMemory is about a sixteenth of the smallest node's memory, and enough for the largest block.
func lockMemory(p *values.Partition) int {
	return max(int(p.Settings().CallBytes/2), command.MaxCallBytes+twophase.MaxShareBytes)
}

// restores changes with every restore, which drops all locks, and is never zero.
func (e *Engine) restores() uint64 { return e.restore.Step + 1 }

func mayHoldBoard(s *twophase.Step, p *values.Partition) bool {
	return s.IsOpen && s.MayHoldBoard && p.Settings().Level >= sinceOpenShares
}

// findBoard returns the place of the first board among a call's keys, or -1.
func findBoard(c *call.Call, p *values.Partition) (place int) {
	for name := range c.Keys() {
		if key, _ := p.Summarize(name); key.Type == values.TypeSortedSet && key.Elements >= hotMembers {
			return place
		}
		place++
	}
	return -1
}

func (e *Engine) isForgotten(s *twophase.Step, p *values.Partition, now int64) bool {
	outcome, _, _ := e.lookUpID(p, new(attemptOf(s)), now) // Apply reports an error
	return outcome == idtable.Expired
}

// attemptOf returns the request under which a slot remembers that it has seen an attempt, in the role that a step asks of it.
func attemptOf(s *twophase.Step) idtable.Request {
	scope := [...]byte{'p', byte(s.Slot >> 8), byte(s.Slot)}
	if s.Kind == twophase.Decide || s.Kind == twophase.GiveUp {
		scope[0] = 'd'
	}
	return idtable.Request{Time: s.Name().Time, Era: s.Era, Digest: idtable.DigestOf(s.Name(), scope[:]), Slot: uint16(s.Slot), Private: true}
}

// prefetchLocks takes some calls' partitions through each level of the pointers to their locks together.
func (e *Engine) prefetchLocks(calls []call.Previewed) {
	for _, next := range calls {
		prefetch.Value(e.store.Partition(next.Partition))
	}
	for _, next := range calls {
		prefetch.Value(e.store.Partition(next.Partition).Partition)
	}
	const usualCalls = 64
	blocks := make([]*twophase.Records, 0, usualCalls)
	for _, next := range calls {
		if records := e.Blocks(next.Partition); records != nil {
			blocks = append(blocks, records)
		}
	}
	twophase.PrefetchOldestLocks(slices.Compact(blocks))
}

// previewStep readies the processor for a committed step's look-ups of request IDs, and gives a Finish its commands.
func (e *Engine) previewStep(next call.Previewed) {
	c, index := next.Call, e.store.RequestIndex()
	if !c.Step.Kind.Settles() || c.Step.IsOpen {
		attempt := attemptOf(c.Step)
		index.Prefetch(attempt.Time, attempt.Digest)
	}
	if c.Step.Kind == twophase.Decide && c.RequestID != nil {
		for _, request := range e.requestsOf(c, clustermap.NewestLevel) {
			index.Prefetch(request.Time, request.Digest)
		}
	}
	adoptShortShare(e.store.Partition(next.Partition), c)
}

// adoptShortShare gives a committed Finish the commands of its lock, so that their keys can be fetched.
func adoptShortShare(p *values.Partition, c *call.Call) {
	if c.Step.Kind == twophase.Finish && c.Step.Commit {
		if lock := p.Blocks().LockOf(c.Step); lock != nil && lock.Writes && len(lock.Payload) <= maxTriedPayload {
			adoptShare(c, lock)
		}
	}
}

// adoptShare makes a lock's commands those of its Finish. The watches have held, and the list of departures may no longer show it.
func adoptShare(c *call.Call, lock *twophase.Lock) {
	if adopted, _ := c.Derived.(*twophase.Lock); adopted != lock {
		_ = c.Call.Decode(lock.Payload) // the lock was made from it
		c.Derived, c.RequestID, c.Watches = lock, nil, c.Watches[:0]
	}
}

// isNewAttempt reports whether the slot has neither seen the step's attempt, nor forgotten its date.
func (x *execution) isNewAttempt() (bool, error) {
	outcome, _, err := x.lookUpID(x.partition, new(attemptOf(x.call.Step)), x.entry.Time)
	return outcome == idtable.New && err == nil, err
}

// noteAttempt ends the call's pauses, and keeps the step's attempt from ever being new again.
func (x *execution) noteAttempt() error {
	ids, attempt := x.partition.RequestIDs(), attemptOf(x.call.Step)
	if !x.remembered {
		x.tx.PrepareEnd(0)
	}
	x.remembered, attempt.Era = true, ids.Era()
	return ids.Import(idtable.Record{Request: attempt})
}

// applyStep leaves the step's answer in the output.
func (x *execution) applyStep() (err error) {
	x.out.Mode = handler.Whole
	answer := twophase.Answer{Outcome: twophase.Done, Restores: x.restores()}
	switch s := x.call.Step; s.Kind {
	case twophase.Prepare:
		answer.Outcome, err = x.prepareShare()
	case twophase.Finish:
		x.finishing = x.partition.Blocks().LockOf(s)
		switch lock := x.finishing; {
		case lock == nil && s.IsOpen:
			err = x.repeatOpenShare()
		case lock == nil:
			answer.Outcome, err = x.finishWithoutLock()
		case !lock.Owner.Answers(s.Sender):
			answer.Outcome = twophase.Locked
		case lock.IsOpen:
			answer.Outcome, err = x.finishOpenShare(lock)
		default:
			err = x.finishShare(lock)
		}
	case twophase.Decide, twophase.GiveUp:
		answer.Outcome, err = x.decide()
		if isAborted := answer.Outcome != 0 && answer.Outcome != twophase.Committed; isAborted && s.IsInStream && !x.overGrant {
			x.stopBehindRefusal()
		}
	case twophase.Forget:
		x.tx.SetBlocks(x.partition.Blocks().WithoutCommits(s.Attempts))
	}
	if !x.remembered {
		x.tx.PrepareEnd(0)
	}
	if x.metLock = false; x.reply != nil && !x.overGrant && !x.lacksAnswers && err == nil {
		x.stats.Blocks.count(answer.Outcome)
		answer.FailedAt, answer.Span = x.failedAt, x.voteSpan
		if answer.Outcome == twophase.Committed {
			x.addOrder(&answer)
		}
		x.out.Body = resp.WrapInBulk(answer.AppendTrailer(x.out.Body))
	}
	return err
}

func (s *BlockStats) count(outcome twophase.Outcome) {
	switch outcome {
	case twophase.Agreed, twophase.Opened:
		s.Prepared++
	case twophase.Committed:
		s.Committed++
	case twophase.Aborted, twophase.Locked, twophase.Mistimed:
		s.Aborted++
	default:
	}
}

// meetLock takes back a call that has come to a locked key. A write then stops the partition
// as if it had exceeded the grant, so that the primary holds it again with all that is behind it.
func (x *execution) meetLock(key []byte) {
	x.out.Discard()
	x.metLock, x.lackingKey = true, key
	x.takeBack()
	if x.call.Step != nil || x.tx.IsUnderLock() {
		return
	}
	if x.call.LockedKey = key; x.call.Writes {
		x.stopPartition()
	}
}
