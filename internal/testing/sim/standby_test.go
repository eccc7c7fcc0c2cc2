package sim

import (
	"os"
	"testing"
)

func TestSeedsAsAStandby(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstStandbySeed+*firstSeed, *seedCount/4, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	for _, event := range []Event{instantAdvanced, holderDiscarded, promotedInTrouble, tailCutOff, mapRebuilt} {
		if t.Logf("%12d %s", coverage[event], event); coverage[event] == 0 && len(violations) == 0 {
			t.Errorf("this never happened: %s", event)
		}
	}
}

func TestSeedsAsAPair(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstPairSeed+*firstSeed, *seedCount/10, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	for _, event := range []Event{regionsSwitched, regionReplaced, oldSourceRecovered, standbyRefilled, failbackCalledOff} {
		if t.Logf("%12d %s", coverage[event], event); coverage[event] == 0 && len(violations) == 0 {
			t.Errorf("this never happened: %s", event)
		}
	}
}

var pairBreakages = []breakage{
	{"S7 an old source keeps a generation that its successor has used"},
	{"R15 a new instant clears no doubt"},
}

var standbyBreakages = []breakage{
	{"S2 a standby applies all that it has pulled"},
	{"S2 a standby keeps its own entries"},
	{"S2 an old folder keeps its own entries"},
	{"S3 one replica makes an instant"},
	{"S4 a move ends before its target holds the instant"},
	{"S4 the last holder of the instant is discarded"},
	{"S5 a promoted log is not cut back", "S5 a log that runs past the instant may lead"},
	{"S5 a log that runs past the instant may lead"},
	{"S5 a replica that lacks the instant may lead"},
}
