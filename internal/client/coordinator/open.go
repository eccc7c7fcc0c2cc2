package coordinator

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// The blocks of one board have open shares where they can, so that they never wait for each other's locks (G1). Such a share runs
// only after the decision, so the block's reply is put together from the pivot's receipt and the answers to the Finishes (G5).
// That takes one more commit than votes do, which is why other blocks vote.

// longestOpenReplies bounds what the slots of a block that writes are likely to store under its request ID.
const longestOpenReplies = 32 << 10

const errRepliesForgotten command.Error = "IDEXPIRED this block has run, but some of its replies are no longer remembered"

// A collection is an attempt's wait for the replies of its open shares.
type collection struct {
	// isOpen says that the attempt asks for open shares.
	isOpen bool
	order  twophase.Order
	// repliesDue counts the shares that have yet to answer, and lacksReplies says that one has answered without them.
	repliesDue   int
	lacksReplies bool
}

// canOpen reports whether all the transaction's shares but the pivot's may be open.
func (t *Transaction) canOpen() bool { return t.canOpenAt(t.pivotKey) }

// canOpenAt is canOpen for any pivot.
func (t *Transaction) canOpenAt(pivotKey []byte) bool {
	if t.isProgram || t.convoy != nil || t.votes || t.mistimed > 0 || twophase.SharingBeside(pivotKey, t.Commands) == twophase.Votes {
		return false
	}
	return !slices.ContainsFunc(t.Watches, func(watch command.Watch) bool { return !command.SameSlot(watch.Key, pivotKey) })
}

// holdsKeysAlone reports whether one of its open shares would keep other blocks of the same pivot waiting.
func (t *Transaction) holdsKeysAlone() bool {
	return twophase.SharingBeside(t.pivotKey, t.Commands) == twophase.Alone
}

// prefersVotes reports whether the block's replies are better kept at its pivot. A vote can't hold a hot board, so one that needs to stays open.
func (a *attempt) prefersVotes() bool {
	return a.hasLongReplies && !slices.ContainsFunc(a.shares[1:], func(s *share) bool { return s.heat >= leastHot })
}

// votesInstead follows an error for a Prepare, and reports whether the block tries again with votes.
// A partition below clustermap.Level7 takes an open share with one of that level's commands for malformed.
func (a *attempt) votesInstead(err error) bool {
	if !a.isOpen || err.Error() != string(command.ErrBadStep) {
		return false
	}
	a.votes = true
	a.abortAlone()
	a.retry(0)
	return true
}

// pivotsOnBoard reports whether the pivot's share updates or reads scores.
func (t *Transaction) pivotsOnBoard() bool {
	for i := range t.Commands {
		cmd := &t.Commands[i]
		if cmd.UsesScores() && command.SameSlot(cmd.Key, t.pivotKey) {
			return true
		}
	}
	return t.hasHotPivot
}

// Opens reports whether the transaction's next attempt is likely to have open shares.
func (t *Transaction) Opens() bool { return t.pivotsOnBoard() && t.canOpen() }

// settleOpenness follows the votes, and reports whether the attempt can go on. A partition below clustermap.Level6 has voted as for any share.
func (a *attempt) settleOpenness() (goesOn bool) {
	opened := 0
	for _, s := range a.shares {
		if s.isOpen {
			opened++
		}
	}
	if a.isOpen = opened > 0; !a.isOpen && a.awaitsTurn && len(a.shares) > 1 {
		a.Boards.votingUntil.Store(a.began.Add(time.Second).UnixMilli())
	} else if !a.isOpen {
		return true
	}
	a.votes = !a.isOpen // in a pipeline, only open shares may be held before the block's turn
	a.hasLongReplies = a.writes && a.voteBytes > longestOpenReplies
	return !a.votes && !a.prefersVotes() && opened == len(a.shares)-1
}

// waitInPlace follows the refusal of an open Prepare, and reports whether that now waits. The attempt keeps its other
// shares, which hold up no block of its own pivot. It may so close a cycle, and then goes about it as any other block would.
// One that holds keys alone does so from the start.
func (a *attempt) waitInPlace(s *share) bool {
	if !a.isOpen || s.waits || a.hasGivenWay || a.holdsKeysAlone() {
		return false
	}
	s.rounds = 0
	a.prepare(s, true)
	a.giveWayAfterPatience(func() bool {
		isStuck := a.phase == preparing && !s.isOpen
		a.hasGivenWay = a.hasGivenWay || isStuck && a.noteContended(s)
		return isStuck
	})
	return true
}

