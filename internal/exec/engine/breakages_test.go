package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// breakages each need several features to meet before anything goes wrong. Each lists hooks of package broken.
var breakages = [][]string{
	{"a fetch does not wait for the job that writes its records"},
	{"T14 votes need no instant in common", "T14 the pivot needs no instant in common with the votes"},
	{"a call's limits outlast it"},
}

// bundleBreakages make an outcome depend on where bundles are cut.
var bundleBreakages = []string{
	"a bundle records request IDs before its last rollback",
	"a bundle holds a request ID twice",
}

func TestMixedFeaturesCatchBrokenRules(t *testing.T) {
	t.Parallel()
	const seedsAtOnce, mostSeeds = 4, 400
	run := mutate.Build(t)
	search := func(rules []string, first int) string {
		return run(rules, "-test.run=^TestMixedFeaturesFollowTheModel$", fmt.Sprint("-first-seed=", first), fmt.Sprint("-mixed-seeds=", seedsAtOnce))
	}
	if output := search(nil, 1); output != "PASS\n" {
		t.Fatalf("the binary with the hooks fails with nothing broken:\n%s", output)
	}
	for _, rule := range bundleBreakages {
		if output := run([]string{rule}, "-test.run=^TestNoOutcomeDependsOnWhereBundlesAreCut$"); !strings.Contains(output, "--- FAIL") || strings.Contains(output, "too little") {
			t.Errorf("not caught: %s", rule)
		}
	}
	for _, rules := range breakages {
		t.Run(rules[0], func(t *testing.T) {
			t.Parallel()
			for first := 1; first < mostSeeds; first += seedsAtOnce {
				if output := search(rules, first); strings.Contains(output, "--- FAIL") {
					t.Logf("%.700s", output)
					return
				}
			}
			t.Error("not caught")
		})
	}
}
