package sim

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"testing"
)

var (
	firstSeed     = flag.Uint64("sim.first", 1, "the first seed of the search")
	seedCount     = flag.Uint64("sim.seeds", 1000, "how many seeds to search")
	enough        = flag.Int("sim.failures", 5, "how many failures end the search")
	scenarioSeeds = flag.Uint64("sim.scenarios", 10, "how many seeds to play each scenario with")
	safetyOnly    = flag.Bool("sim.safety", false, "report only lost writes and wrong answers, not stalls or crashes")
	oneSeed       = flag.Uint64("sim.seed", 0, "replay this seed alone, and print its trace")
)

func TestMain(m *testing.M) {
	// A run's heap is tiny, so by default the collector would run all the time.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(256 << 20)
	os.Exit(m.Run())
}

func counts(violation *Violation) bool {
	return !*safetyOnly || slices.Contains([]Check{lostWrite, undurableCommit, staleRead, wrongOutcome, wrongTime, mapForked, mapFell}, violation.Check)
}

func report(t *testing.T, violation *Violation) {
	t.Helper()
	if violation != nil && counts(violation) {
		t.Errorf("%v\nreplay: go test ./internal/testing/sim -run '^%s$' -sim.seed %d", violation, t.Name(), violation.Seed)
	}
}

func TestSeeds(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(*firstSeed, *seedCount, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	for _, event := range slices.Sorted(maps.Keys(coverage)) {
		if len(violations) == 0 {
			t.Logf("%12d %s", coverage[event], event)
		}
	}
	if missing := coverage.Missing(); len(missing) > 0 && len(violations) == 0 {
		t.Errorf("these never happened: %q", missing)
	}
}

func TestASeedAlwaysPlaysTheSame(t *testing.T) {
	for seed := range uint64(40) {
		var first, second bytes.Buffer
		traced, untraced := Coverage{}, Coverage{}
		report(t, Run(seed, traced, &first))
		report(t, Run(seed, Coverage{}, &second))
		report(t, Run(seed, untraced, nil))
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d gave two different traces", seed)
		}
		if !maps.Equal(traced, untraced) {
			t.Fatalf("tracing changed seed %d: %v, then %v", seed, traced, untraced)
		}
	}
}

func TestSeedsWithSmallGrants(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstGrantSeed+*firstSeed, *seedCount/4, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	if coverage[grantExceeded] == 0 || coverage[writeSkipped] == 0 {
		t.Errorf("%d grants were exceeded, and %d writes skipped", coverage[grantExceeded], coverage[writeSkipped])
	}
}

func TestSeedsWithFiveCopies(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstFiveCopiesSeed+*firstSeed, *seedCount/4, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	for _, event := range []Event{quorumRose, quorumFell, twoDisksAtOnce, twoLostForGood, mapRebuilt, recoveryForced} {
		if t.Logf("%12d %s", coverage[event], event); coverage[event] == 0 && len(violations) == 0 {
			t.Errorf("this never happened: %s", event)
		}
	}
}

func TestSeedsWithLostControllersAndDisks(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstRuinSeed+*firstSeed, *seedCount/2, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	if coverage[mapRebuilt] == 0 || coverage[recoveryForced] == 0 {
		t.Errorf("%d maps were rebuilt, and %d recoveries forced", coverage[mapRebuilt], coverage[recoveryForced])
	}
}
