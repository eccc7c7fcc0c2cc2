package sim

import (
	"errors"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Nodes b and c are cut off while the partition moves on, and are then all that controllers on old folders hear.
func TestOpenBugOldControllersMeetNoWitness(t *testing.T) {
	staged := false
	violation := playScript(newWorld(1, Coverage{}, nil), 4, func(s script) {
		s.copyControllerDisks()
		inside, outside := s.border([]*instance{s.b, s.c})
		mendOut, mendIn := s.cut(inside, outside), s.cut(outside, inside)
		s.move(0, placement.Target{1, 4, 2})
		s.until("d is in the set", func() bool { return slices.Contains(s.config().InSync, s.d.node.self) })
		last := s.write(20)
		s.swapControllerDisks(oldStore)
		s.a.node.crash()
		s.d.node.crash()
		s.pass(patience) // so that nothing from before is still on its way
		staged = true
		mendOut()
		mendIn()
		s.startControllers()
		s.pass(patience)
		s.heal()
		s.expectRead(last)
	})
	var symptom error
	if violation != nil {
		symptom = errors.New(violation.Error())
	}
	if !staged {
		t.Fatal(symptom)
	}
	knownbug.Expect(t, "F6", symptom)
}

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
