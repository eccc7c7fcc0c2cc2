package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

var errDecisionTooLarge = command.Error(fmt.Sprintf(
	"%s %d bytes at most in its first key's slot, with the other slots' replies; split the block", command.ErrDecisionTooLarge, command.MaxValueBytes))

// A decision is an attempt's dealings with its pivot, and what follows from them.
type decision struct {
	// hasAsked says that a Decide has been sent.
	hasAsked   bool
	hasGivenUp bool
	// isInStream says that it goes in the stream of the block's pipeline.
	isInStream bool
	wordsDue   int
	// setback is the first error that came in place of the pivot's word.
	setback error
	// finishesDue counts the writers of a committed attempt that may still be locked.
	finishesDue int
	// withheld is the reply of a committed attempt while a writer has yet to send its messages.
	withheld []byte
}

func (a *attempt) decide() {
	pivot := a.pivot()
	step := twophase.Step{Kind: twophase.Decide, Identity: a.identity, Restores: a.restores, Refusal: a.failure}
	block := idleBlocks.Get().(*command.Block)
	defer releaseBlock(block)
	var err error
	if pivot.isDeferred {
		err = pivot.encode(block)
		step.Endings = a.endings
		step.RefusalAfter, _ = slices.BinarySearch(pivot.calls, a.failedAt)
		a.timeDecision(&step)
	}
	if a.isOpen {
		step.IsOpen, step.IsInStream, step.Writers = true, a.isInStream, a.openWriters()
	} else if a.failure == nil {
		step.Around = a.around()
		for _, s := range a.shares {
			if s.isWriter() {
				step.Writers = append(step.Writers, s.slot)
			}
		}
	}
	step.Wait = a.letsDecisionWait()
	m := pivot.message(step, block)
	if err != nil || len(m.Payload) > command.MaxValueBytes {
		a.refuse(errorReply(errDecisionTooLarge))
		return
	}
	a.stopProgram()
	a.phase, a.hasAsked, a.effect = asking, true, undecided
	a.wordsDue++
	if a.host.Send(m); pivot.isReserved() {
		a.handOverPivot()
	}
}

// around returns the block's reply, cut where the pivot is to put its own.
func (a *attempt) around() (pieces [][]byte) {
	piece := make([]byte, 0, a.voteBytes)
	if !a.Bare {
		piece = resp.AppendArray(piece, len(a.replies))
	}
	for _, r := range a.replies {
		switch {
		case r.given != nil:
			piece = append(piece, r.given...)
		case a.calls[r.call].share.isDeferred:
			pieces, piece = append(pieces, piece), piece[len(piece):]
		default:
			piece = append(piece, a.calls[r.call].reply...)
		}
	}
	return append(pieces, piece)
}

// giveUp asks the pivot to bar the attempt, unless it has committed.
func (a *attempt) giveUp() {
	if a.phase != asking || a.hasGivenUp {
		return
	}
	step := twophase.Step{Kind: twophase.GiveUp, Identity: a.identity}
	if a.setback != nil && a.effect == unchanged {
		if _, isMisdated := requestid.ParseRefusal(a.setback.Error()); isMisdated {
			step.Identity = twophase.Identity{} // or this would be refused too
		}
	}
	a.hasGivenUp = true
	a.wordsDue++
	a.host.Send(a.pivot().message(step, nil))
}

