package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Valkey 9.1.0, with which other tests compare, has these two bugs as well. Later releases of it don't.

func TestOpenBugWeightOfZeroSpoilsAScore(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("ZADD {t}board 700 ann; ZADD {t}members inf ann 1 bo 2 cy", "*[:1 :3]")
	var symptom error
	if got := n.do("ZINTER 2 {t}board {t}members WEIGHTS 1 0 WITHSCORES").String(); !strings.Contains(got, ",700") {
		symptom = fmt.Errorf("a filter of weight 0 left %s", got)
	}
	knownbug.Expect(t, "two-bugs-of-valkey", symptom)
}

func TestOpenBugLagCountsTrimmedEntries(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("XADD jobs 1-1 a 1; XGROUP CREATE jobs workers 0; XREADGROUP GROUP workers ann STREAMS jobs >; XADD jobs 2-1 a 2; XADD jobs 3-1 a 3")
	n.expect("XTRIM jobs MAXLEN 0", ":3")
	var symptom error
	if got := n.do("XINFO GROUPS jobs").String(); !strings.Contains(got, `"lag" :0`) {
		symptom = fmt.Errorf("the group of an empty stream is %s", got)
	}
	knownbug.Expect(t, "two-bugs-of-valkey", symptom)
}
