package sim

import (
	"os"
	"testing"
)

func TestSeedsWithAHome(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstHomeSeed+*firstSeed, *seedCount/10, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	if coverage[ledFromHome] == 0 {
		t.Error("no run ended with a home")
	}
}
