package sim

import (
	"os"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// script drives one partition by hand. It starts with a as the primary, b and c as
// its backups, and d spare. Every check of a random run applies, and so does the recovery at its end.
type script struct {
	*world
	a, b, c, d *instance
}

const unmetExpectation Check = "unmet expectation"

// TestScenarios plays each script under many seeds, which vary its timing and tuning.
func TestScenarios(t *testing.T) {
	playScenarios(t, fourMachines, scenarios)
	playScenarios(t, fourMachines, folderScenarios)
	playScenarios(t, fourMachines, doubtScenarios)
	playScenarios(t, fourMachines, forgottenScenarios)
	playScenarios(t, fiveCopies, fewerCopiesScenarios)
	playScenarios(t, sixMachines, sixthMachineScenarios)
	playScenarios(t, threeMachines, otherMachineScenarios)
	playScenarios(t, fourMachines, cloneScenarios)
	playScenarios(t, fourMachines, markScenarios)
	playScenarios(t, fourMachines, panicScenarios)
	playScenarios(t, threeMachines, sharedMachineScenarios)
	playScenarios(t, fourMachines, zoneScenarios)
	playScenarios(t, fourMachines, slowLinkScenarios)
	playScenarios(t, fiveCopies, fiveCopiesSlowLinkScenarios)
	playScenarios(t, fourMachines, handoverScenarios)
	playScenarios(t, threeMachines, clockScenarios)
	playScenarios(t, fourMachines, limpScenarios)
	playScenarios(t, fourMachines, edgeScenarios)
	playScenarios(t, sixMachines, heirScenarios)
	playScenarios(t, fourMachines, readinessScenarios)
	playScenarios(t, fiveCopies, fiveCopiesScenarios)
	playScenarios(t, fourMachines, backupReadScenarios)
	playScenarios(t, fiveCopies, fiveCopiesBackupReadScenarios)
}

// stage is the cluster that a script starts with. It has as many controllers as copies.
type stage struct{ nodes, machines, copies int }

var (
	fourMachines  = stage{nodes: 4, machines: 4, copies: 3}
	threeMachines = stage{nodes: 4, machines: 3, copies: 3}
	sixMachines   = stage{nodes: 6, machines: 6, copies: 5}
)

type scenario struct {
	name string
	play func(script)
}

func playScenarios(t *testing.T, on stage, scenarios []scenario) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			if *oneSeed != 0 {
				w := newWorld(*oneSeed, Coverage{}, os.Stdout)
				report(t, playScript(w, on, scenario.play))
				return
			}
			for seed := uint64(1); seed <= *scenarioSeeds && !t.Failed(); seed++ {
				report(t, playScript(newWorld(seed, Coverage{}, nil), on, scenario.play))
			}
		})
	}
}

func playScript(w *world, on stage, play func(script)) *Violation {
	w.plan.nodes, w.plan.controllers, w.plan.partitions, w.plan.disaster = on.nodes, on.copies, 1, false
	w.plan.machines, w.plan.zones, w.plan.copies = on.machines, 0, on.copies
	w.plan.tuning.ShedWait, w.plan.tuning.Hold, w.plan.tuning.DropAfter = 50*time.Millisecond, 2*time.Second, 4*time.Second
	w.plan.policy = failover.DefaultPolicy()
	w.plan.coldData = min(w.plan.coldData, 0.02)
	return w.play(func() {
		s := script{w, w.instances[0], w.instances[1], w.instances[2], w.instances[3]}
		s.write(1)
		s.awaitWhole()
		play(s)
	})
}

func (s script) expect(condition bool, what string) {
	if !condition {
		s.fail(unmetExpectation, "expected that %s", what)
	}
}

// until looks often, so that the next fault lands before the protocol's next step.
func (s script) until(what string, condition func() bool) {
	for deadline := s.now + patience; !condition(); s.pass(s.plan.latency / 8) {
		s.expect(s.now < deadline, what)
	}
}

func (s script) config() *clustermap.Partition { return s.partition(0) }

func (s script) awaitWhole() { s.await(func() string { return firstOf(s.unsettled, s.diverged) }) }

func (s script) awaitLeader(inst *instance, phase clustermap.Phase) {
	s.until(inst.name()+" leads, "+phase.String(), func() bool { return s.config().Leader == inst.node.self && s.config().Phase == phase })
}

// write sends count writes, a few at a time, and returns the last, which has succeeded.
func (s script) write(count int) (last *operation) {
	for left := count - 1; left >= 0; left-- {
		if last == nil || left%10 == 0 {
			last = s.succeed(0, true)
		} else {
			last.node.submit(0, true, connectionsPerNode)
		}
	}
	return last
}

func (s script) applied(inst *instance) clustermap.Seq {
	return inst.node.store.partitions[0].applied.Seq
}

func (s script) logged(inst *instance) clustermap.Seq {
	status, _ := inst.node.host.Status(0)
	return status.End.Seq
}

func (s script) restart(instances ...*instance) {
	for _, inst := range instances {
		inst.node.crash()
		s.startNode(inst)
	}
	for _, inst := range instances {
		s.until(inst.name()+" is welcomed", func() bool { return inst.node.host != nil })
	}
}

func (s script) wipe(inst *instance) {
	s.swapDisk(inst, s.newDisk())
	s.restart(inst)
}

// holdLoads keeps a node from applying anything but markers, as while it builds a large sorted set.
func (s script) holdLoads(inst *instance) (release func()) {
	var waiting []func()
	inst.loads = &waiting
	return func() {
		inst.loads = nil
		for _, resume := range waiting {
			resume()
		}
	}
}

// lasting keeps a fault until the cluster is healed.
func (s script) lasting(end func()) { s.remedies = append(s.remedies, end) }

// expectRefusal requires that no node answers a read or a write.
func (s script) expectRefusal() {
	s.pass(time.Second)
	var tried []*operation
	for _, inst := range s.instances {
		if n := inst.node; !n.dead && n.host != nil {
			tried = append(tried, n.submit(0, false, 0), n.submit(0, true, 1))
		}
	}
	s.pass(2 * s.plan.tuning.Hold)
	for _, op := range tried {
		s.expect(op.Outcome != 0 && !op.succeeded, op.String()+" is refused")
	}
}

// force gives the operator's order, and returns the new generation's first read.
func (s script) force() *operation {
	s.awaitForce()
	return s.succeed(0, false)
}

func (s script) awaitForce() {
	s.await(func() string {
		s.forceStuckPartitions()
		return unless(s.config().Epoch.Generation() > 0, "the recovery is never forced")
	})
}

func (s script) crashControllers() {
	for _, seat := range s.seats {
		seat.member.crash()
	}
}
