package sim

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// symptomOf plays a script that may fail one check, and no other. It returns that failure, if any seed has it.
func symptomOf(t *testing.T, check Check, on stage, play func(script)) (symptom error) {
	for seed := uint64(1); seed <= *scenarioSeeds; seed++ {
		if violation := playScript(newWorld(seed, Coverage{}, nil), on, play); violation != nil && violation.Check == check {
			symptom = violation
		} else {
			report(t, violation)
		}
	}
	return symptom
}

func expectOpenBug(t *testing.T, bug string, check Check, on stage, play func(script)) {
	knownbug.Expect(t, bug, symptomOf(t, check, on, play))
}

func TestLimitRecoveryThatNobodyPresentSawIsForgotten(t *testing.T) {
	knownbug.ExpectLimit(t, symptomOf(t, lostWrite, fourMachines, func(s script) { s.forgetRecovery(oldStore, s.removeD()) }))
}

func TestLimitThreeCopiesThatWereForcedOnTwoMachinesAreForgotten(t *testing.T) {
	knownbug.ExpectLimit(t, symptomOf(t, lostWrite, fiveCopies, func(s script) { s.forgetFewerCopies(oldStore) }))
}

func TestLimitNodeThatWasForcedOnTwoMachinesOfFiveIsForgotten(t *testing.T) {
	knownbug.ExpectLimit(t, symptomOf(t, lostWrite, sixMachines, func(s script) { s.forgetSixthNode(oldStore) }))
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

// The map that b takes from the old controllers has the highest version, and lacks the folder with which c rejoined the set.
func TestOpenBugRebuildFromAnOlderHistoryCountsAMendedDiskAsLost(t *testing.T) {
	expectOpenBug(t, "U36", noProgress, fourMachines, func(s script) {
		s.awaitNewestLevel()
		s.copyControllerDisks()
		s.strikeAll([]*instance{s.b, s.d}, (*world).crashNode)
		s.wipe(s.c)
		last := s.write(20)
		s.pass(10 * time.Second)
		reached := s.maps.latest.Version
		s.swapControllerDisks(oldStore)
		s.c.node.crash()
		s.swapDisk(s.a, s.newDisk())
		s.pass(5 * time.Second)
		s.startControllers()
		for s.b.folder.saved.Version <= reached {
			s.restart(s.b)
		}
		s.heal()
		s.expectRead(last)
	})
}
