package blocksim

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

const (
	participantFile = "exec/engine/participant.go"
	pivotFile       = "exec/engine/pivot.go"
	locksFile       = "data/values/locks.go"
	recordsFile     = "proto/twophase/records.go"
	sweeperFile     = "proto/twophase/sweeper.go"
	convoyFile      = "client/coordinator/convoy.go"
	replayFile      = "client/coordinator/replay.go"
	peekFile        = "client/coordinator/peek.go"
	instantFile     = "client/coordinator/instant.go"
	decideFile      = "client/coordinator/decide.go"
)

// breakages has ways to violate the rules of package twophase. Each must give a wrong result.
var breakages = map[string][]mutate.Patch{
	"T1 a snapshot has no records": {
		mutate.Either("data/snapshot/stream.go", "if ", "partition.Blocks != nil", "false"),
	},
	"T2 a read passes a lock": {
		mutate.Before(locksFile, "if tx.lock != nil && !tx.lock.Covers", "if !tx.Logged() { return }"),
	},
	"T2 a write passes a lock": {
		mutate.Before(locksFile, "panic(Locked{", "if tx.Logged() { return }"),
	},
	"T2 a Prepare passes a lock": {
		mutate.Before(recordsFile, "return hasRoom &&", "return true"),
	},
	"T3 a locked key expires": {
		mutate.Either(locksFile, "state.SetBack = ", "lock.OwnTime", "ownTime"),
	},
	"T3 a snapshot leaves out a locked key whose time has come": {
		mutate.Before(locksFile, "return lock.OwnTime", "return state.OwnTime"),
	},
	"T3 a later round brings an expired key back": {
		mutate.Before(participantFile, "for name := range x.call.Keys()", "return"),
		mutate.Before("exec/engine/instant.go", "return x.span(x.tx.Time())", "return x.span(lock.Time())"), // or T14 would catch it
	},
	"T4 a late Prepare locks again": {
		mutate.Either(participantFile, "x.isNewAttempt(); ", "!isNew", "false"),
	},
	"T5 one attempt finishes another's lock": {
		mutate.Either(recordsFile, "", "bytes.Equal(lock.Attempt, s.Attempt)", "s.Kind == Finish || string(lock.Attempt) == string(s.Attempt)"),
	},
	"T5 a retry counts as committed with its request ID": {
		mutate.Either(pivotFile, "", "x.partition.Blocks().HasCommitted(s)", "!mayRun && len(x.out.Body) > 0 && !resp.IsError(x.out.Body) || x.Blocks(x.partition.ID()).HasCommitted(s)"),
	},
	"T6 a sweep frees a lock without asking": {
		mutate.Either(sweeperFile, "", "Step{Kind: GiveUp, Slot: lock.Pivot, Attempt: lock.Attempt}", "Step{Kind: Finish, Slot: lock.Slot, Attempt: lock.Attempt}"),
	},
	"T6 a coordinator aborts alone after it has asked": {
		mutate.Before(decideFile, "a.setback = cmp.Or(a.setback, err)", "a.unlock(false)"),
	},
	"T7 giving up bars nothing": {
		mutate.Before(pivotFile, "return twophase.Aborted, x.noteAttempt()", "return twophase.Aborted, nil"),
	},
	"T7 a decision that meets a lock bars nothing": {
		mutate.Before(pivotFile, "return twophase.Locked, x.noteAttempt()", "return twophase.Locked, nil"),
	},
	"T8 a sweep forgets an old commit record": {
		mutate.Before(sweeperFile, "errands = c.settleCommit(errands)", "c.unfinished = nil"),
	},
	"T8 a coordinator forgets after the first Finish": {
		mutate.Before(decideFile, "if a.finishesDue--;", "a.finishesDue = 1"),
	},
	"T9 the pivot ignores the request ID": {
		mutate.Before(pivotFile, "return false, x.answerKnown", "return true, nil"),
	},
	"T9 a refusal does not pass through the pivot": {
		mutate.Before("client/coordinator/prepare.go", "a.phase = asking", "a.answer(Result{Reply: reply}); return"),
	},
	"T10 a retry in another order runs": {
		mutate.Either(participantFile, "if ", "c.RequestID != nil", "false"),
	},
	"T12 the pivot is read together with the other slots": {
		mutate.Either(peekFile, "isDue := ", "(s == a.pivot()) == (a.peekRound == readPivot)", "a.peekRound == readOthers || s != a.pivot()"),
	},
	"T13 the other slots are checked together with the pivot's read": {
		mutate.Either(peekFile, "", "isDue && a.phase == preparing", "(a.peekRound == readPivot || isDue && a.peekRound == readOthers) && a.phase == preparing"),
	},
	"T13 the other slots are not checked": {
		mutate.Before(peekFile, "s.calls = nil", "s.watches = nil"),
	},
	"T14 votes need no instant in common": {
		mutate.Before(instantFile, "return a.span.IsEmpty()", "return false"),
	},
	"T14 the pivot needs no instant in common with the votes": {
		mutate.Either(pivotFile, "x.mistimed = ", "!x.pivotIsInTime()", "false"),
	},
	"T14 peeks need no instant in common": {
		mutate.Before(instantFile, "latest := a.spanOfShares().From", "return true"),
	},
	"T15 a block with a request ID changes its pivot without a referral": {
		mutate.Either("client/coordinator/contention.go", "s != a.pivot() && ", "mayBeRetried", "false"),
	},
	"C1 the riders of a convoy in doubt go on alone": {
		mutate.Either(convoyFile, "result.Err == nil || ", "result.InDoubt", "false"),
	},
	"C1 a rider is refused while its convoy goes on": {
		mutate.Either(convoyFile, "if ", "l.withdraw(t)", "true"),
	},
	"C2 a call takes the reply of another": {
		mutate.Either(replayFile, "hasNext && ", "slices.EqualFunc(c.Args, a.expected[0].Args, bytes.Equal)", "c.Spec == a.expected[0].Spec"),
	},
	"C2 a call that a pass has dropped stays in its share": {
		mutate.Before(replayFile, "for _, c := range calls", "return"),
	},
}

