package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestHugeRemovalsAreRefusedByTheRulesOfTheFirstRelease(t *testing.T) {
	const most = handler.MaxBuiltElements
	n := newBlankNode(t, engine.Options{Store: records.Options{Memory: 1 << 30}})
	n.fill("ZADD", "board", 2*most+2, func(i int) []string { return []string{"0", playerName(i)} })
	n.expect(fmt.Sprint("ZREMRANGEBYRANK board 0 ", most), "-ERR")
	n.expect(fmt.Sprint("ZPOPMIN board ", most+1), "-ERR")
	n.expect("ZCARD board", fmt.Sprint(":", 2*most+2))
	n.expect("ZREMRANGEBYRANK board 0 -101", fmt.Sprint(":", 2*most+2-100))
}

func TestRemovalThatWouldPassTheLimitInPlaceIsStreamed(t *testing.T) {
	const members, removed = 100_000, 40_000
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallBytes = clustermap.Level2, 6<<20 })
	n.fill("ZADD", "board", members, func(i int) []string { return []string{"0", playerName(i)} })
	line := fmt.Sprint("ZREMRANGEBYRANK board 0 ", removed-1)
	n.expect(line, "-OOM") // as old entries first ran
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallBytes = clustermap.Level3, 6<<20 })
	n.expect(line, fmt.Sprint(":", removed))
	n.expect("ZCARD board", fmt.Sprint(":", members-removed))
	n.expect("ZRANK board "+playerName(removed), ":0")
}
