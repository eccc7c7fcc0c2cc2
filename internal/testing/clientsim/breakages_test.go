package clientsim

import (
	"regexp"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// Each begins with the rule that it breaks.
var breakages = []string{
	"D1 a write without an ID is sent again in doubt",
	"D1 a resend gets a new request ID",
	"D2 an error hides an earlier doubt",
	"D2 a write whose reply is lost counts as refused",
	"D2 UNKNOWN counts as a refusal",
	"D3 a request does not name its run",
	"D3 a resend is not announced",
	"D3 a write does not wait for a read",
	"D3 a read keeps a reply that has passed a refused request",
	"D3 a stream goes on behind a request that is given up",
	"D4 a push does not wait for its data",
	"D4 a push is sent behind a write that has failed",
}

var violationLine = regexp.MustCompile(`seed \d+: D\d [^[]*`)

func TestBrokenRulesAreCaught(t *testing.T) {
	run := mutate.Build(t)
	for _, rule := range breakages {
		output := run([]string{rule}, "-test.run=^TestSeeds$", "-sim.seeds=20000")
		if caught := violationLine.FindString(output); caught == "" {
			t.Errorf("%s: not caught:\n%.2000s", rule, output)
		} else {
			t.Logf("%s: %s", rule, caught)
		}
	}
}
