package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// In these scripts the controllers forget something that a census goes by.

var forgottenScenarios = []scenario{
	{"controllers_are_rolled_back_with_their_memory", func(s script) { s.rollBackMemory(true, 0, func() {}) }},
	{"controllers_are_rolled_back_with_their_clocks", func(s script) { s.rollBackMemory(false, 0, func() {}) }},
	{"controllers_elect_a_leader_right_after_a_rollback_of_their_clocks", func(s script) {
		s.rollBackMemory(false, time.Second, func() {
			for _, seat := range s.seats {
				if seat.member.core.Role() == controller.Leader {
					seat.member.crash()
				}
			}
		})
	}},
	{"primary_dies_while_the_controllers_sleep", func(s script) {
		s.awaitNewestLevel()
		last := s.write(20)
		for _, seat := range s.seats {
			s.after(10*time.Second, s.pause(&seat.member.process))
		}
		s.a.node.crash()
		s.expectRead(last)
	}},
	{"dead_node_is_repaired_while_the_controllers_keep_falling_asleep", func(s script) {
		s.awaitNewestLevel()
		s.c.node.crash()
		for range 6 {
			for _, seat := range s.seats {
				s.after(6*time.Second, s.pause(&seat.member.process))
			}
			s.pass(s.plan.policy.RepairAfter / 3)
		}
		s.expect(s.inSet(s.d), "d has taken the place of c")
	}},
	{"only_a_peer_knows_that_both_holders_were_rolled_back", func(s script) {
		s.awaitNewestLevel()
		s.crashControllers()
		s.pass(time.Second)
		mend := s.rollBackBothHolders()
		s.startControllers()
		s.pass(5 * time.Second)
		mend()
		s.expectRefusal()
		s.force()
	}},
	{"peer_that_knows_of_a_rollback_is_heard_late_after_a_cut", func(s script) {
		s.awaitNewestLevel()
		mendDiskOfD := s.stallDisk(s.d) // so it becomes a peer, whose answer no failover needs
		s.move(0, placement.Target{1, 2, 4})
		s.pass(time.Second)
		_, controllers := s.border(s.instances)
		members, _ := s.border([]*instance{s.a, s.b, s.c})
		mendMembers, mendPeer := s.sever(members, controllers), s.sever([]endpoint{s.d.endpoint()}, controllers)
		s.pass(2 * s.plan.policy.DownAfter)
		mendDiskOfC := s.rollBackBothHolders()
		s.c.node.crash()
		s.c.folder.peerMarks = nil
		mendDiskOfC()
		s.startNode(s.c)
		mendMembers()
		s.pass(3 * time.Second)
		mendPeer()
		s.pass(5 * time.Second)
		mendDiskOfD()
		s.expectRefusal()
		s.force()
	}},
	{"third_replica_exposes_a_rollback_long_after_both_holders_were_admitted", func(s script) {
		s.awaitNewestLevel()
		s.crashControllers()
		s.pass(time.Second)
		mendDisk := s.rollBackBothHolders()
		s.c.node.crash() // it has saved their marks
		mendDisk()
		s.startControllers()
		s.until("both are admitted", func() bool { return s.a.node.host != nil && s.b.node.host != nil })
		s.pass(time.Second)
		s.restart(s.a, s.b)
		s.pass(10 * time.Second)
		s.startNode(s.c)
		s.pass(10 * time.Second)
		s.expectRefusal()
		s.force()
	}},
	{"peer_tells_a_rebuild_of_a_rollback", func(s script) {
		s.awaitNewestLevel()
		s.pass(3 * time.Second)
		s.swapControllerDisks(emptyStore)
		s.pass(time.Second)
		mendDisk := s.rollBackBothHolders()
		s.startControllers()
		s.awaitRebuild()
		s.c.node.crash() // which drops the entries that its disk never took
		mendDisk()
		s.startNode(s.c)
		s.pass(10 * time.Second)
		s.expectRefusal()
		s.force()
	}},
	{"peer_that_knows_of_a_rollback_of_both_holders_restarts", func(s script) {
		s.awaitNewestLevel()
		s.crashControllers()
		s.pass(time.Second)
		old := map[*instance]*disk{s.a: s.a.folder.clone(), s.b: s.b.folder.clone(), s.c: s.c.folder.clone()}
		s.write(20)
		s.pass(2 * time.Second)
		old[s.c].peerMarks = s.c.folder.peerMarks // as if it had been too far behind to get the entries
		for _, inst := range []*instance{s.a, s.b, s.c} {
			s.swapDisk(inst, old[inst])
			inst.marks = nil
			s.startNode(inst)
		}
		s.pass(2 * time.Second)
		s.startControllers()
		s.pass(5 * time.Second)
		s.expectRefusal()
		s.force()
	}},
	{"node_that_stopped_at_the_creation_is_whole_after_a_rebuild", func(s script) {
		s.swapControllerDisks(emptyStore)
		blank := s.newDisk()
		blank.id, blank.saved = s.b.folder.id, s.b.folder.saved
		blank.log.mark = s.b.folder.log.mark // the peers of such a node would have heard of no longer log
		s.swapDisk(s.b, blank)
		s.b.marks = nil
		last := s.write(1)
		s.swapDisk(s.c, s.newDisk())
		s.heal()
		s.awaitRebuild()
		s.expectRead(last)
	}},
	{"rebuild_knows_nothing_of_a_new_node", func(s script) { s.forgetNewNode(s.removeD(), s.instances[:1], s.instances[1:3]) }},
	{"new_node_revives_one_machine_after_a_removal", func(s script) {
		last := s.write(20)
		s.removeD()
		for _, inst := range []*instance{s.b, s.c} {
			s.lasting(func() { s.restartOn(inst, s.homeOf(inst.index)) })
			inst.machine = s.a.machine
		}
		s.restart(s.b, s.c)
		s.restart(s.d)
		s.expectRead(last)
	}},
	{"only_a_nodes_marks_show_a_recovery_to_a_rebuild", func(s script) { s.forgetRecovery(emptyStore, s.removeD(), s.c) }},
	{"only_a_nodes_marks_show_a_recovery_to_old_controllers", func(s script) { s.forgetRecovery(oldStore, s.removeD(), s.c) }},
	{"only_the_controllers_marks_show_a_recovery_to_a_rebuild", func(s script) {
		s.forgetRecovery(func(*seat) controller.Stored { s.c.marks = nil; return controller.Stored{} }, s.removeD(), s.c)
	}},
	{"only_the_controllers_marks_show_a_recovery_to_old_controllers", func(s script) {
		s.forgetRecovery(func(seat *seat) controller.Stored { s.c.marks = nil; return markedStore(seat) }, s.removeD(), s.c)
	}},
}

