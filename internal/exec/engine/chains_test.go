package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestOpenBugCopiesOfWhatSortFetchedPassTheDiskBelowLevel4(t *testing.T) {
	const size, free = 100_000, 1_000_000
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level3 })
	n.expect("SET {t}save:x "+strings.Repeat("x", size/100), "+OK")
	n.fill("RPUSH", "{t}names", 100, func(int) []string { return words("x") })
	block := "SORT {t}names BY nosort GET {t}save:* STORE {t}c0;" + lines("COPY {t}c# {t}c@", 30)
	var symptom error
	if n.runs(block, space(free)) && n.storedBytes() > free {
		symptom = fmt.Errorf("the block stored %d bytes with %d free", n.storedBytes(), free)
	}
	knownbug.Expect(t, "D94", symptom)
}
