package sim

import (
	"testing"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// expectOpenBug plays a script that must fail one check under some seed, and no other check under any.
func expectOpenBug(t *testing.T, bug string, check Check, on stage, play func(script)) {
	var symptom error
	for seed := uint64(1); seed <= *scenarioSeeds; seed++ {
		if violation := playScript(newWorld(seed, Coverage{}, nil), on, play); violation != nil && violation.Check == check {
			symptom = violation
		} else {
			report(t, violation)
		}
	}
	knownbug.Expect(t, bug, symptom)
}

func TestOpenBugRecoveryThatNobodyPresentSawIsForgotten(t *testing.T) {
	expectOpenBug(t, "L7", lostWrite, fourMachines, func(s script) { s.forgetRecovery(oldStore, s.removeD()) })
}

func TestOpenBugUnnoticedRollbackForgetsThatFiveCopiesBecameThree(t *testing.T) {
	expectOpenBug(t, "L7", lostWrite, fiveCopies, func(s script) { s.forgetFewerCopies(oldStore) })
}

func TestOpenBugUnnoticedRollbackForgetsThatANodeChangedMachine(t *testing.T) {
	expectOpenBug(t, "L7", lostWrite, threeMachines, func(s script) { s.forgetOtherMachine(oldStore) })
}

func TestOpenBugControllersRolledBackWithTheirMemoryLoseWrites(t *testing.T) {
	expectOpenBug(t, "L7", lostWrite, fourMachines, script.rollBackMemory)
}
