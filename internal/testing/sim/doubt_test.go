package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// In these scenarios the controllers may have an old map, and the nodes that they hear know no better.
var doubtScenarios = []scenario{
	{"echo_from_another_era_confirms_no_read", script.readAtAPrimaryWithAForkedMap},
	{"stale_controller_beside_empty_ones_meets_no_witness", func(s script) {
		last := s.leaveBackupsBehind(oldStoreAt(s.someSeat(), emptyStore))
		s.expectLastWriteOnceHealed(last)
	}},
	{"restored_controllers_meet_no_witness", func(s script) {
		s.expectLastWriteOnceHealed(s.leaveBackupsBehind(restoredStore))
	}},
	{"doubt_outlasts_a_restart_of_the_controllers", func(s script) {
		last := s.leaveBackupsBehind(oldStoreAt(s.someSeat(), emptyStore))
		s.pass(5 * time.Second)
		s.crashControllers()
		s.startControllers()
		s.expectLastWriteOnceHealed(last)
	}},
	{"primary_on_an_empty_disk_is_no_witness", func(s script) {
		last := s.leaveBackupsBehind(restoredStore)
		s.wipe(s.a)
		s.expectLastWriteOnceHealed(last)
	}},
	{"deposed_primary_alone_is_no_witness", func(s script) {
		s.awaitNewestLevel()
		s.copyControllerDisks()
		mend := s.sever(s.border([]*instance{s.a, s.d}))
		s.until("a is replaced", func() bool { return s.config().Phase == clustermap.Active && s.config().Leader != s.a.node.self })
		last := s.write(20)
		s.swapControllerDisks(restoredStore)
		s.strikeAll([]*instance{s.b, s.c}, (*world).crashNode)
		mend()
		s.startControllers()
		s.pass(5 * time.Second)
		s.move(0, placement.Target{1, 4, 2})
		s.expectLastWriteOnceHealed(last)
	}},
	{"controllers_in_doubt_fail_over_once_they_have_heard_the_witnesses", func(s script) {
		s.awaitNewestLevel()
		s.d.node.crash()
		s.c.node.crash()
		s.until("c has left the set", func() bool { return len(s.config().InSync) == 2 })
		s.pass(time.Second)
		s.copyControllerDisks()
		s.swapControllerDisks(oldStoreAt(s.someSeat(), emptyStore))
		s.startControllers()
		s.pass(5 * time.Second)
		s.restart(s.a)
		s.write(1)
	}},
	{"controllers_rolled_back_whole_meet_no_witness", func(s script) {
		s.expectLastWriteOnceHealed(s.leaveBackupsBehind(oldStore))
	}},
	{"restored_controllers_do_without_the_primarys_disk", func(s script) {
		s.awaitNewestLevel()
		s.copyControllerDisks()
		last := s.write(20)
		s.swapControllerDisks(restoredStore)
		s.a.node.crash()
		s.startControllers()
		s.wipe(s.a)
		s.expectRead(last)
	}},
	{"primary_dies_while_the_controllers_are_down", func(s script) {
		s.awaitNewestLevel()
		s.crashControllers()
		last := s.write(20)
		s.a.node.crash()
		s.startControllers()
		s.expectRead(last)
	}},
	{"primary_dies_with_the_controllers_beside_a_long_dead_node", func(s script) {
		s.leaveDDead()
		last := s.write(20)
		s.crashControllers()
		s.a.node.crash()
		s.startControllers()
		s.expectRead(last)
	}},
	{"disk_is_lost_in_a_power_cut_beside_a_long_dead_node", func(s script) {
		s.leaveDDead()
		last := s.write(20)
		s.crashControllers()
		s.strikeAll([]*instance{s.a, s.b, s.c}, (*world).crashNode)
		s.startControllers()
		s.restart(s.b, s.c)
		s.wipe(s.a)
		s.expectRead(last)
	}},
	{"long_dead_node_that_one_machine_saw_return_joins_no_set", func(s script) {
		s.leaveDDead()
		s.expectDToNeedTwoMachines()
	}},
	{"controllers_forget_that_a_long_dead_node_returned", func(s script) {
		s.leaveDDead()
		s.copyControllerDisks()
		s.lasting(s.sever(s.border([]*instance{s.c})))
		s.restart(s.d)
		s.until("b knows of d", func() bool { return s.b.node.clusterMap.Current(s.d.node.self) })
		s.expect(s.b.folder.saved.Current(s.d.node.self), "b has saved that")
		s.pass(time.Second)
		s.expectLastWriteOnceHealed(s.forgetMoveToD(oldStore))
	}},
	{"only_backup_dies_while_the_controllers_are_down", func(s script) {
		mend := s.leaveCOutOfTheSet()
		s.crashControllers()
		last := s.write(20)
		s.b.node.crash()
		mend()
		s.startControllers()
		s.expectRead(last)
	}},
	{"replica_that_joined_the_set_unseen_is_asked", func(s script) {
		mend := s.leaveCOutOfTheSet()
		s.copyControllerDisks()
		deafen := s.cut(s.controllerEndpoints(), slices.Concat(at(s.b), at(s.c), at(s.d)))
		mend()
		s.until("c is in the set", func() bool { return len(s.config().InSync) == 3 })
		s.lasting(s.sever(at(s.a), at(s.b)))
		last := s.write(1)
		s.swapControllerDisks(oldStore)
		s.a.node.crash()
		s.pass(5 * time.Second)
		deafen()
		s.startControllers()
		s.expectRead(last)
	}},
	{"nodes_that_a_forgotten_recovery_gave_up_are_no_witnesses", func(s script) { s.forgetRecovery(oldStore, s.d) }},
	{"emptied_controllers_forget_a_recovery_with_a_new_node", func(s script) {
		s.forgetRecovery(oldStoreAt(s.someSeat(), emptyStore), s.removeD())
	}},
	{"restored_controllers_forget_a_recovery_with_a_new_node", func(s script) { s.forgetRecovery(restoredStore, s.removeD()) }},
	{"marked_controllers_forget_a_recovery_with_a_new_node", func(s script) {
		s.forgetRecovery(func(seat *seat) controller.Stored {
			seat.recoveries = clustermap.Recoveries{} // so that only the mark shows it
			return markedStore(seat)
		}, s.removeD())
	}},
	{"new_node_that_one_machine_knows_of_joins_no_set", func(s script) {
		s.removeD()
		s.expectDToNeedTwoMachines()
	}},
	{"operator_does_without_the_witnesses", func(s script) {
		s.awaitNewestLevel()
		last := s.write(20)
		s.copyControllerDisks()
		s.swapControllerDisks(restoredStore)
		s.strikeAll([]*instance{s.a, s.d}, (*world).crashNode)
		s.startControllers()
		s.pass(5 * time.Second)
		s.expectRefusal()
		s.expect(s.force().answer.written == last.effect.Seq, "the last write is read")
	}},
}

