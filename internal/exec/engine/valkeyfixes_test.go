package engine_test

import (
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
)

// Valkey 9.1.0, with which other tests compare, has these two bugs. Later releases of it don't.

// Sets with the same members have the same union and intersection. Those of the union are compared with Valkey's.
func TestIntersectionWeighsAsAUnionDoes(t *testing.T) {
	numbers := words("0", "inf", "-inf", "700", "-1")
	for _, packing := range []values.Packing{inMemoryPacking, {StreamedElements: 1}} {
		n := newNode(t, engine.Options{Packing: packing})
		for key, stride := range map[string]int{"{t}a": 1, "{t}b": len(numbers)} {
			n.fill("ZADD", key, 1000, func(i int) []string { return words(numbers[i/stride%len(numbers)], playerName(i)) })
		}
		for _, aggregate := range words("SUM", "MIN", "MAX") {
			for _, weights := range words("1 0", "0 1", "0 0", "1 inf", "-inf 0") {
				result := func(name string) string {
					n.expect(name+" {t}r 2 {t}a {t}b WEIGHTS "+weights+" AGGREGATE "+aggregate, ":1000")
					return n.do("ZRANGE {t}r 0 -1 WITHSCORES").String()
				}
				if result("ZINTERSTORE") != result("ZUNIONSTORE") {
					t.Errorf("they differ for WEIGHTS %s AGGREGATE %s, with %+v", weights, aggregate, packing)
				}
			}
		}
	}
}

func TestLagCountsOnlyEntriesThatAreLeft(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("XADD jobs 1-1 a 1; XADD jobs 1-2 a 1; XGROUP CREATE jobs workers 0; XREADGROUP GROUP workers ann STREAMS jobs >; XADD jobs 2-1 a 2; XADD jobs 3-1 a 3; XADD jobs 4-1 a 4")
	for length := 5; length >= 0; length-- {
		n.do("XTRIM jobs MAXLEN " + strconv.Itoa(length))
		if got := n.do("XINFO GROUPS jobs").String(); !strings.Contains(got, `"lag" :`+strconv.Itoa(min(length, 3))) {
			t.Errorf("with %d entries, the group is %s", length, got)
		}
	}
}
