package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// fiveCopies puts the partition on the first five of seven machines, led from the first.
var fiveCopies = stage{nodes: 7, machines: 7, copies: 5}

var fiveCopiesScenarios = []scenario{
	{"two_of_the_three_holders_of_a_write_lose_their_disks", func(s script) {
		last := s.writeOnFirstThree()
		s.after(2*time.Second, s.sever(at(s.c), s.allEndpoints())) // so that the laggards answer first
		s.wipeTogether(s.a, s.b)
		s.restart(s.a)
		s.expectRead(last)
	}},
	{"power_fails_and_two_of_five_disks_are_lost", func(s script) {
		last := s.writeOnFirstThree()
		s.powerOff(s.instances)
		s.wipeTogether(s.a, s.b)
		s.heal()
		s.expectRead(last)
	}},
	{"power_fails_and_three_of_five_disks_are_lost", func(s script) {
		s.writeOnFirstThree()
		s.powerOff(s.instances)
		s.wipeTogether(s.a, s.b, s.c)
		s.heal()
		s.expectRefusal()
		s.force()
	}},
	{"map_is_rebuilt_with_two_of_five_disks_lost", func(s script) {
		last := s.writeOnFirstThree()
		s.swapControllerDisks(emptyStore)
		s.wipeTogether(s.a, s.b)
		s.heal()
		s.awaitRebuild()
		s.pass(5 * time.Second)
		s.expectRefusal() // a and b may have gone on with a new node
		hasFloor := false
		s.await(func() string {
			s.ask(nil, func(view *controller.View) { hasFloor = view.Failovers[0] != nil && view.Failovers[0].Floor != nil })
			return unless(hasFloor, "three whole copies give no floor")
		})
		s.forceStuckPartitions()
		s.expect(s.succeed(0, false).answer.written == last.effect.Seq, "the last write is read")
	}},
	{"map_is_rebuilt_from_copies_that_predate_a_lower_quorum", func(s script) {
		release := s.clog(at(s.a), s.controllerEndpoints())
		s.lasting(s.cut(at(s.a), endpointsOf(s.instances[2:])))
		s.lasting(s.cut(endpointsOf(s.instances[2:]), s.controllerEndpoints())) // or they would have a deposed
		s.setCopies(3)
		s.until("all have saved the new number", func() bool {
			return !slices.ContainsFunc(s.instances, func(inst *instance) bool { return inst.folder.saved.Copies() != 3 })
		})
		s.waiveWitnesses() // the controllers don't hear that they have
		s.powerOff(s.instances[2:])
		release()
		s.write(20)
		s.swapControllerDisks(emptyStore)
		s.wipeTogether(s.a, s.b)
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.force()
	}},
	{"primary_and_a_backup_lose_power_with_two_controllers", func(s script) {
		s.powerOff([]*instance{s.a, pick(s.random, s.instances[1:5]...)})
		s.seats[0].member.crash()
		s.seats[1].member.crash()
		s.requireService()
	}},
	{"deposed_primary_keeps_one_of_four_backups", func(s script) {
		s.lasting(s.sever(s.border([]*instance{s.a, s.b})))
		s.until("another node serves", func() bool { return s.config().Epoch > 1 && s.config().Phase == clustermap.Active })
		s.write(1)
		read, write := s.a.node.submit(0, false, 0), s.a.node.submit(0, true, 1)
		s.pass(2 * s.plan.tuning.Hold)
		s.expect(!read.succeeded && !write.succeeded, "the old primary serves nothing")
	}},
	{"deposed_primary_and_one_of_four_backups_are_no_witnesses", func(s script) {
		s.awaitNewestLevel()
		s.copyControllerDisks()
		mend := s.sever(s.border([]*instance{s.a, s.b, s.instances[5], s.instances[6]}))
		s.until("a is replaced", func() bool { return s.config().Phase == clustermap.Active && s.config().Leader != s.a.node.self })
		last := s.write(20)
		s.swapControllerDisks(restoredStore)
		s.strikeAll(s.instances[2:5], (*world).crashNode)
		s.pass(5 * time.Second) // so that nothing from before is still on its way
		mend()
		s.startControllers()
		s.expectLastWriteOnceHealed(last)
	}},
	{"three_of_four_backups_die_and_a_spare_is_filled_at_once", func(s script) {
		s.powerOff(s.instances[2:5])
		lostAt := s.now
		s.write(1)
		s.expect(s.now-lostAt < s.plan.policy.RepairAfter/2 && s.config().Quorum() == 2, "a third copy is made without the grace period")
	}},
	{"two_machines_are_left_until_the_operator_insists_on_three_copies", func(s script) {
		s.powerOff(s.instances[2:])
		s.pass(2 * s.plan.tuning.DropAfter)
		s.expectRefusal()
		s.setCopies(3)
		s.pass(5 * time.Second)
		s.expectRefusal()
		s.waiveWitnesses()
		s.requireService()
	}},
	{"three_machines_of_five_lower_the_quorum_unforced", func(s script) {
		s.awaitNewestLevel()
		s.powerOff(s.instances[3:])
		s.pass(2 * s.plan.tuning.DropAfter)
		s.setCopies(3)
		s.until("the quorum has fallen", func() bool { return s.config().Quorum() == 1 })
		s.requireService()
	}},
	{"backup_dies_before_the_new_copies_have_joined", func(s script) {
		s.awaitCopies(3)
		members := s.members()
		others := slices.DeleteFunc(slices.Clone(s.instances), func(inst *instance) bool { return slices.Contains(members, inst) })
		s.lasting(s.sever(endpointsOf(members), endpointsOf(others)))
		s.setCopies(5)
		s.pass(2 * time.Second)
		members[1].node.crash()
		s.requireService()
	}},
	{"zone_with_two_copies_dies_while_its_backup_moves_within_it", func(s script) {
		s.nameZonesOfFive()
		s.loseZoneDuring(placement.Target{1, 2, 3, 7, 5})
	}},
	{"zone_with_two_copies_dies_while_its_primary_moves_within_it", func(s script) {
		s.nameZonesOfFive()
		s.loseZoneDuring(placement.Target{7, 2, 3, 4, 5})
	}},
	{"zone_is_lost_while_the_copies_become_three", func(s script) {
		s.nameZonesOfFive()
		s.keepLoad()
		s.setCopies(3)
		s.loseZoneAfterSomeStep(func() bool { return len(s.config().Replicas) == 3 })
	}},
	{"zone_is_lost_while_the_copies_become_five", func(s script) {
		s.nameZonesOfFive()
		s.awaitCopies(3)
		s.keepLoad()
		s.setCopies(5)
		s.loseZoneAfterSomeStep(func() bool { return s.config().Quorum() == 2 })
	}},
}