var fewerCopiesScenarios = []scenario{
	{"restored_controllers_miss_that_five_copies_became_three", func(s script) { s.forgetFewerCopies(restoredStore) }},
	{"unnoticed_rollback_forgets_that_two_machines_were_told_of_three_copies", func(s script) {
		s.forgetWhatTwoOfFiveSaw(s.instances[2:], func() { s.setCopies(3) })
	}},
}

var sixthMachineScenarios = []scenario{
	{"rebuild_of_five_copies_knows_nothing_of_a_new_node", func(s script) { s.forgetSixthNode(emptyStore) }},
	{"restored_controllers_of_five_copies_know_nothing_of_a_new_node", func(s script) { s.forgetSixthNode(restoredStore) }},
	{"unnoticed_rollback_forgets_a_node_that_two_machines_of_five_knew", func(s script) {
		newcomer := s.remove(s.instances[5])
		s.forgetWhatTwoOfFiveSaw(s.instances[2:5], func() { s.restart(newcomer) })
	}},
}

var otherMachineScenarios = []scenario{
	{"restored_controllers_miss_that_a_node_changed_machine", func(s script) { s.forgetOtherMachine(restoredStore) }},
	{"restored_controllers_miss_that_a_node_changed_machine_unseen", func(s script) {
		s.awaitNewestLevel()
		last := s.goOnUnseen([]*instance{s.a, s.d}, restoredStore, func() {
			s.takeDOffItsMachine()
			s.order(failover.Order{Introductions: []clustermap.NodeID{s.d.node.self.Node}})
			s.moveToD()
		})
		s.startControllers()
		s.expectLastWriteOnceHealed(last)
	}},
	{"unnoticed_rollback_forgets_that_a_node_changed_machine", func(s script) { s.forgetOtherMachine(oldStore) }},
	{"nodes_that_have_parted_unseen_join_no_set", func(s script) {
		s.awaitNewestLevel()
		last := s.write(20)
		mend := s.sever(s.border([]*instance{s.b, s.c}))
		s.takeDOffItsMachine()
		s.move(0, placement.Target{1, 4, 2})
		s.pass(10 * time.Second)
		s.expect(!s.inSet(s.d), "d stays out of the set")
		mend()
		s.expectRead(last)
		s.until("d is in the set", func() bool { return s.inSet(s.d) })
	}},
	{"machine_with_two_nodes_is_lost_after_a_third_has_visited_it", func(s script) {
		s.awaitNewestLevel()
		s.c.node.crash()
		s.until("c has left the set", func() bool { return len(s.config().InSync) == 2 })
		last, home := s.write(20), s.b.machine
		s.strikeAll([]*instance{s.a, s.d}, (*world).crashNode)
		s.b.machine = s.a.machine
		s.restart(s.b)
		s.pass(time.Second)
		s.crashControllers()
		s.swapDisk(s.a, s.newDisk())
		s.swapDisk(s.d, s.newDisk())
		s.b.machine = home
		s.b.node.crash()
		s.startControllers()
		s.restart(s.instances...)
		s.expectRead(last)
	}},
	{"members_of_a_set_that_shared_a_machine_for_a_while_need_no_third", func(s script) {
		s.awaitNewestLevel()
		s.strikeAll([]*instance{s.a, s.d}, (*world).crashNode)
		last, home := s.write(20), s.c.machine
		s.c.machine = s.b.machine
		s.restart(s.c)
		s.pass(time.Second)
		s.c.machine = home
		s.restart(s.c)
		s.expectRead(last)
	}},
}

