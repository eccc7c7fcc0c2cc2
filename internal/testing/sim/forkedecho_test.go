package sim

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestOpenBugEchoFromAnotherEraConfirmsARead(t *testing.T) {
	var symptom error
	for seed := uint64(1); seed <= *scenarioSeeds; seed++ {
		violation := playScript(newWorld(seed, Coverage{}, nil), fourMachines, script.readAtAPrimaryWithAForkedMap)
		if violation != nil && violation.Check == staleRead {
			symptom = violation
		} else {
			report(t, violation)
		}
	}
	knownbug.Expect(t, "D95", symptom)
}

// readAtAPrimaryWithAForkedMap has controllers on old folders give a deposed primary the map versions that deposed it.
func (s script) readAtAPrimaryWithAForkedMap() {
	s.awaitNewestLevel()
	s.copyControllerDisks()
	mend := s.sever(s.border([]*instance{s.a, s.d}))
	s.until("a is replaced", func() bool { return s.config().Phase == clustermap.Active && s.config().Leader != s.a.node.self })
	s.write(20)
	s.swapControllerDisks(restoredStore)
	s.lasting(s.sever([]endpoint{s.b.endpoint(), s.c.endpoint()}, s.controllerEndpoints()))
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	mend()
	s.startControllers()
	for s.a.node.clusterMap.Version < max(s.b.node.clusterMap.Version, s.c.node.clusterMap.Version) {
		s.restart(s.d)
		s.until("a hears of the restart", func() bool { return s.a.node.clusterMap.Current(s.d.node.self) })
	}
	s.a.node.submit(0, false, 0)
	s.pass(2 * s.plan.tuning.Hold)
}
