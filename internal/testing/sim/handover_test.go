package sim

import (
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
)

var handoverScenarios = []scenario{
	{"move_to_a_backup_with_a_broken_link_waits_and_is_repaired", func(s script) {
		s.plan.policy.MovesPerNode = 1 // so that the move could take the room that its repair needs
		s.crashControllers()
		s.startControllers()
		s.awaitNewestLevel()
		s.lasting(s.sever(at(s.b), at(s.c)))
		s.pass(5 * time.Second)
		epoch := s.config().Epoch
		goal := failover.Goal{Target: placement.Target{2, 1, 3}, Prompt: true, Cause: placement.Repair}
		s.order(failover.Order{Retargets: []failover.Retarget{{Goal: goal}}})
		s.pass(10 * time.Second)
		s.expect(s.config().Epoch == epoch, "the primary hands over only to a node that can win")
		s.pass(s.plan.policy.RepairAfter)
		s.expect(s.inSet(s.d), "d has replaced one end of the link")
	}},
}
