package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// In these scripts the controllers forget something that a census goes by.

var fewerCopiesScenarios = []scenario{
	{"restored_controllers_miss_that_five_copies_became_three", func(s script) { s.forgetFewerCopies(restoredStore) }},
}

var otherMachineScenarios = []scenario{
	{"restored_controllers_miss_that_a_node_changed_machine", func(s script) { s.forgetOtherMachine(restoredStore) }},
}

func (s script) forgetFewerCopies(disks func(*seat) controller.Stored) {
	s.awaitNewestLevel()
	last := s.goOnUnseen([]*instance{s.a, s.b}, disks, func() {
		s.pass(2 * s.plan.tuning.DropAfter)
		s.setCopies(3)
		s.until("the quorum has fallen", func() bool { return s.config().Quorum() == 1 && s.config().Phase == clustermap.Active })
	})
	s.startControllers()
	s.expectLastWriteOnceHealed(last)
}

// forgetOtherMachine takes d off the machine that it shares with a.
func (s script) forgetOtherMachine(disks func(*seat) controller.Stored) {
	s.awaitNewestLevel()
	last := s.goOnUnseen([]*instance{s.a, s.d}, disks, func() {
		s.d.machine = s.c.machine
		s.restart(s.d)
		s.moveToD()
	})
	s.startControllers()
	s.expectLastWriteOnceHealed(last)
}

// rollBackMemory takes the snapshots of the controllers from a second run of the same seed, which stops early.
func (s script) rollBackMemory() {
	twin := newWorld(s.seed, Coverage{}, nil)
	_ = playScript(twin, fourMachines, func(s script) { s.awaitNewestLevel(); s.expect(false, "the twin goes on") })
	s.awaitNewestLevel()
	last := s.goOnUnseen([]*instance{s.a, s.d}, oldStore, s.moveToD)
	s.maps.latest, s.maps.digests = twin.maps.latest, twin.maps.digests
	for i, seat := range s.seats {
		seat.member = twin.seats[i].member
		seat.member.world, seat.member.seat = s.world, seat
		s.repeat(&seat.member.process, 5*controller.TickInterval, func() {})
	}
	s.expectLastWriteOnceHealed(last)
}

func (s script) moveToD() {
	s.move(0, placement.Target{1, 4, 2})
	s.until("d is in the set", func() bool { return s.inSet(s.d) })
}

// goOnUnseen cuts the other nodes off during a change and a write. It leaves the holders and the controllers stopped, those on other disks.
func (s script) goOnUnseen(holders []*instance, disks func(*seat) controller.Stored, change func()) (last *operation) {
	s.copyControllerDisks()
	others := slices.DeleteFunc(slices.Clone(s.instances), func(inst *instance) bool { return slices.Contains(holders, inst) })
	mend := s.sever(s.border(others))
	change()
	last = s.write(20)
	s.swapControllerDisks(disks)
	s.strikeAll(holders, (*world).crashNode)
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	mend()
	return last
}
