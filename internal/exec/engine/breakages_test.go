package engine_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// breakages each need several features to meet before anything goes wrong.
var breakages = map[string][]mutate.Patch{
	"a fetch does not wait for the job that writes its records": {
		mutate.Before("data/records/load.go", "if n.job != nil || !p.HasJobs() {", "return n.job"),
		mutate.Either("data/values/load.go", "h.generation) &&\n\t\t(", "h.fields == nil", "true"),
	},
	"the slots of a block need no instant in common": {
		mutate.Before("client/coordinator/instant.go", "return a.span.IsEmpty()", "return false"),
		mutate.Either("exec/engine/pivot.go", "x.mistimed = ", "!x.pivotIsInTime()", "false"),
	},
	"a call's limits outlast it": {
		mutate.Before("data/values/meter.go", "limits.CallBytes, limits.CallVisits, limits.SortedSetBytes = 0, 0, 0", "return"),
	},
}

func TestMixedFeaturesCatchBrokenRules(t *testing.T) {
	t.Parallel()
	const seedsAtOnce, mostSeeds = 4, 400
	run := mutate.Build(t, maps.All(breakages))
	search := func(rule string, first int) string {
		return run(rule, "-test.run=^TestMixedFeaturesFollowTheModel$", fmt.Sprint("-first-seed=", first), fmt.Sprint("-mixed-seeds=", seedsAtOnce))
	}
	if output := search("", 1); output != "PASS\n" {
		t.Fatalf("the patched binary fails with nothing broken:\n%s", output)
	}
	for rule := range breakages {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			for first := 1; first < mostSeeds; first += seedsAtOnce {
				if output := search(rule, first); strings.Contains(output, "--- FAIL") {
					t.Logf("%.700s", output)
					return
				}
			}
			t.Error("not caught")
		})
	}
}
