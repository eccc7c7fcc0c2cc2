package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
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

// Whether a change to the middle of a list rewrites it differs between replicas, so the meter can't count that.
func TestOpenBugBlockRewritesAListWithoutLimit(t *testing.T) {
	t.Parallel()
	const length, inserts, visits = 400_000, 800, 4_000_000
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", length, func(i int) []string { return []string{fmt.Sprint(i)} })
	n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = visits })
	n.do(strings.Repeat("LINSERT list AFTER 4000 x;", inserts))
	var symptom error
	n.onCore(func() {
		if rewrites := n.engine.Store().Stats().StreamedResults; rewrites*length > visits {
			symptom = fmt.Errorf("a block that may look at %d elements rewrote %d of them %d times", visits, length, rewrites)
		}
	})
	knownbug.Expect(t, "D9", symptom)
}
