package sim

import (
	"fmt"
	"regexp"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// teethSeeds bounds the search for each breakage. The hardest takes about 400 on average.
const teethSeeds = 20_000

var (
	violationLine = regexp.MustCompile(`seed \d+ at .*`)
	stallLine     = regexp.MustCompile(`seed \d+ at \S+ \[(no progress|unmet expectation)\].*`)
)

// TestBrokenRulesAreCaught shows that the simulator has teeth.
func TestBrokenRulesAreCaught(t *testing.T) {
	run := mutate.Build(t)
	if output := run(nil, "-test.run=^TestScenarios$", "-sim.scenarios=1"); output != "PASS\n" {
		t.Fatalf("the binary with the hooks fails with nothing broken:\n%s", output)
	}
	requireCaught := func(b breakage, search string, violation *regexp.Regexp, flags ...string) {
		t.Run(b[0], func(t *testing.T) {
			args := []string{"-test.run=^" + search + "$", "-sim.failures=1", fmt.Sprint("-sim.seeds=", teethSeeds)}
			if scenario, ok := scripted[b[0]]; ok {
				args = []string{"-test.run=^TestScenarios$/" + scenario, "-sim.scenarios=100"}
			}
			output := run(b, append(args, flags...)...)
			if caught := violation.FindString(output); caught != "" {
				t.Log(caught)
			} else {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
	for _, b := range breakages {
		requireCaught(b, "TestSeeds", violationLine, "-sim.safety")
	}
	for _, b := range stalls {
		requireCaught(b, "TestSeeds", stallLine)
	}
	for _, b := range fiveCopiesBreakages {
		requireCaught(b, "TestSeedsWithFiveCopies", violationLine, "-sim.safety")
	}
	for _, b := range backupReadBreakages {
		requireCaught(b, "TestSeedsWithBackupReads", violationLine, "-sim.safety")
	}
	for _, b := range standbyBreakages {
		requireCaught(b, "TestSeedsAsAStandby", violationLine, "-sim.safety")
	}
	for _, b := range pairBreakages {
		requireCaught(b, "TestSeedsAsAPair", violationLine)
	}
	for _, b := range fiveCopiesStalls {
		requireCaught(b, "TestSeedsWithFiveCopies", stallLine)
	}
}
