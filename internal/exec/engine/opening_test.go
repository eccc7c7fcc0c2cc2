package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// nodeWithRivalBoards has the boards {t}a and {t}b, of which its memory and its limit hold one.
func nodeWithRivalBoards(t *testing.T) *node {
	const members, nameSize = 10_000, 500
	n := newNode(t, engine.Options{Store: records.Options{Memory: 16 << 20}})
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
	var symptom error
	if loads := n.storeStats().SortedSetLoads - before; loads > rounds {
		symptom = fmt.Errorf("%d updates took %d loads", 2*rounds, loads)
	}
	knownbug.Expect(t, "D93", symptom)
}