// collect follows the pivot's word that the attempt has committed with open shares.
func (a *attempt) collect(order twophase.Order, receipt twophase.Receipt) {
	a.phase, a.effect, a.order = collecting, decided, order
	a.lacksReplies = !a.pivot().takeReplies(receipt.Replies)
	for _, s := range a.shares[1:] {
		s.mayHoldLock = false
		a.repliesDue++
		a.finishOpen(s)
	}
}

// mayHaveOpened reports whether an earlier attempt can have left a receipt. Otherwise the reply only looks like one, as a script's may.
func (t *Transaction) mayHaveOpened() bool {
	return t.writes && !t.Bare && !slices.ContainsFunc(t.Commands, func(cmd command.Command) bool { return cmd.DeclaresKey() && cmd.SpansSlots() })
}

// collectEarlier follows a receipt that an earlier attempt has left. Its shares are finished by their own coordinator, or by the sweeps.
func (a *attempt) collectEarlier(receipt twophase.Receipt) {
	earlier := a.newAttempt()
	earlier.name, earlier.identity, a.current = bytes.Clone(receipt.Attempt), a.identity, earlier
	for i := range a.Commands {
		s, cmd := earlier.pivot(), &a.Commands[i]
		if cmd.DeclaresKey() { // no open share has a script, wherever its undeclared keys lie by now
			s = earlier.shareOf(cmd.Key)
		}
		earlier.replies = append(earlier.replies, reply{call: earlier.queueIn(s, cmd)})
	}
	earlier.collect(twophase.Order{}, receipt)
}

func (a *attempt) finishOpen(s *share) {
	turn := a.order.TurnIn(s.slot)
	if turn.Time == 0 {
		turn.After = a.name
	}
	id, _ := requestid.Parse(a.identity.ID)
	m := s.message(twophase.Step{Kind: twophase.Finish, Commit: true, IsOpen: true, Turn: turn, Keep: id.Keep}, nil)
	m.Waits = turn.After != nil
	a.host.Send(m)
}

// takeCollected takes the answer to the Finish of an open share. If that fails, the share is left to the sweeps.
func (a *attempt) takeCollected(s *share, answer twophase.Answer, d Delivery) {
	switch {
	case d.Err != nil:
		a.phase = ended
		a.answer(Result{Err: d.Err})
		return
	case answer.Outcome != twophase.Done:
		if !a.answered {
			a.host.After(a.nextPause(), func() { a.finishOpen(s) })
		}
		return
	}
	a.lacksReplies = !s.takeReplies(answer.Reply) || a.lacksReplies
	if broken.Rule("T8 a coordinator forgets after the first Finish") {
		a.host.Forget(a.pivot().key, a.name)
	}
	if a.repliesDue--; a.repliesDue > 0 {
		return
	}
	if a.phase = ended; a.order.Time != 0 {
		a.host.Forget(a.pivot().key, a.name)
	}
	switch {
	case !a.lacksReplies:
		a.pivot().isDeferred = false
		a.answer(Result{Reply: a.around()[0]})
	case a.writes:
		a.answer(Result{Err: errRepliesForgotten})
	default: // a sweep has finished it, and nobody has kept what it read
		a.retry(0)
	}
}

// takeReplies gives the share's calls theirs from an array, and reports whether that had them all.
func (s *share) takeReplies(array []byte) (isWhole bool) {
	rest, isWhole := resp.ArrayElements(array)
	for _, i := range s.calls {
		if isWhole {
			s.attempt.calls[i].reply, rest, isWhole = resp.CutValue(rest)
		}
	}
	return isWhole
}

// openWriters returns the slots that the commit record is to name. All of them wait their turn, even those that only read.
func (a *attempt) openWriters() []clustermap.Slot {
	slots := make([]clustermap.Slot, 0, len(a.shares)-1)
	for _, s := range a.shares[1:] {
		slots = append(slots, s.slot)
	}
	return slots
}
