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
	"lanternfall.example/tallow/internal/testing/knownbug"
)

const hotRefusal = "ERR put the board first"

// boardSlots stands in for slots that agree to everything, unless they have the key "board" or "rival".
type boardSlots struct {
	queueHost
	// referral is the Decide that has stored one, and commits has the others.
	referral twophase.Step
	commits  []twophase.Step
}

func (*boardSlots) NewID(clustermap.Slot) []byte { return []byte("1799145600000-~0~attempt") }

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
	if h.referral.Refusal == nil && len(step.Refusal) > 0 {
		h.referral = *step
	}
	switch {
	case bytes.Equal(step.Key, h.referral.Key):
		return twophase.Answer{Outcome: twophase.Aborted, Reply: h.referral.Refusal}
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
	if h.referral.HoldsData || !h.commits[0].HoldsData {
		t.Errorf("the referral has %+v, and the commit %+v", h.referral.Identity, h.commits[0].Identity)
	}
}

func TestTheOrderOfWatchesDoesNotScopeAReferredID(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins", "board", "{board}rules")
	h.run(t, "INCR wins", "{board}rules", "board")
	if first, retry := h.commits[0].Key, h.commits[1].Key; !slices.Equal(first, retry) {
		t.Errorf("the reply is stored under %q, and looked up under %q", first, retry)
	}
}

func TestOpenBugAReferralOutlastsTheWatchThatStoppedItsBlock(t *testing.T) {
	var h boardSlots
	h.run(t, "INCR wins; ZINCRBY board 1 m", "wins") // the first slot can't tell whether this has committed
	var symptom error
	if reply := h.run(t, "INCR wins; INCR draws", "wins"); strings.HasPrefix(resp.ErrorMessage(reply), "UNKNOWN") {
		symptom = fmt.Errorf("the board's slot is not asked, and the reply is %q", reply)
	}
	knownbug.Expect(t, "N39", symptom)
}