// stalls are breakages that must only stop progress.
var stalls = map[string][]mutate.Patch{
	"T11 locks are not swept": {
		mutate.Either(sweeperFile, "lockPatience) && ", "leads()", "false"),
	},
	"T11 commit records are not swept": {
		mutate.Either(sweeperFile, "commitPatience) && ", "leads()", "false"),
	},
	"the youngest waiter goes first": {
		mutate.Either("proto/twophase/gate.go", "return ", "v.Step.Age", "-v.Step.Age"),
	},
}

var violationLine = regexp.MustCompile(`seed \d+ at \S+ \[(.*?)\].*`)

func TestBrokenRulesAreCaught(t *testing.T) {
	rules := maps.Clone(breakages)
	maps.Copy(rules, stalls)
	run := mutate.Build(t, maps.All(rules))
	if output := run("", "-test.run=^TestSeeds$", "-sim.seeds=100"); output != "PASS\n" {
		t.Fatalf("the patched binary fails with nothing broken:\n%s", output)
	}
	for _, rule := range slices.Sorted(maps.Keys(rules)) {
		t.Run(rule, func(t *testing.T) {
			test := cmp.Or(map[byte]string{'T': "^TestSeeds$", 'C': "^TestCrowds$"}[rule[0]], "^TestWorkers")
			if strings.HasPrefix(rule, "T14") {
				test = "^TestExpiry$"
			} else if strings.HasPrefix(rule, "T15") {
				test = "^TestReferralToAHotBoard$"
			}
			output := run(rule, "-test.run="+test, "-sim.seeds=50000")
			isExpected := func(caught []string) bool { return (caught[1] == "no progress") == (stalls[rule] != nil) }
			caught := violationLine.FindAllStringSubmatch(output, -1)
			if i := slices.IndexFunc(caught, isExpected); i >= 0 {
				t.Log(caught[i][0])
			} else {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}
