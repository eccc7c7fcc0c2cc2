package blocksim

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// breakages names the hooks of package broken that violate the rules of package twophase. Each must give a wrong result.
var breakages = []string{
	"T1 a snapshot has no records",
	"T2 a read passes a lock",
	"T2 a write passes a lock",
	"T2 a Prepare passes a lock",
	"T3 a locked key expires",
	"T3 a snapshot leaves out a locked key whose time has come",
	"T3 a later round brings an expired key back",
	"T4 a late Prepare locks again",
	"T5 one attempt finishes another's lock",
	"T5 a retry counts as committed with its request ID",
	"T6 a sweep frees a lock without asking",
	"T6 a coordinator aborts alone after it has asked",
	"T7 giving up bars nothing",
	"T7 a decision that meets a lock bars nothing",
	"T8 a sweep forgets an old commit record",
	"T8 a coordinator forgets after the first Finish",
	"T9 the pivot ignores the request ID",
	"T9 a refusal does not pass through the pivot",
	"T10 a retry in another order runs",
	"T12 the pivot is read together with the other slots",
	"T13 the other slots are checked together with the pivot's read",
	"T13 the other slots are not checked",
	"T14 votes need no instant in common",
	"T14 the pivot needs no instant in common with the votes",
	"T14 peeks need no instant in common",
	"T15 a block with a request ID changes its pivot without a referral",
	"G1 open shares of different pivots hold a key together",
	"G2 a commit names no predecessors",
	"G3 a share runs before its predecessor",
	"G3 a cut runs shares in the order of their locks",
	"G4 a call passes the shares that it found",
	"G4 a call passes a share that lacks one of its keys",
	"G6 a decision is earlier than a Prepare",
	"G6 a share runs at the time of its Finish",
	"G6 a Finish does not move its keys' time",
	"G6 a call runs ahead at its own time",
	"G8 a block peeks before its turn",
	"G8 a block joins a convoy before its turn",
	"G8 a read is tried again behind the commands that followed it",
	"G8 a read whose commit is forgotten is tried again",
	"C1 the riders of a convoy in doubt go on alone",
	"C1 a rider is refused while its convoy goes on",
	"C2 a call takes the reply of another",
	"C2 a call that a pass has dropped stays in its share",
}

// stalls are breakages that must only stop progress.
var stalls = []string{
	"T11 locks are not swept",
	"T11 commit records are not swept",
	"G5 a share keeps no replies",
	"the youngest waiter goes first",
}

var violationLine = regexp.MustCompile(`seed \d+ at \S+ \[(.*?)\].*`)

func TestBrokenRulesAreCaught(t *testing.T) {
	run := mutate.Build(t)
	if output := run(nil, "-test.run=^TestSeeds$", "-sim.seeds=100"); output != "PASS\n" {
		t.Fatalf("the binary with the hooks fails with nothing broken:\n%s", output)
	}
	for _, rule := range slices.Concat(breakages, stalls) {
		t.Run(rule, func(t *testing.T) {
			test := cmp.Or(map[byte]string{'T': "^TestSeeds$", 'C': "^TestCrowds$", 'G': "^TestMatches$"}[rule[0]], "^TestWorkers")
			if strings.HasPrefix(rule, "T14") {
				test = "^TestExpiry$"
			} else if strings.HasPrefix(rule, "G8") {
				test = "^TestBlocksInPipelines$"
			} else if strings.HasPrefix(rule, "T15") {
				test = "^TestReferralToAHotBoard$"
			}
			output := run([]string{rule}, "-test.run="+test, "-sim.seeds=50000")
			isExpected := func(caught []string) bool { return (caught[1] == "no progress") == slices.Contains(stalls, rule) }
			caught := violationLine.FindAllStringSubmatch(output, -1)
			if i := slices.IndexFunc(caught, isExpected); i >= 0 {
				t.Log(caught[i][0])
			} else {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}
