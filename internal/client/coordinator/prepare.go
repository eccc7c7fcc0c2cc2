package coordinator

import (
	"fmt"
	"strings"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// maxReplyBytes bounds all of an attempt's votes together, which the coordinator holds and the pivot logs.
const maxReplyBytes = 16 << 20

var errVotesTooLarge = command.Error(fmt.Sprintf("%s %d bytes, the most for a block across slots; split the block", command.ErrReplyTooLarge, maxReplyBytes))

// A ballot gathers an attempt's votes.
type ballot struct {
	votesDue, voteBytes int
	// restores is the least that a vote has named.
	restores uint64
	hasVote  bool
	// refusal is a reply that ends the block, and is not remembered.
	refusal []byte
	// failure is one that is remembered. Of several it is the earliest: that of a guard, or else of the call failedAt.
	failure  []byte
	failedAt int
}

// advance takes the attempt as far as the votes at hand allow.
func (a *attempt) advance() {
	for a.phase == preparing && a.votesDue == 0 {
		switch {
		case len(a.shares) > twophase.MaxSlots:
			a.refuse(errorReply(twophase.ErrTooManySlots))
		case a.refusal != nil:
			a.refuse(a.refusal)
		case a.prepareStale():
		case a.isOpen && !a.settleOpenness():
			a.abortAlone()
			a.retry(a.pauseUnless(a.votes || a.prefersVotes()))
		case a.revote():
		case !a.isDealt && a.failure == nil:
			a.resume()
		case a.isMistimed():
			a.abortAlone()
			a.retryInTime()
		case a.waitsForTurn(a.decide):
		default:
			a.decide()
		}
	}
}

func (s *share) needsVote() bool { return s.isStale && !s.isDeferred || s.needsReservation() }

// prepareStale asks for the next votes, and reports whether any were needed.
func (a *attempt) prepareStale() (needed bool) {
	if s := a.nextToAwait(); s != nil {
		a.prepare(s, true)
		return true
	}
	for _, s := range a.shares {
		if s.needsVote() && a.refusal == nil {
			needed = true
			a.prepare(s, false)
		}
	}
	return needed
}

func (a *attempt) prepare(s *share, wait bool) {
	var m *Message
	if s.isDeferred {
		m = s.reservation(wait)
	} else {
		m = s.asking(twophase.Step{
			Kind: twophase.Prepare, Identity: a.identity, Pivot: a.pivot().slot, Round: s.rounds, Wait: wait, Time: a.time, IsOpen: a.isOpen, MayHoldBoard: s.heat >= leastHot,
		})
	}
	if m == nil {
		a.refusal = s.withCure(errorReply(twophase.ErrShareTooLarge))
		return
	}
	s.isStale, s.mayHoldLock, s.knowsTime, s.needsTime = s.isDeferred, true, a.time != 0, false
	s.rounds, s.waits = s.rounds+1, wait
	a.votesDue++
	a.host.Send(m)
}

func (a *attempt) takeVote(s *share, vote twophase.Answer, d Delivery) {
	if vote.Outcome == twophase.Locked && a.phase == preparing && a.waitInPlace(s) {
		a.votesDue--
		return
	}
	newlyContended := vote.Outcome == twophase.Locked && a.noteContended(s)
	namesBoard := vote.Outcome == twophase.Hot && a.noteHotBoard(s, vote)
	if a.phase != preparing {
		return
	}
	a.votesDue--
	if tookNoLock := d.Err != nil || vote.Outcome == twophase.Locked || vote.Outcome == twophase.Hot; tookNoLock {
		s.mayHoldLock = d.Repeated || s.rounds > 1
	}
	if s.isUntimed && vote.Span.From != 0 { // the level has risen, and earlier replies may not hold at the block's time
		vote.Outcome = twophase.Ended
	}
	switch vote.Outcome {
	case twophase.Agreed, twophase.Failed, twophase.Opened:
		if !s.isDeferred {
			a.count(s, vote)
		}
	case twophase.Refused:
		if s.mayLackKey(vote) {
			a.span = a.span.Meet(twophase.Span{From: vote.Span.From})
			s.needsTime = true
		} else {
			a.noteRefusal(s.withCure(vote.Reply))
		}
	case twophase.LacksKey:
		a.addUnnamed(s, vote.Reply)
	case twophase.Hot:
		if isNews := namesBoard && s.heat < leastHot && a.canOpen(); isNews {
			a.abortAlone()
			a.retry(0)
		} else {
			a.meetHotBoard(s, vote.Reply)
		}
	case twophase.Locked, twophase.Ended:
		a.abortAlone()
		a.retry(a.pauseUnless(newlyContended))
	default:
		a.takeError(s, d.Err)
	}
	a.advance()
}

func (a *attempt) takeError(s *share, err error) {
	if err == nil {
		err = errUnanswered
	}
	if a.votesInstead(err) {
		return
	}
	if refusalOf(err) == command.Withheld {
		a.noteRefusal(s.withCure(errorReply(err)))
		return
	}
	a.abortAlone()
	a.fail(err)
}

func (a *attempt) count(s *share, vote twophase.Answer) {
	if !a.hasVote || vote.Restores < a.restores {
		a.restores, a.hasVote = vote.Restores, true
	}
	a.voteBytes += len(vote.Reply) - s.voteBytes
	s.voteBytes, s.span, s.isUntimed, s.failure = len(vote.Reply), vote.Span, vote.Span.From == 0, nil
	switch s.isOpen = vote.Outcome == twophase.Opened; {
	case a.voteBytes > maxReplyBytes:
		a.refuse(errorReply(errVotesTooLarge))
	case s.isOpen:
	case vote.Outcome == twophase.Agreed:
		calls := s.calls
		for reply := range vote.Replies() {
			if len(calls) > 0 { // or it is that for the unnamed keys
				a.calls[calls[0]].reply, calls = reply, calls[1:]
			}
		}
	case vote.FailedAt == twophase.AtGuard:
		s.failure, s.failedAt = vote.Reply, twophase.AtGuard
	default:
		s.failure, s.failedAt = vote.Reply, s.calls[vote.FailedAt]
	}
}

// noteFailedVotes waits until the votes suit the block's time, since a share may fail at one time and not at another.
func (a *attempt) noteFailedVotes() {
	for _, s := range a.shares {
		if s.failure != nil {
			a.noteFailure(s.failure, s.failedAt)
		}
	}
}

// noteRefusal prefers the nil of a failed watch, which comes first within one slot too.
func (b *ballot) noteRefusal(reply []byte) {
	if b.refusal == nil || !resp.IsError(reply) {
		b.refusal = reply
	}
}

func (b *ballot) noteFailure(reply []byte, at int) {
	if b.failure == nil || at < b.failedAt {
		b.failure, b.failedAt = reply, at
	}
}

// refuse ends the block with a reply that is not remembered. An earlier request under the caller's ID may have a better one (T9).
func (a *attempt) refuse(reply []byte) {
	if resp.IsError(reply) && (a.choosesToLockPivot() || a.reservesPivot()) {
		a.cannotReserve = a.reservesPivot()
		a.retrySparingPivot()
		return
	}
	if a.Referral != "" && resp.IsError(reply) && !strings.HasPrefix(resp.ErrorMessage(reply), "IDREUSED") {
		a.store(a.Referral)
		return
	}
	a.refusal = reply
	a.abortAlone()
	if a.givenID == nil {
		a.answer(Result{Reply: reply})
		return
	}
	if broken.Rule("T9 a refusal does not pass through the pivot") {
		a.answer(Result{Reply: reply})
		return
	}
	a.phase = asking
	a.giveUp()
}

func errorReply(err error) []byte { return resp.AppendError(nil, err.Error()) }