func endpointsOf(instances []*instance) (endpoints []endpoint) {
	for _, inst := range instances {
		endpoints = append(endpoints, inst.endpoint())
	}
	return endpoints
}

// members returns the instances of the in-sync set, the primary first.
func (s script) members() (instances []*instance) {
	for _, member := range s.config().InSync {
		instances = append(instances, s.instanceOf(member.Node))
	}
	return instances
}

// writeOnFirstThree leaves the other two backups in the set, and without the last write.
func (s script) writeOnFirstThree() (last *operation) {
	s.lasting(s.cut(at(s.a), endpointsOf(s.instances[3:5])))
	return s.write(20)
}

func (s script) wipeTogether(instances ...*instance) {
	for _, inst := range instances {
		s.swapDisk(inst, s.newDisk())
	}
}

func (s script) awaitCopies(copies int) {
	s.setCopies(copies)
	s.until("the order is recorded", func() bool { return s.copies() == copies })
	s.awaitWhole()
	s.pass(2 * s.plan.policy.Settle) // for the round of balancing that follows
	s.awaitWhole()
}

// nameZonesOfFive puts a, d and the last spare in one zone.
func (s script) nameZonesOfFive() {
	s.nameZonesAs(placement.Target{1, 2, 3, 4, 5}, "a", "b", "c", "a", "b", "c", "a")
}

// These breakages change nothing with three copies. Those that no scenario is named for are sought among the seeds with five.
var (
	fiveCopiesBreakages = []breakage{
		{"R3 one backup of four commits"},
		{"R4 one backup of four confirms a read"},
		{"R6 two answers of four backups are enough"},
		{"R6 three copies of five may be empty"},
		{"a rebuild trusts the saved quorum", rebuildHoldsNothing},
		{"R12 a drop waits for one backup that stays"},
		{"R15 one backup of four is a witness"},
		{"R18 a quorum falls before three machines know"},
		{"R18 two machines of five may introduce a node"},
		{"R17 a quorum rises before it holds what is committed"},
		{"R17 a higher quorum counts only once it is recorded"},
		{"R17 a lower quorum counts before it is recorded"},
	}
	fiveCopiesStalls = []breakage{
		{"R6 all four backups must answer"},
		{"R6 one copy of five may be empty"},
		{"all four backups must accuse the primary"},
		{"R14 two backups of four join the primary's zone"},
		{"R17 a quorum rises before the new copies have joined"},
		{"R14 a new copy joins the primary's zone before the quorum rises"},
		{"a rebuild forgets the quorum"},
	}
)
