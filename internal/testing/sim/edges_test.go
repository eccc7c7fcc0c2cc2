package sim

import (
	"os"
	"testing"
)

func TestSeedsWithEdges(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstEdgeSeed+*firstSeed, *seedCount/10, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	if coverage[edgeOpened] == 0 {
		t.Error("no edge ever opened")
	}
}
