package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const hotRefusal = "ERR put the board first"

// boardSlots stands in for slots that agree to everything, unless they have the key "board" or "rival".
type boardSlots struct {
	queueHost
	// referrals has the Decides that have stored one, and commits the others.
	referrals, commits []twophase.Step
	// opens lets an open share hold a board.
	watchesFail, opens bool
	id                 string
	boards             Boards
}

func (h *boardSlots) NewID(clustermap.Slot) []byte {
	return fmt.Append(nil, "1799145600000-~0~attempt", len(h.referrals))
}

func (h *boardSlots) run(t *testing.T, block string, watched ...string) []byte {
	t.Helper()
	request := Request{Boards: &h.boards, Interpreter: func(_ *command.Command, _ uint64, call func(*command.Command) []byte) ([]byte, error) {
		return call(parse(bytes.Fields([]byte("ZINCRBY board 1 m")))), nil
	}}
	for line := range strings.SplitSeq("ONCE "+cmp.Or(h.id, "1799145600000-a")+" "+block, ";") {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	for _, key := range watched {
		request.Watches = append(request.Watches, command.Watch{Key: []byte(key)})
	}
	New(h, request).Start()
	for ; len(h.sent) > 0; h.sent = h.sent[1:] {
		if len(h.referrals) > mostReferrals {
			t.Fatalf("%s is referred for ever", block)
		}
		switch m := h.sent[0]; m.Kind {
		case twophase.Prepare:
			vote := twophase.Answer{Outcome: twophase.Agreed, Reply: resp.AppendArray(nil, len(m.share.calls))}
			vote.Reply = append(vote.Reply, bytes.Repeat(resp.AppendOK(nil), len(m.share.calls))...)
			if m.Slot == clustermap.SlotOf([]byte("board")) || m.Slot == clustermap.SlotOf([]byte("rival")) {
				vote = twophase.Answer{Outcome: twophase.Hot, Reply: resp.AppendError(nil, hotRefusal)}
			}
			if h.opens && m.share.attempt.isOpen && (vote.Outcome == twophase.Agreed || m.share.heat >= leastHot) {
				vote.Outcome, vote.Reply = twophase.Opened, nil
			}
			if h.watchesFail && len(h.referrals) > 0 && len(m.share.watches) > 0 {
				vote = twophase.Answer{Outcome: twophase.Refused, Reply: resp.AppendNullArray(nil)}
			}
			m.Receive(Delivery{Answer: vote.AppendTrailer(vote.Reply)})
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
		case !bytes.Equal(step.Key, known.Key) || !bytes.Equal(canonical(step.ID), canonical(known.ID)):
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

func canonical(text []byte) []byte {
	id, _ := requestid.Parse(text)
	return id.AppendCanonical(nil)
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

// At the larger board the trim could not be in an open share. The block went back there from the smaller one all the same, for ever.
func TestABlockStaysAtTheOnlyHotBoardWhereItCanOpen(t *testing.T) {
	for _, block := range []string{"ZINCRBY board 1 m; STRICT ZINCRBY rival 1 m", "STRICT ZINCRBY rival 1 m; ZINCRBY board 1 m", "INCR wins; ZINCRBY board 1 m; STRICT ZINCRBY rival 1 m"} {
		h := boardSlots{opens: true}
		h.boards.note([]byte("board"), heatOf(1<<20), h.Now())
		if reply := h.run(t, block); len(h.commits) != 1 || string(h.commits[0].Key) != "rival" {
			t.Errorf("%s: got %q after %d referrals", block, reply, len(h.referrals))
		}
	}
}

func TestAScriptAcrossSlotsStaysAtABoardThatItDoesNotDeclare(t *testing.T) {
	var h boardSlots
	if reply := h.run(t, "EVAL script 2 alice bo"); len(h.referrals) != 1 || len(h.commits) != 1 || string(h.commits[0].Key) != "board" {
		t.Errorf("got %q after %d referrals", reply, len(h.referrals))
	}
}

func TestASuccessorIsKeptForAsLongAsItsAttemptAsks(t *testing.T) {
	const block = "INCR wins; ZINCRBY board 1 m"
	h := boardSlots{watchesFail: true, id: "keep-6-receipt"}
	h.run(t, block, "wins")
	h.watchesFail, h.id = false, "keep-3600-receipt"
	if h.run(t, block); len(h.referrals) != 1 || len(h.commits) != 1 || !bytes.HasPrefix(h.commits[0].ID, []byte("keep-3600-")) {
		t.Errorf("the referrals are %+v, and the commits %+v", h.referrals, h.commits)
	}
}

// The replies of open shares are kept under the attempt's name.
func TestAnAttemptIsDatedNoEarlierThanItsRequestID(t *testing.T) {
	h := boardSlots{id: "1799145655000-ahead"}
	if h.run(t, "INCR wins; INCR losses"); !bytes.HasPrefix(h.commits[0].Attempt, []byte("1799145655000-~0~")) {
		t.Errorf("the attempt is named %s", h.commits[0].Attempt)
	}
}

func TestAnUndeclaredKeyScopesNoID(t *testing.T) {
	var h boardSlots
	if reply := h.run(t, "PUBLISH sales 1; EVAL script AT rate; INCR wins"); resp.ErrorMessage(reply) != string(command.ErrUndeclaredScope) || len(h.commits) > 0 {
		t.Errorf("got %q after the commits %+v", reply, h.commits)
	}
}

// The later match would otherwise hold its player until the earlier one had run, and that one would wait for the player.
func TestNoBlockOpensBeforeItsTurnBehindOneWhosePivotHasMoved(t *testing.T) {
	var h boardSlots
	var detours Detours
	h.boards.note([]byte("board"), heatOf(1<<20), h.Now())
	h.boards.note([]byte("guild"), cold, h.Now())
	opensAtOnce := func(lines ...string) (*Transaction, bool) {
		request := Request{HidesOwnID: true, Boards: &h.boards, OnReady: func() {}, Detours: &detours}
		for _, line := range lines {
			request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
		}
		transaction := New(&h, request)
		h.sent = nil
		transaction.Start()
		return transaction, len(h.sent) > 0
	}
	moved, movedOpens := opensAtOnce("ZINCRBY guild 1 m", "ZINCRBY board 1 m", "INCR games")
	later, laterOpens := opensAtOnce("ZINCRBY guild 1 m", "INCR games")
	if movedOpens || laterOpens {
		t.Fatalf("before their turns, the first opens: %t, and the second: %t", movedOpens, laterOpens)
	}
	moved.Stop(errUnanswered)
	if turn := later.TakeTurn(true, true); turn != Alone || len(h.sent) != 1 || !later.current.isOpen {
		t.Errorf("in its turn the second takes the way %d, with %d messages", turn, len(h.sent))
	}
	if _, opens := opensAtOnce("ZINCRBY guild 1 m", "INCR games"); !opens {
		t.Error("a match still waits, though the first has ended")
	}
}

func TestOnlyACallersOwnDateGetsIDExpired(t *testing.T) {
	refusal := command.Error(requestid.Dating{Time: 1}.RefuseExpired())
	for once, want := range map[string]error{"": errTimeStepped, "ONCE keep-600-a ": errTimeStepped, "ONCE 1799145600000-a ": refusal} {
		var h boardSlots
		transaction := New(&h, Request{Commands: []command.Command{*parse(bytes.Fields([]byte(once + "INCR wins"))), *parse(bytes.Fields([]byte("INCR losses")))}})
		transaction.Start()
		transaction.misdated = mostMisdated // as when its Decide has gone in a stream
		if h.sent[0].Receive(Delivery{Err: refusal}); !errors.Is(h.result.Err, want) {
			t.Errorf("%q got %v", once, h.result.Err)
		}
	}
}
