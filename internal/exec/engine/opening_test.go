package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// nodeWithRivalBoards has the boards {t}a and {t}b, of which its memory and its limit hold one.
func nodeWithRivalBoards(t *testing.T) *node { return nodeWithTwoBoards(t, 16<<20) }

func nodeWithTwoBoards(t *testing.T, memory int64) *node {
	const members, nameSize = 10_000, 500
	n := newNode(t, engine.Options{Store: records.Options{Memory: memory}})
	for _, board := range []string{"{t}a", "{t}b"} {
		n.fill("ZADD", board, members, func(i int) []string { return words(fmt.Sprint(i), fmt.Sprintf("%0*d", nameSize, i)) })
	}
	n.call("ZADD", "{t}a", "-1", "alice")
	n.call("ZADD", "{t}b", "-1", "alice")
	n.call("ZADD", "{t}friends", "0", "alice")
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes, s.SortedSetBytes = 1<<20, 8<<20 })
	return n
}

func (n *node) expectTooManySets(line string) {
	n.t.Helper()
	if reply := n.do(line); !strings.Contains(reply.Text(), "OOM the sorted sets of one command or block") {
		n.t.Errorf("%s got %.100s", line, reply)
	}
}

func TestBlockOnBoardsThatDoNotFitTogetherIsRefusedWithNothingLoadedOrLogged(t *testing.T) {
	t.Parallel()
	n := nodeWithRivalBoards(t)
	loads, logged := n.storeStats().SortedSetLoads, len(n.log)
	n.expectTooManySets("ZINCRBY {t}a 1 alice; ZINCRBY {t}b 1 alice")
	n.expectTooManySets("ZINCRBY {t}b 1 alice; SET {t}last alice; ZREM {t}a alice; DEL {t}b")
	n.expectTooManySets("ZRANK {t}a alice; ZRANK {t}b alice")
	if loads = n.storeStats().SortedSetLoads - loads; loads != 0 {
		t.Errorf("the blocks took %d loads", loads)
	}
	n.reopen() // not even the headers are in memory
	n.expectTooManySets("ZINCRBY {t}a 1 alice; ZINCRBY {t}b 1 alice")
	if len(n.log) != logged {
		t.Errorf("the blocks took %d entries", len(n.log)-logged)
	}
}

func TestBlockLoadsNoBoardUntilItHasTheHeadersOfAll(t *testing.T) {
	t.Parallel()
	for _, block := range []string{"ZINCRBY {t}a 1 alice; ZRANK {t}a alice; ZINCRBY {t}b 1 alice", "ZREM {t}b alice; ZREM {t}a alice"} {
		n := nodeWithRivalBoards(t)
		n.reopen()
		n.expect("ZCARD {t}a", ":10001")
		logged := len(n.log)
		n.expectTooManySets(block)
		if loads := n.storeStats().SortedSetLoads; loads > 1 || len(n.log) != logged { // the store warms one
			t.Errorf("%s took %d loads and %d entries", block, loads, len(n.log)-logged)
		}
	}
}

func TestRepeatedCommandOnBoardsThatDoNotFitTogetherLoadsOneOnce(t *testing.T) {
	t.Parallel()
	n := nodeWithRivalBoards(t)
	before := n.storeStats().SortedSetLoads
	for range 3 {
		n.expectTooManySets("ZINTER 3 {t}friends {t}a {t}b")
	}
	if loads := n.storeStats().SortedSetLoads - before; loads > 1 {
		t.Errorf("the commands took %d loads", loads)
	}
}

func TestCallThatOpensOnlyOneOfItsBoardsIsServed(t *testing.T) {
	t.Parallel()
	n := nodeWithRivalBoards(t)
	n.expect("ZINCRBY {t}a 0 alice; ZRANK {t}a alice; ZCARD {t}b", "*[,-1 :0 :10001]")
	n.expect("ZMPOP 2 {t}b {t}a MIN; ZCARD {t}b", `*[*["{t}b" *[*["alice" ,-1]]] :10000]`)
	n.expect("RENAME {t}b {t}past; ZINCRBY {t}b 1 alice; ZINCRBY {t}a 1 alice", "*[+OK ,1 ,0]")
}