// rollBackBothHolders takes a and b back, with their marks, to before a write that c has only heard of.
func (s script) rollBackBothHolders() (mendDiskOfC func()) {
	old := map[*instance]*disk{s.a: s.a.folder.clone(), s.b: s.b.folder.clone()}
	mend := s.stallDisk(s.c)
	s.write(20)
	s.pass(time.Second)
	for _, inst := range []*instance{s.a, s.b} {
		s.swapDisk(inst, old[inst])
		inst.marks = nil
	}
	s.startNode(s.a)
	s.startNode(s.b)
	s.pass(2 * time.Second)
	return mend
}

func (s script) forgetFewerCopies(disks func(*seat) controller.Stored) {
	s.awaitNewestLevel()
	last := s.goOnUnseen([]*instance{s.a, s.b}, disks, func() {
		s.pass(2 * s.plan.tuning.DropAfter)
		s.setCopies(3)
		s.waiveWitnesses()
		s.until("the quorum has fallen", func() bool { return s.config().Quorum() == 1 && s.config().Phase == clustermap.Active })
	})
	s.startControllers()
	s.expectLastWriteOnceHealed(last)
}

// waiveWitnesses lets the latest changes count although too few machines know of them, as `tallow recover` does.
func (s script) waiveWitnesses() {
	s.pass(5 * time.Second)
	s.ask(nil, func(view *controller.View) {
		s.order(failover.Order{Introductions: view.Newcomers, Lowering: view.Lowering})
	})
}

// forgetWhatTwoOfFiveSaw tries a write after a change that the others miss. The controllers are then rolled back whole,
// and only the others are left. They must serve, so the write must have been refused.
func (s script) forgetWhatTwoOfFiveSaw(others []*instance, change func()) {
	s.awaitNewestLevel()
	s.write(20)
	s.pass(time.Second)
	s.copyControllerDisks()
	mend := s.sever(s.border(others))
	s.pass(2 * s.plan.tuning.DropAfter)
	change()
	s.pass(15 * time.Second)
	write := s.a.node.submit(0, true, 1)
	s.pass(2 * s.plan.tuning.Hold)
	s.swapControllerDisks(oldStore)
	s.strikeAll(slices.DeleteFunc(slices.Clone(s.instances), func(inst *instance) bool { return slices.Contains(others, inst) }), (*world).crashNode)
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	mend()
	s.startControllers()
	s.requireService()
	if write.succeeded {
		s.fail(lostWrite, "the partition goes on without the write of a and b")
	}
}

