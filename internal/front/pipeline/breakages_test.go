package pipeline

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/mutate"
)

// Each begins with the number of the contract's rule that it breaks.
var breakages = []string{
	"C1 nothing times out",
	"C1 progress is half forgotten",
	"C2 old writes start",
	"C2 a client that still reads has left",
	"C2 pops start without their client",
	"C2 a hang-up drops everything",
	"C3 a pop passes the replies of its partition",
	"C4 a redirect holds back no spanning command",
	"C4 a follower's refusal holds nothing back",
	"C4 commands that are bound to be refused are passed",
	"C4 a refusal counts as read once it is in the output",
	"C4 unread input counts as new",
	"C4 a chain of refusals never ends",
	"C4 later commands are not new",
	"C4 TALLOW PIPELINE is ignored",
	"C4 a first refusal is sent as it is",
	"C4 a command passes a spread block",
	"C4 a spread block passes a command",
	"C4 a refusal holds back no spread block",
	"C5 a write waits for no spread read",
	"C5 a failed write stops no later push",
	"C5 a push waits for nothing",
	"C5 a write waits for no read",
	"F4 commands pass those that go another way",
}

func TestSimulatorNoticesEachBrokenRule(t *testing.T) {
	run := mutate.Build(t)
	for _, breakage := range breakages {
		t.Run(breakage, func(t *testing.T) {
			t.Parallel()
			output := run([]string{breakage}, "-test.run=^Test(Seeds|WaysKeepOrder|SpreadBlocksKeepOrder|OldWritesOfAHalfClosed.*)$")
			if rule := breakage[1:2]; !strings.Contains(output, "rule "+rule) && !strings.Contains(output, "or "+rule) {
				t.Errorf("no check of rule %s has failed:\n%s", rule, output)
			}
		})
	}
}