// takeWord takes the answer to a Decide or a GiveUp.
func (a *attempt) takeWord(m *Message, word twophase.Answer, d Delivery) {
	if a.phase != asking {
		return
	}
	a.wordsDue--
	if isOnlyCopy := m.Kind == twophase.Decide && !d.Repeated; isOnlyCopy {
		a.effect = unchanged
	}
	if d.Err != nil {
		a.lackWord(d.Err)
		return
	}
	receipt, hasReceipt := twophase.ParseReceipt(word.Reply)
	if word.Outcome == twophase.Ordered {
		a.collect(word.Order, receipt)
		return
	}
	if a.isInStream && a.wordsDue > 0 && m.Kind == twophase.GiveUp && len(word.Reply) == 0 && a.stoppedBy == nil {
		a.unlock(false) // only the Decide's own answer shows that the commands before it have run
		return
	}
	// The pivot bars what it does not commit (T7). But it may have forgotten a commit by another copy, and kept only its reply.
	hasUnseenCopy := a.effect == undecided
	if a.phase, a.effect = ended, unchanged; word.Outcome == twophase.Committed {
		a.effect = decided
	}
	a.unlock(word.Outcome == twophase.Committed)
	switch message := resp.ErrorMessage(word.Reply); {
	case hasReceipt && a.mayHaveOpened():
		a.collectEarlier(receipt)
	case hasUnseenCopy && strings.HasPrefix(message, "IDEXPIRED"): // the reply has been forgotten too
		a.effect = undecided
		a.answer(Result{Err: command.Error(message)})
	case hasUnseenCopy && a.isInStream && !a.writes && !broken.Rule("G8 a read whose commit is forgotten is tried again"):
		a.effect = undecided
		a.retry(0) // which ends it in doubt
	case a.followReferral(message):
	case len(word.Reply) > 0 && a.finishesDue > 0 && slices.ContainsFunc(a.calls, publishesAtFinish):
		a.withheld = word.Reply
		a.host.After(messagePatience, a.release)
	case len(word.Reply) > 0:
		if hasUnseenCopy {
			a.effect = decided
		}
		a.answer(Result{Reply: word.Reply})
	case word.Outcome == twophase.Mistimed:
		a.retryInTime()
	case word.Outcome == twophase.Locked:
		if a.isOpen { // any other block must expect open shares on a board that is not the largest
			a.Boards.forget(a)
		}
		a.retry(a.pauseUnless(a.meetLockedPivot()))
	default:
		a.endUncommitted()
	}
}

// messagePatience bounds how long a reply waits for the block's messages, which the caller's next one would otherwise pass.
const messagePatience = 750 * time.Millisecond

func publishesAtFinish(c call) bool { return !c.share.isDeferred && c.MayPublish() }

func (a *attempt) release() {
	if reply := a.withheld; reply != nil {
		a.withheld = nil
		a.answer(Result{Reply: reply})
	}
}

// lackWord takes an error from the pivot. Without its word, the locks are left to the sweeps (T6).
func (a *attempt) lackWord(err error) {
	if broken.Rule("T6 a coordinator aborts alone after it has asked") {
		a.unlock(false)
	}
	a.setback = cmp.Or(a.setback, err)
	a.giveUp()
	if a.wordsDue > 0 {
		return
	}
	a.phase, a.refusal = ended, nil // only the pivot can tell that the block has not run before (T9)
	a.endUncommitted()
}

func (a *attempt) endUncommitted() {
	switch {
	case a.refusal != nil:
		a.answer(Result{Reply: a.refusal})
	case a.setback != nil:
		a.fail(a.setback)
	default: // a sweep has given it up, or its own patience has
		a.retry(a.pauseUnless(a.hasGivenUp && a.lockPivotInTurn()))
	}
}

// abortAlone ends an attempt that has not asked the pivot to decide (T6).
func (a *attempt) abortAlone() {
	if a.hasAsked {
		return
	}
	a.stopProgram()
	a.phase = ended
	a.unlock(false)
}

func (a *attempt) unlock(commit bool) {
	for _, s := range a.shares {
		if !s.mayHoldLock {
			continue
		}
		s.mayHoldLock = false
		if commit && s.isWriter() {
			a.finishesDue++
		}
		a.host.Send(s.message(twophase.Step{Kind: twophase.Finish, Commit: commit}, nil))
	}
}

// takeFinish lets the commit record go once every writer has finished (T8). If one fails, that is left to the sweeps.
func (a *attempt) takeFinish(s *share, answer twophase.Answer) {
	if a.finishesDue == 0 || answer.Outcome != twophase.Done || !s.isWriter() {
		return
	}
	if broken.Rule("T8 a coordinator forgets after the first Finish") {
		a.finishesDue = 1
	}
	if a.finishesDue--; a.finishesDue == 0 {
		a.host.Forget(a.pivot().key, a.name)
		a.release()
	}
}