// takeDOffItsMachine parts d from a.
func (s script) takeDOffItsMachine() {
	s.d.machine = s.c.machine
	s.restart(s.d)
}

// forgetOtherMachine lets only b see that d has left a, just before b restarts.
func (s script) forgetOtherMachine(disks func(*seat) controller.Stored) {
	s.awaitNewestLevel()
	s.copyControllerDisks()
	mendC := s.sever(s.border([]*instance{s.c}))
	s.takeDOffItsMachine()
	s.until("b knows of it", func() bool { return s.b.node.clusterMap.Current(s.d.node.self) })
	s.expect(s.b.folder.saved.Current(s.d.node.self), "b has saved that")
	s.pass(time.Second)
	last := s.forgetMoveToD(disks)
	mendC()
	s.expectLastWriteOnceHealed(last)
}

// forgetNewNode starts one while only the survivors are up, and tries a write. The survivors' machines and the
// controllers' are then replaced, and the new node is the only one that does not return.
func (s script) forgetNewNode(newcomer *instance, survivors, others []*instance) {
	s.write(20)
	s.pass(time.Second)
	s.strikeAll(others, (*world).crashNode)
	s.restart(newcomer)
	s.pass(15 * time.Second)
	write := s.a.node.submit(0, true, 1)
	s.pass(2 * s.plan.tuning.Hold)
	s.swapControllerDisks(emptyStore)
	newcomer.node.crash()
	for _, inst := range survivors {
		s.swapDisk(inst, s.newDisk())
		inst.marks = nil
	}
	s.startControllers()
	s.restart(slices.Concat(survivors, others)...)
	s.until("the partition goes on", func() bool { return s.config().Phase == clustermap.Active })
	if write.succeeded {
		s.fail(lostWrite, "the partition goes on without the new node's write")
	}
}

// forgetSixthNode lets a and b go on with a new node. Their machines are then replaced, and the controllers forget it too.
func (s script) forgetSixthNode(disks func(*seat) controller.Stored) {
	newcomer := s.remove(s.instances[5])
	s.pass(5 * time.Second) // a saved map from before that would make a rebuild wait for the name
	s.copyControllerDisks()
	s.strikeAll(s.instances[2:5], (*world).crashNode)
	s.restart(newcomer)
	s.waiveWitnesses()
	last := s.write(20)
	s.swapControllerDisks(disks)
	newcomer.node.crash()
	for _, inst := range []*instance{s.a, s.b} {
		s.swapDisk(inst, s.newDisk())
		inst.marks = nil
	}
	s.pass(5 * time.Second) // so that nothing from before is still on its way
	s.startControllers()
	s.restart(s.instances[:5]...)
	if s.pass(10 * time.Second); s.config().Phase == clustermap.Active {
		s.fail(lostWrite, "the partition goes on without the new node's write")
	}
	s.restart(newcomer)
	s.pass(5 * time.Second)
	s.forceStuckPartitions()
	s.expect(s.succeed(0, false).answer.written == last.effect.Seq, "the last write is read")
}

// rollBackMemory takes the snapshots of the controllers from a second run of the same seed, which stops early.
// They miss 5 s and extra. A new leader may first hear reports that have waited for it, and so show less.
func (s script) rollBackMemory(clocksAreSet bool, extra time.Duration, then func()) {
	settle := func(s script) { s.awaitNewestLevel(); s.pass(time.Second) }
	twin := newWorld(s.seed, Coverage{}, nil)
	_ = playScript(twin, fourMachines, func(s script) { settle(s); s.expect(false, "the twin goes on") })
	settle(s)
	last := s.goOnUnseen([]*instance{s.a, s.d}, oldStore, s.moveToD)
	s.pass(extra)
	s.maps.latest, s.maps.digests = twin.maps.latest, twin.maps.digests
	for i, seat := range s.seats {
		seat.member = twin.seats[i].member
		seat.member.world, seat.member.seat = s.world, seat
		if !clocksAreSet {
			seat.member.clockError = twin.now - s.now
		}
		s.repeat(&seat.member.process, 5*controller.TickInterval, func() {})
	}
	then()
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
