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

// It can't without losing writes, as the scenario rebuild_knows_nothing_of_a_new_node shows.
func TestOpenBugNewNodeRevivesNoPartitionOnItsLastMachine(t *testing.T) {
	expectOpenBug(t, "L8", noProgress, fourMachines, func(s script) {
		s.removeD()
		s.strikeAll([]*instance{s.b, s.c}, (*world).crashNode)
		s.restart(s.d)
		s.write(1)
	})
}

// With five copies two machines may lose their disks, and may be the only ones to know of a new node.
func TestOpenBugRebuildOfFiveCopiesKnowsNothingOfANewNode(t *testing.T) {
	expectOpenBug(t, "L8", lostWrite, stage{nodes: 6, machines: 6, copies: 5}, func(s script) {
		s.forgetNewNode(s.remove(s.instances[5]), s.instances[:2], s.instances[2:5])
	})
}