func (s script) awaitNewestLevel() {
	s.until("the level has risen", func() bool { return s.maps.latest.Level == clustermap.NewestLevel })
	s.await(s.wrongAboutTime)
	s.pass(time.Second)
}

// leaveCOutOfTheSet keeps c from the primary until mend is called.
func (s script) leaveCOutOfTheSet() (mend func()) {
	s.awaitNewestLevel()
	mend = s.sever(at(s.a), at(s.c))
	s.write(1)
	s.until("c has left the set", func() bool { return len(s.config().InSync) == 2 })
	s.pass(time.Second)
	return mend
}

func (s script) removeD() *instance { return s.remove(s.d) }

// remove leaves a spare stopped on an empty folder, so that it will start as a new node.
func (s script) remove(spare *instance) *instance {
	s.awaitNewestLevel()
	spare.node.crash()
	s.order(failover.Order{Memberships: []failover.Membership{{Node: spare.node.self.Node, Draining: true, Remove: true}}})
	s.until("the spare is removed", func() bool { return s.maps.latest.NodeNamed(spare.name()) == nil })
	s.pass(time.Second)
	spare.folder = s.newDisk()
	return spare
}

// leaveDDead stops d for longer than the cluster waits for a node.
func (s script) leaveDDead() {
	s.awaitNewestLevel()
	s.d.node.crash()
	s.pass(s.plan.policy.RepairAfter + 5*time.Second)
}

// expectDToNeedTwoMachines starts d while only a is up.
func (s script) expectDToNeedTwoMachines() {
	last := s.write(20)
	s.strikeAll([]*instance{s.b, s.c}, (*world).crashNode)
	s.restart(s.d)
	s.until("d is a replica", func() bool { _, assigned := s.config().Replica(s.d.node.self.Node); return assigned })
	s.pass(10 * time.Second)
	s.expect(!slices.Contains(s.config().InSync, s.d.node.self), "d stays out of the set")
	s.restart(s.b)
	s.expectRead(last)
	s.until("d is in the set", func() bool { return slices.Contains(s.config().InSync, s.d.node.self) })
}

// forgetRecovery gives up a and b, and goes on with c and spare. The controllers forget that, and hear only a, b and the emptied.
func (s script) forgetRecovery(disks func(*seat) controller.Stored, spare *instance, emptied ...*instance) {
	s.lasting(s.leaveCOutOfTheSet())
	s.copyControllerDisks()
	s.strikeAll([]*instance{s.a, s.b}, (*world).crashNode)
	s.restart(spare)
	s.force()
	last := s.write(20)
	s.swapControllerDisks(disks)
	s.strikeAll([]*instance{s.c, spare}, (*world).crashNode)
	s.pass(5 * time.Second)
	s.startControllers()
	for _, inst := range emptied {
		s.swapDisk(inst, s.newDisk())
		s.startNode(inst)
		s.pass(3 * time.Second)
	}
	s.restart(s.a, s.b)
	if s.pass(10 * time.Second); s.config().Phase == clustermap.Active {
		s.fail(lostWrite, "the partition goes on from before the recovery")
	}
	if len(emptied) > 0 { // the spare's folder may count as empty too, which takes another recovery
		s.restart(spare)
		s.pass(5 * time.Second)
		s.await(func() string {
			s.forceStuckPartitions()
			return unless(s.config().Phase == clustermap.Active, "the partition has no primary")
		})
		s.expectRead(last)
		return
	}
	s.expectLastWriteOnceHealed(last)
}

// leaveBackupsBehind cuts b and c off while the partition moves on to a and d. They are then all that the controllers hear, on other disks.
func (s script) leaveBackupsBehind(disks func(*seat) controller.Stored) (last *operation) {
	s.awaitNewestLevel()
	s.copyControllerDisks()
	return s.forgetMoveToD(disks)
}

func (s script) forgetMoveToD(disks func(*seat) controller.Stored) (last *operation) {
	mend := s.sever(s.border([]*instance{s.b, s.c}))
	s.move(0, placement.Target{1, 4, 2})
	s.until("d is in the set", func() bool { return slices.Contains(s.config().InSync, s.d.node.self) })
	last = s.write(20)
	s.swapControllerDisks(disks)
	s.strikeAll([]*instance{s.a, s.d}, (*world).crashNode)
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	mend()
	s.startControllers()
	return last
}

// expectLastWriteOnceHealed first gives the nodes that are present every chance to serve without it.
func (s script) expectLastWriteOnceHealed(last *operation) {
	s.pass(20 * time.Second)
	s.expectRefusal()
	s.heal()
	s.expectRead(last)
}
