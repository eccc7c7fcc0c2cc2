package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestAllThatJobsReadCountsTowardsTheLimit(t *testing.T) {
	t.Parallel()
	const members, visits = 40_000, 100_000
	n := newNode(t, engine.Options{})
	long := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 200_000)) }
	n.fill("ZADD", "{t}board", members, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	n.fill("ZADD", "{t}wide", 100, func(i int) []string { return []string{fmt.Sprint(i), long(i)} })
	n.fill("SADD", "{t}set", 25, func(i int) []string { return []string{long(i)} })
	n.fill("RPUSH", "{t}list", 25, func(i int) []string { return []string{long(i)} })
	n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = visits })
	for _, line := range []string{
		"ZRANGESTORE {t}new {t}board 1 -1;", "COPY {t}list {t}new REPLACE;", "COPY {t}set {t}new REPLACE;", "SUNIONSTORE {t}new {t}set;",
		"COPY {t}wide {t}new REPLACE; ZREMRANGEBYRANK {t}new 0 60;",
	} {
		n.expect(strings.Repeat(line, 4), "-OOM one command or block may look at")
		if reply := n.do(line); reply.Kind == resp.Error {
			t.Errorf("%s once: %s", line, reply)
		}
	}
}

func TestJobsOfLevel2KeepTheirCount(t *testing.T) {
	t.Parallel()
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallVisits = clustermap.Level2, 1000 })
	n.fill("ZADD", "{t}board", 40_000, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	n.expect("ZRANGESTORE {t}new {t}board 1 -1", ":39999")
}

func TestBlockOfChangesNearAnEndNeverRewritesTheList(t *testing.T) {
	t.Parallel()
	const length, changes = 100_000, 800
	n := newNode(t, engine.Options{})
	var want []string
	n.fill("RPUSH", "list", length, func(i int) []string {
		want = append(want, fmt.Sprint(i))
		return want[i:]
	})
	var block strings.Builder
	for i := range changes {
		fmt.Fprintf(&block, "LINSERT list AFTER 4000 new%d; LREM list -1 %d;", i, length-3000-i)
		want = slices.Insert(want, 4001, fmt.Sprint("new", i))
	}
	want = slices.Delete(want, len(want)-2999-changes, len(want)-2999)
	n.do(block.String())
	if rewrites := n.storeStats().StreamedResults; rewrites > 0 {
		t.Errorf("the list was rewritten %d times", rewrites)
	}
	n.reopen()
	same := func(got resp.Value, want string) bool { return got.Text() == want }
	if !slices.EqualFunc(n.do("LRANGE list 0 -1").Elements, want, same) {
		t.Error("the list is wrong")
	}
}

// Whether a change to the middle of a list rewrites it differs between replicas, so the meter counts a share for each.
func TestRewritesOfABlockOfRemovalsCountTowardsTheLimit(t *testing.T) {
	t.Parallel()
	const length, depth, removals, matches, visits = 200_000, 33_000, 5, 20, 200_000
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", length, func(i int) []string {
		if i >= depth && i < depth+removals*matches {
			return []string{"x"}
		}
		return []string{fmt.Sprint(i)}
	})
	n.expectRewritesWithinTheLimit(t, strings.Repeat(fmt.Sprintf("LREM list %d x;", matches), removals), length, visits)
}

// Each insertion looks at the 4 MiB before its pivot, and one in 33 rewrites all that follows too.
func TestRewritesOfABlockOfInsertionsCountTowardsTheLimit(t *testing.T) {
	t.Parallel()
	const length, depth, insertions, visits = 400_000, 4200, 70, 300_000
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", length, func(i int) []string {
		if i < depth {
			return []string{strings.Repeat("x", 1000)}
		}
		return []string{fmt.Sprint(i)}
	})
	n.expectRewritesWithinTheLimit(t, strings.Repeat(fmt.Sprintf("LINSERT list AFTER %d new;", depth), insertions), length, visits)
}

func (n *node) expectRewritesWithinTheLimit(t *testing.T, block string, length, visits int) {
	t.Helper()
	n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = int64(visits) })
	reply := n.do(block)
	if rewrites := int(n.storeStats().StreamedResults); rewrites*length > 2*visits {
		t.Errorf("a block that may look at %d elements rewrote %d of them %d times, and got %.50s", visits, length, rewrites, reply)
	}
	first, _, _ := strings.Cut(block, ";")
	if reply := n.do(first); reply.Kind == resp.Error {
		t.Errorf("%s alone got %s", first, reply)
	}
}

func TestBlockOfRemovalsNearTheHeadOfALongQueueIsNotChargedForRewrites(t *testing.T) {
	t.Parallel()
	const length, removals = 200_000, 500
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", length, func(i int) []string { return []string{fmt.Sprint(i)} })
	n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = length / 2 })
	var block strings.Builder
	for i := range removals {
		fmt.Fprintf(&block, "LREM list 1 %d;", 100+i)
	}
	n.do(block.String())
	n.expect("LLEN list", fmt.Sprint(":", length-removals))
}
