package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// forkTheMapOfTheDeposed has controllers on old folders give a deposed primary, and the nodes that were cut off
// with it, the map versions that deposed it. The last of those nodes holds no replica.
func (s script) forkTheMapOfTheDeposed(cutOff ...*instance) {
	s.awaitNewestLevel()
	s.copyControllerDisks()
	mend := s.sever(s.border(cutOff))
	s.until("a is replaced", func() bool { return s.config().Phase == clustermap.Active && s.config().Leader != s.a.node.self })
	s.write(20)
	s.swapControllerDisks(restoredStore)
	others := slices.DeleteFunc(slices.Clone(s.instances), func(inst *instance) bool { return slices.Contains(cutOff, inst) })
	unheard, _ := s.border(others)
	s.lasting(s.sever(unheard, s.controllerEndpoints()))
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	mend()
	s.startControllers()
	isAhead := func(inst *instance) bool { return inst.node.clusterMap.Version > s.a.node.clusterMap.Version }
	for spare := cutOff[len(cutOff)-1]; slices.ContainsFunc(others, isAhead); {
		s.restart(spare)
		s.until("a hears of the restart", func() bool { return s.a.node.clusterMap.Current(spare.node.self) })
	}
}

func (s script) readAtAPrimaryWithAForkedMap() {
	s.forkTheMapOfTheDeposed(s.a, s.d)
	s.a.node.submit(0, false, 0)
	s.pass(2 * s.plan.tuning.Hold)
}

func (s script) readAtABackupWithAForkedMap() {
	s.expectBackupReads(s.b)
	s.forkTheMapOfTheDeposed(s.a, s.b, s.instances[6])
	s.expect(!s.readAt(s.b).succeeded, "the read is refused")
}
