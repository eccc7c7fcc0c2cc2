package sim

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Any change to the protocol may give the seed another run.
func TestOpenBugSecondRebuildTakesARefilledNodeForEmpty(t *testing.T) {
	var symptom error
	if violation := Run(572628, Coverage{}, nil); violation != nil && violation.Check == noProgress {
		symptom = errors.New("a partition waits for an operator, though two of its replicas are whole")
	} else {
		report(t, violation)
	}
	knownbug.ExpectSometimes(t, "G5", symptom)
}
