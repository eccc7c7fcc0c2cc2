package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const hotRefusal = "ERR put the board first"

// boardSlots stands in for slots that agree to everything, unless they have the key "board" or "rival".
type boardSlots struct {
	queueHost
	// referrals has the Decides that have stored one, and commits the others.
	referrals, commits []twophase.Step
	watchesFail        bool
}

func (h *boardSlots) NewID(clustermap.Slot) []byte {
	return fmt.Append(nil, "1799145600000-~0~attempt", len(h.referrals))
}

func (h *boardSlots) run(t *testing.T, block string, watched ...string) []byte {
	t.Helper()
	var request Request
	for line := range strings.SplitSeq("ONCE 1799145600000-a "+block, ";") {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	for _, key := range watched {
		request.Watches = append(request.Watches, command.Watch{Key: []byte(key)})
	}
	New(h, request).Start()
	for ; len(h.sent) > 0; h.sent = h.sent[1:] {
		switch m := h.sent[0]; m.Kind {
		case twophase.Prepare:
			vote := twophase.Answer{Outcome: twophase.Agreed, Reply: resp.AppendArray(nil, len(m.share.calls))}
			vote.Reply = append(vote.Reply, bytes.Repeat(resp.AppendOK(nil), len(m.share.calls))...)
			if m.Slot == clustermap.SlotOf([]byte("board")) || m.Slot == clustermap.SlotOf([]byte("rival")) {
				vote = twophase.Answer{Outcome: twophase.Hot, Reply: resp.AppendError(nil, hotRefusal)}
			}
			if h.watchesFail && len(h.referrals) > 0 && len(m.share.watches) > 0 {
				vote = twophase.Answer{Outcome: twophase.Refused, Reply: resp.AppendNullArray(nil)}
			}
			m.share.attempt.takeVote(m.share, vote, Delivery{})
		case twophase.Decide, twophase.GiveUp:
			m.share.attempt.takeWord(m, h.decide(t, m), Delivery{})
		default:
		}
	}
	return h.result.Reply
}

func (h *boardSlots) decide(t *testing.T, m *Message) twophase.Answer {
	t.Helper()
	var checker twophase.Checker
	if _, err := checker.Check(m.Payload, m.Slot); err != nil {
		t.Fatal(err)
	}
	_, step := checker.Checked()
	for _, known := range slices.Concat(h.referrals, h.commits) {
		switch {
		case !bytes.Equal(step.Key, known.Key) || !bytes.Equal(step.ID, known.ID):
		case step.Fingerprint != known.Fingerprint:
			return twophase.Answer{Outcome: twophase.Aborted, Reply: resp.AppendError(nil, "IDREUSED")}
		case len(known.Refusal) > 0:
			return twophase.Answer{Outcome: twophase.Aborted, Reply: known.Refusal}
		default:
			return twophase.Answer{Outcome: twophase.Aborted, Reply: resp.AppendArray(nil, 0)}
		}
	}
	switch {
	case len(step.Refusal) > 0:
		h.referrals = append(h.referrals, *step)
		return twophase.Answer{Outcome: twophase.Aborted, Reply: step.Refusal}
	case m.Kind == twophase.GiveUp:
		return twophase.Answer{Outcome: twophase.Aborted}
	}
	h.commits = append(h.commits, *step)
	return twophase.Answer{Outcome: twophase.Committed, Reply: resp.AppendArray(nil, 0)}
}

func TestAReferredBlockCommitsAtItsOnlyHotBoard(t *testing.T) {
	const block = "MSET alice 1 bo 2; ZINCRBY board 1 m"
	var one, two boardSlots
	if reply := one.run(t, block); len(one.commits) != 1 || string(one.commits[0].Key) != "board" {
		t.Errorf("one board: got %q after the commits %+v", reply, one.commits)
	}
	if reply := two.run(t, block+"; ZINCRBY rival 1 m"); resp.ErrorMessage(reply) != hotRefusal || len(two.commits) > 0 {
		t.Errorf("two boards: got %q after the commits %+v", reply, two.commits)
	}
}

// A backup leaves out a reply that holds data, and a retry is then told that the block has run.
func TestAReferralHoldsNoData(t *testing.T) {
	var h boardSlots
	h.run(t, "GETDEL prize; ZINCRBY board 1 m")
	if h.referrals[0].HoldsData || !h.commits[0].HoldsData {
		t.Errorf("the referral has %+v, and the commit %+v", h.referrals[0].Identity, h.commits[0].Identity)
	}
}

func TestTheOrderOfWatchesDoesNotScopeAReferredID(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins", "board", "{board}rules")
	if reply := h.run(t, "INCR wins", "{board}rules", "board"); resp.IsError(reply) || len(h.commits) != 1 {
		t.Errorf("the retry got %q, after the commits %+v", reply, h.commits)
	}
}

func TestOtherCommandsMayFollowAReferredBlockThatAWatchStopped(t *testing.T) {
	const first, second = "INCR wins; ZINCRBY board 1 m", "INCR wins; INCR draws"
	h := boardSlots{watchesFail: true}
	h.run(t, first, "wins")
	h.watchesFail = false
	for range 2 {
		if reply := h.run(t, second, "wins"); resp.IsError(reply) {
			t.Errorf("the other commands got %q", reply)
		}
	}
	if reply := h.run(t, first, "wins"); resp.ErrorMessage(reply) != "IDREUSED" || len(h.commits) != 1 {
		t.Errorf("a late copy of the first got %q, after the commits %+v", reply, h.commits)
	}
}

func TestNoOtherCommandsFollowAReferredBlockThatRan(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins; INCR losses", "board")
	if reply := h.run(t, "INCR wins; INCR losses"); resp.IsError(reply) {
		t.Errorf("a retry without its watch got %q", reply)
	}
	for _, other := range []string{"INCR wins; INCR draws", "INCR wins; INCR {board}games"} {
		if reply := h.run(t, other, "wins"); resp.ErrorMessage(reply) != "IDREUSED" || len(h.commits) != 1 {
			t.Errorf("%s got %q, after the commits %+v", other, reply, h.commits)
		}
	}
}

func TestOtherCommandsMayFollowAReferredBlockThatWasRefused(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins; ZINCRBY board 1 m; ZINCRBY rival 1 m")
	if reply := h.run(t, "INCR wins; INCR draws"); resp.IsError(reply) || len(h.commits) != 1 {
		t.Errorf("nothing had run under the ID, and the reply is %q, after the commits %+v", reply, h.commits)
	}
}

func TestNoOtherCommandsFollowAnUnwatchedReferredBlockThatRan(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins; ZINCRBY board 1 m")
	for _, other := range []string{"INCR wins; INCR draws", "INCR wins; ZINCRBY board 2 m"} {
		if reply := h.run(t, other); resp.ErrorMessage(reply) != "IDREUSED" || len(h.commits) != 1 {
			t.Errorf("%s got %q, after the commits %+v", other, reply, h.commits)
		}
	}
}
