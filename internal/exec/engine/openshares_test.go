package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// openAttempt prepares the open share of a block that scores on a board.
func (n *node) openAttempt(id, share, want string) *attempt {
	a := n.attempt(id, "ZINCRBY board 1 m; "+share)
	a.step.IsOpen = true
	a.step.Span = a.prepare(share, want).Span
	return a
}

// order decides such a block, and returns its Finish.
func (a *attempt) order() twophase.Step {
	step := a.step
	step.Kind, step.Slot = twophase.Decide, step.Pivot
	order := a.send(step, a.block(splitBlock("ZINCRBY board 1 m")...), "ordered -UNKNOWN this block has run...").Order
	slot := step.Writers[0]
	return twophase.Step{Kind: twophase.Finish, Slot: slot, Attempt: step.Attempt, Commit: true, IsOpen: true, Turn: order.TurnIn(slot)}
}

func TestOpenSharesRunInTheOrderOfTheirDecisions(t *testing.T) {
	n := newSteppingNode(t)
	a, b := n.openAttempt("a", "RPUSH history a", "opened..."), n.openAttempt("b", "RPUSH history b", "opened...")
	first, second := b.order(), a.order()
	a.send(second, nil, "locked")
	b.send(first, nil, "done *[:1]")
	a.send(second, nil, "done *[:2]")
	b.send(first, nil, "done *[:1]")
	b.prepare("RPUSH history b", "ended")
	n.expect("LRANGE history 0 -1", `*["b" "a"]`)
	n.expectSameOnBackup()
}

func TestShareVotesBelowLevel6(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level5)
	n.openAttempt("a", "INCR wallet", "agreed *[:1]")
	n.openAttempt("b", "INCR wallet", "locked")
}

func TestOpenShareFindsFieldsAsTheyWereAtItsDecision(t *testing.T) {
	for _, fields := range []int{1, 2000} {
		n := newSteppingNode(t)
		n.fill("HSET", "quests", fields, func(i int) []string { return []string{fmt.Sprint("f", i), "v"} })
		n.expect("HSETEX quests PX 10 FIELDS 1 early v", ":1")
		n.expect("HSETEX quests PX 20 FIELDS 1 late v", ":1")
		a := n.openAttempt("a", "HLEN quests; HSETEX quests PX 2 FIELDS 1 brief v", "opened...")
		n.now += 15
		finish := a.order()
		n.now += 15
		b := n.openAttempt("b", "HLEN quests", "opened...")
		a.send(finish, nil, fmt.Sprintf("done *[:%d :1]", fields+1))
		b.send(b.order(), nil, fmt.Sprintf("done *[:%d]", fields))
		n.expect("HLEN quests", fmt.Sprint(":", fields))
		n.expectSameOnBackup()
	}
}

// Each share is within the limits when it is prepared, and the first takes the second past them.
func TestCommittedOpenShareIsNeverRefused(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6) // from level 7, a share with LPOS is alone
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallVisits = clustermap.Level6, 100 })
	members := make([]string, 200)
	for i := range members {
		members[i] = fmt.Sprint(i, strings.Repeat("m", 10))
	}
	var finishes []twophase.Step
	var last *attempt
	for i, share := range []string{"RPUSH history " + strings.Join(members, " "), "LPOS history none; INCR {history}n"} {
		last = n.openAttempt(fmt.Sprint(i), share, "opened...")
		finishes = append(finishes, last.order())
	}
	last.send(finishes[0], nil, "done *[:200]")
	last.send(finishes[1], nil, "done *[_ :1]")
	n.openAttempt("late", "LPOS history none", "refused -OOM...")
}

func TestReadInAnOpenShareFailsAloneIfItHasOutgrownItsReply(t *testing.T) {
	n := newSteppingNode(t)
	a := n.openAttempt("a", fmt.Sprint("SETRANGE banner ", 2*twophase.MaxVoteBytes, " x"), "opened...")
	b := n.openAttempt("b", "GET banner; INCR {banner}views", "opened...")
	a.send(a.order(), nil, "done...")
	b.send(b.order(), nil, "done *[-OOM this read's reply has grown...")
	n.expect("GET {banner}views", `"1"`)
}