func TestSeparateUpdatesToBoardsThatDoNotFitTogetherDoNotEachWaitForALoad(t *testing.T) {
	t.Parallel()
	const rounds = 3
	n := nodeWithRivalBoards(t)
	before := n.storeStats().SortedSetLoads
	for range rounds {
		n.do("ZINCRBY {t}a 1 alice")
		n.do("ZINCRBY {t}b 1 alice")
	}
	if loads := n.storeStats().SortedSetLoads - before; loads > 0 {
		t.Errorf("%d updates took %d loads", 2*rounds, loads)
	}
}

func TestOpenBugRankReadsOfRivalBoardsEachWaitForALoad(t *testing.T) {
	t.Parallel()
	const rounds = 3
	n := nodeWithRivalBoards(t)
	before := n.storeStats().SortedSetLoads
	for range rounds {
		n.expect("ZRANK {t}a alice", ":0")
		n.expect("ZRANK {t}b alice", ":0")
	}
	var symptom error
	if loads := n.storeStats().SortedSetLoads - before; loads > rounds {
		symptom = fmt.Errorf("%d reads took %d loads", 2*rounds, loads)
	}
	knownbug.Expect(t, "D93", symptom)
}

func TestBusierRivalTakesThePlaceInMemoryAndEqualOnesKeepTheirs(t *testing.T) {
	t.Parallel()
	const updates = 3000
	n := nodeWithRivalBoards(t)
	n.expect("ZRANK {t}b alice", ":0")
	before := n.storeStats().SortedSetLoads
	for range updates {
		n.do("ZINCRBY {t}a 1 alice")
		n.do("ZINCRBY {t}b 1 alice")
	}
	if loads := n.storeStats().SortedSetLoads - before; loads != 0 {
		t.Errorf("equally busy boards took %d loads", loads)
	}
	for i := range updates { // some of these come during the build
		n.call("ZADD", "{t}a", "-2", fmt.Sprint("new", i))
	}
	if loads := n.storeStats().SortedSetLoads - before; loads != 1 {
		t.Errorf("the only busy board took %d loads", loads)
	}
	n.expect("ZCOUNT {t}a -2 -2; ZSCORE {t}a alice", fmt.Sprintf("*[:%d ,%d]", updates, updates-1))
}

func TestUpdatesWithoutATreeHaveTheOutcomesOfThoseWithOne(t *testing.T) {
	t.Parallel()
	tight, roomy := nodeWithRivalBoards(t), nodeWithTwoBoards(t, 256<<20)
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for step := range 4000 {
		var lines []string
		board := pick("{t}a", "{t}b")
		for range 1 + random.IntN(4) {
			verb := pick("ZINCRBY # $", "ZINCRBY # $", "ZADD # $", "ZADD # GT CH $", "ZADD # XX INCR $", "ZADD # NX $")
			line := strings.NewReplacer("#", board, "$", pick("1", "-7.5", "0", "-0", "inf", "-inf")).Replace(verb)
			lines = append(lines, line+" "+pick(fmt.Sprint("new", random.IntN(300)), fmt.Sprintf("%0500d", random.IntN(300))))
		}
		if step%7 == 0 {
			lines = append(lines, "SETRANGE {t}refused 2000000 x")
		}
		block := strings.Join(lines, "; ")
		if got, want := tight.do(block).String(), roomy.do(block).String(); got != want {
			t.Fatalf("step %d got %.200s, want %.200s", step, got, want)
		}
	}
	if tight.storeStats().BlockingReads < roomy.storeStats().BlockingReads+100 {
		t.Error("hardly any score was read from the disk")
	}
	tight.reopen()
	for _, all := range []string{"ZRANGE {t}a 0 -1 WITHSCORES", "ZRANGE {t}b 0 -1 WITHSCORES"} {
		if tight.do(all).String() != roomy.do(all).String() {
			t.Errorf("%s differs", all)
		}
	}
}
