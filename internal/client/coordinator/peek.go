package coordinator

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A block that only reads first tries without locks, so that it logs nothing and turns no writer away. It reads the other slots,
// then the pivot (T12), and then checks that the others' keys have not changed (T13). A block that had committed by the second
// of those rounds had its keys locked or changed by the third. So all the replies hold for the instant of the pivot's.

// mostPeeks is how often a transaction tries that. Keys that keep changing need locks, which give it a turn.
// One whose shares will be open tries only once, since those turn no writer away either. In a pipeline it does not try at all, since they keep its place.
const mostPeeks = 2

// The rounds of an attempt that peeks.
const (
	readOthers = iota
	readPivot
	checkOthers
)

func (t *Transaction) mayPeek() bool {
	if t.peeks >= mostPeeks || (t.peeks > 0 || t.awaitsTurn) && t.Opens() || t.isProgram || len(t.Watches) > 0 || len(t.contended) > 0 || t.convoy != nil {
		return false
	}
	for i := range t.Commands {
		if !twophase.MayPeek(&t.Commands[i]) {
			return false
		}
	}
	return true
}

// peek sends the next round once the last has been answered.
func (a *attempt) peek() {
	for ; a.phase == preparing && a.votesDue == 0; a.peekRound++ {
		if a.peekRound == checkOthers && !a.peeksAgree() {
			if !a.Opens() {
				a.lockKeysFirst()
			}
			a.stopPeeking(a.peeks + 1)
			return
		}
		if a.peekRound > checkOthers {
			a.phase, a.pivot().isDeferred = ended, false
			a.answer(Result{Reply: a.around()[0]})
			return
		}
		for _, s := range a.shares {
			isDue := (s == a.pivot()) == (a.peekRound == readPivot)
			if broken.Rule("T12 the pivot is read together with the other slots") {
				isDue = a.peekRound == readOthers || s != a.pivot()
			}
			if broken.Rule("T13 the other slots are checked together with the pivot's read") {
				isDue = a.peekRound == readPivot || isDue && a.peekRound == readOthers
			}
			if isDue && a.phase == preparing {
				a.sendPeek(s)
			}
		}
	}
}

func (a *attempt) sendPeek(s *share) {
	m := s.asking(twophase.Step{Kind: twophase.Peek})
	if m == nil {
		a.stopPeeking(mostPeeks)
		return
	}
	a.votesDue++
	a.host.Send(m)
}

// takePeek leaves all errors and limits to an attempt with locks.
func (a *attempt) takePeek(s *share, answer twophase.Answer) {
	if a.phase != preparing {
		return
	}
	a.votesDue--
	switch a.voteBytes += len(answer.Reply); {
	case answer.Outcome == twophase.Ended:
		a.stopPeeking(a.peeks + 1)
	case answer.Outcome != twophase.Agreed || a.voteBytes > maxReplyBytes:
		a.stopPeeking(mostPeeks)
	default:
		s.span = answer.Span
		s.watchReplies(answer.Reply)
		a.peek()
	}
}

func (a *attempt) stopPeeking(peeks int) {
	a.phase, a.peeks = ended, peeks
	a.retry(0)
}

// watchReplies gives the share's calls their replies, and replaces them with watches of their keys.
func (s *share) watchReplies(replies []byte) {
	calls := s.attempt.calls
	replies, _ = resp.ArrayElements(replies)
	for _, i := range s.calls {
		calls[i].reply, replies, _ = resp.CutValue(replies)
	}
	tokens := valueOf(replies).Elements
	for _, i := range s.calls {
		for key := range calls[i].Keys() {
			s.watches, tokens = append(s.watches, command.Watch{Key: key, Token: command.WatchToken(tokens[0].Int)}), tokens[1:]
		}
	}
	if broken.Rule("T13 the other slots are not checked") {
		s.watches = nil
	}
	s.calls = nil
}