func TestOpenShareStopsReadingOnceItHasUsedUpItsVisits(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6) // from level 7, a share with LPOS is alone
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallVisits = clustermap.Level6, 1000 })
	a := n.openAttempt("a", "RPUSH history"+strings.Repeat(" match", 600), "opened...")
	b := n.openAttempt("b", strings.Repeat("LPOS history none; ", 3)+"LLEN history; RPUSH history last", "opened...")
	a.send(a.order(), nil, "done...")
	b.send(b.order(), nil, "done *[_ _ -OOM this block's keys have grown...")
	n.expect("LLEN history", ":601")
}

func TestShareThatReadsAndThenWritesHoldsItsKeysAlone(t *testing.T) {
	for _, share := range []string{"GET replay; DEL replay", "GET replay; SET replay none", "LPOS replay x", "LREM replay 0 x", "GETEX replay EX 5"} {
		n := newSteppingNode(t)
		store := n.openAttempt("store", "SET replay long", "opened...")
		n.openAttempt("early", share, "locked")
		store.send(store.order(), nil, "done...")
		take := n.openAttempt("take", share, "opened...")
		n.openAttempt("late", "SET replay longer", "locked")
		take.send(take.order(), nil, "done *[...")
		n.expectSameOnBackup()
	}
}

func TestAllOpenSharesHoldAKeyTogetherAtLevel6(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	n.openAttempt("store", "SET replay long", "opened...")
	n.openAttempt("take", "GET replay; DEL replay", "opened...")
}

func TestLoneShareRunsAtItsBlocksTime(t *testing.T) {
	n := newSteppingNode(t)
	n.expect("SET replay old PX 10", "+OK")
	take := n.openAttempt("take", "GET replay; SET replay new PX 10", "opened...")
	n.now += 15
	take.send(take.order(), nil, "done *[_ +OK]")
	n.expect("PTTL replay", ":10")
	n.expectSameOnBackup()
}

// At the block's time the RENAME would fail, and the DEL remove a value that the GET could not return.
func TestLoneShareRunsAsTriedIfAnExpiryTakesItPastALimit(t *testing.T) {
	n := newSteppingNode(t)
	n.expect(fmt.Sprint("SETRANGE replay ", 2*twophase.MaxVoteBytes, " x"), fmt.Sprint(":", 2*twophase.MaxVoteBytes+1))
	n.expect("SET {replay}new short PX 10", "+OK")
	take := n.openAttempt("take", "RENAME {replay}new replay; GET replay; DEL replay", "opened...")
	n.now += 15
	take.send(take.order(), nil, `done *[+OK "short" :1]`)
	n.expectSameOnBackup()
}

// A second commit record would be its own predecessor, and its shares would wait for ever.
func TestRepeatedDecisionOfAReadingBlockCommitsOnce(t *testing.T) {
	for level, records := range map[clustermap.Level]int{clustermap.Level6: 2, clustermap.Level7: 1} {
		n := newSteppingNodeAt(t, level)
		a := n.attempt("a", "ZSCORE board m; GET wallet")
		a.step.IsOpen, a.step.Identity = true, twophase.Identity{}
		a.step.Span = a.prepare("GET wallet", "opened...").Span
		step := a.step
		step.Kind, step.Slot, step.Writers = twophase.Decide, step.Pivot, []clustermap.Slot{clustermap.SlotOf("wallet")}
		var order twophase.Order
		for range 2 {
			order = a.send(step, a.block(splitBlock("ZSCORE board m")...), "ordered...").Order
		}
		n.onCore(func() {
			if got := len(n.engine.Blocks(testPartition).Commits()); got != records {
				t.Errorf("at level %d there are %d commit records", level, got)
			}
		})
		slot := step.Writers[0]
		a.send(twophase.Step{Kind: twophase.Finish, Slot: slot, Attempt: step.Attempt, Commit: true, IsOpen: true, Turn: order.TurnIn(slot)}, nil, "done *[_]")
	}
}

// These reads hold a key together at level 7 too, so an earlier share can take them past the limit on visits.
func TestSharesThatHoldAKeyTogetherAreNeverRefusedForTheirVisits(t *testing.T) {
	n := newSteppingNode(t)
	n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = 100 })
	share, value := strings.Repeat("HGET history f; ", 3)+"INCR {history}n", strings.Repeat("v", 60<<10)
	a := n.openAttempt("a", "HSET history f "+value, "opened...")
	b := n.openAttempt("b", share, "opened...")
	a.send(a.order(), nil, "done...")
	b.send(b.order(), nil, fmt.Sprintf("done *[%q %q -OOM this block's keys have grown...", value, value))
	n.expect("GET {history}n", `"1"`)
	n.openAttempt("late", share, "refused -OOM...")
	n.expectSameOnBackup()
}
