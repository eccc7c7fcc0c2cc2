package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// WATCH has stopped a block after its referral to a hot board. The next one passes no coordinator that could follow that.
func TestOpenBugAReferralRefusesOtherCommandsInOneSlot(t *testing.T) {
	const anyCommands = 1
	n := newSteppingNode(t)
	a := n.attempt("match", "INCR wins; ZINCRBY board 1 m")
	a.step.Fingerprint = anyCommands
	a.step.Refusal = resp.AppendError(nil, fmt.Sprintf(`UNKNOWN this block is decided under the request ID %d-next and the key "board"`, startTime))
	a.decide("INCR wins", "aborted -UNKNOWN...")
	var symptom error
	if reply := n.do(fmt.Sprint("ONCE ", startTime, "-match INCR wins; INCR {wins}streak")).String(); strings.Contains(reply, "IDREUSED") {
		symptom = errors.New("nothing has run under the ID, and the reply is " + reply)
	}
	knownbug.Expect(t, "N39", symptom)
}
