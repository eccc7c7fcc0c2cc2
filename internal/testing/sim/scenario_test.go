package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var scenarios = []scenario{
	{"primary_dies_with_a_backup_far_behind", func(s script) {
		mend := s.cut(at(s.a), at(s.c))
		last := s.write(200)
		s.expect(s.logged(s.c)+150 < last.effect.Seq, "c is far behind")
		s.a.node.crash()
		mend()
		s.expect(s.succeed(0, false).answer.written == last.effect.Seq, "the last write is read")
	}},
	{"its_successor_dies_before_the_laggard_is_level", func(s script) {
		s.lasting(s.cut(slices.Concat(at(s.a), at(s.b)), at(s.c)))
		s.write(50)
		s.a.node.crash()
		s.awaitLeader(s.b, clustermap.Levelling)
		s.b.node.crash()
		s.expectRefusal()
	}},
	{"both_backups_are_held_and_the_primary_dies", func(s script) {
		release := s.clog(at(s.a), s.nodeEndpoints())
		pending := s.a.node.submit(0, true, 0)
		s.pass(50 * time.Millisecond)
		s.expect(!pending.succeeded, "a write waits for a backup")
		s.a.node.crash()
		s.after(s.upTo(500*time.Millisecond), release)
		s.write(1)
	}},
	{"paused_primary_wakes_with_requests_waiting", func(s script) {
		resume := s.pauseNode(s.a)
		s.lasting(s.cut(s.controllerEndpoints(), at(s.a)))
		s.write(1)
		read, write := s.a.node.submit(0, false, 0), s.a.node.submit(0, true, 1)
		resume()
		s.pass(2 * s.plan.tuning.Hold)
		s.expect(read.Outcome != 0 && write.Outcome != 0 && !read.succeeded && !write.succeeded, "the old primary serves neither")
	}},
	{"idle_primary_is_deposed_unawares", func(s script) {
		s.pass(3 * s.plan.tuning.Sweep) // so that its last round has been echoed
		s.lasting(s.sever(at(s.a), s.allEndpoints()))
		s.until("another node serves", func() bool { return s.config().Epoch > 1 && s.config().Phase == clustermap.Active })
		write := s.reach(s.config().Primary()).submit(0, true, 0)
		s.until("the write ends", func() bool { return write.Outcome != 0 })
		read := s.a.node.submit(0, false, 0)
		s.pass(2 * s.plan.tuning.Hold)
		s.expect(read.Outcome != 0 && !read.succeeded, "the old primary serves no read")
	}},
	{"primary_reaches_the_controllers_and_not_its_backups", func(s script) {
		s.lasting(s.sever(at(s.a), s.nodeEndpoints()))
		s.expect(s.write(1).node != s.a.node, "another node takes over")
	}},
	{"primary_reaches_its_backups_and_not_the_controllers", func(s script) {
		s.lasting(s.sever(at(s.a), s.controllerEndpoints()))
		s.pass(5 * time.Second)
		s.expect(s.write(1).effect.Epoch == 1, "there is no failover")
	}},
	{"deposed_primary_with_a_long_tail_does_not_lead_again", func(s script) {
		s.plan.trimming = 0
		s.lasting(s.sever(at(s.a), s.nodeEndpoints()))
		for range 30 {
			s.a.node.submit(0, true, 0)
		}
		s.write(1)
		s.restart(s.a, s.b, s.c)
		s.write(1)
	}},
	{"request_to_drop_a_backup_arrives_again_much_later", func(s script) {
		mend := s.cut(at(s.a), at(s.c))
		s.until("a asks to drop c", func() bool { return s.a.node.lastReport != nil && len(s.a.node.lastReport.Report.SetChanges) > 0 })
		request := s.a.node.lastReport
		s.until("c is dropped", func() bool { return len(s.config().InSync) == 2 })
		mend()
		s.awaitWhole()
		s.lasting(s.cut(at(s.a), at(s.b)))
		s.write(1)
		s.a.node.tell(s.a.node.attachment.Leader, request)
		s.pass(time.Second)
		s.expect(len(s.config().InSync) == 3, "the old request is ignored")
	}},
	{"every_controller_dies_and_traffic_goes_on", func(s script) {
		s.crashControllers()
		s.c.node.crash()
		s.pass(5 * time.Second)
		s.write(10)
		s.succeed(0, false)
	}},
	{"everything_restarts_and_a_controller_and_a_node_are_empty", func(s script) {
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.write(20)
		s.crashControllers()
		s.someSeat().stored = controller.Stored{}
		for _, inst := range s.instances {
			inst.node.crash()
		}
		s.swapDisk(pick(s.random, s.a, s.b), s.newDisk())
	}},
	{"power_fails_before_restarted_backups_have_synced", func(s script) {
		s.lasting(s.stallDisk(s.b))
		s.lasting(s.stallDisk(s.c))
		s.restart(s.b, s.c)
		s.pass(time.Second)
		s.powerOff(s.instances)
		s.swapDisk(s.a, s.newDisk()) // so that the backups' folders have to count
	}},
	{"node_with_a_hung_log_replaces_no_backup", func(s script) {
		s.moveAwayFromC()
		s.lasting(s.stallDisk(s.c))
		mend := s.cut(at(s.a), at(s.c)) // until c knows that its disk has hung
		s.move(0, placement.Target{1, 2, 3})
		s.pass(2 * time.Second)
		mend()
		s.expectOutOfSet(s.c)
	}},
	{"node_whose_log_has_just_hung_joins_no_set", func(s script) {
		s.moveAwayFromC()
		s.lasting(s.stallDisk(s.c))
		s.move(0, placement.Target{1, 2, 3})
		s.expectOutOfSet(s.c)
	}},
	{"idle_partition_drops_a_backup_whose_disk_hangs", func(s script) {
		s.fallIdle()
		s.lasting(s.stallDisk(s.c))
		s.move(0, placement.Target{1, 3, 2}) // so that c has a map to sync, and no entry
		s.awaitDrop(s.c)
		s.a.node.crash()
		s.until("b is chosen without c's answer", func() bool { return s.config().Leader == s.b.node.self })
	}},
	{"idle_partition_drops_a_backup_that_does_not_hear_it", func(s script) {
		s.fallIdle()
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.awaitDrop(s.c)
	}},
	{"controllers_die_during_a_handover_and_it_pauses_writers_once", func(s script) {
		release := s.holdLoads(s.b)
		s.write(5)
		s.move(0, placement.Target{2, 1, 3})
		s.until("a is asked to hand over", func() bool { return s.a.node.clusterMap.Partitions[0].Successor != 0 })
		s.crashControllers()
		release()
		resigned := func() bool { return len(s.a.node.lastReport.Report.Resignations) > 0 }
		s.until("a resigns", resigned)
		s.until("a reports again", func() bool { return !resigned() })
		for end := s.now + 20*s.plan.tuning.Resend; s.now < end; s.pass(s.plan.tuning.Tick / 4) {
			s.expect(!resigned(), "a goes on serving")
		}
		s.write(1)
		s.startControllers()
		s.awaitLeader(s.b, clustermap.Active)
	}},
	{"controllers_restart_without_one_until_told_to_go_on", func(s script) {
		s.crashControllers()
		s.a.node.crash()
		present := s.seats[:2]
		for _, seat := range present {
			s.startController(seat)
		}
		s.expectRefusal()
		for _, seat := range present {
			seat.member.core.FromAdmin(s.wallClock(), 0, &controller.AdminRequest{Refound: true})
		}
		s.write(1)
	}},
	{"restart_without_a_backup_needs_force_and_loses_nothing", func(s script) {
		last := s.write(5)
		s.c.node.crash()
		s.restart(s.a, s.b)
		s.expectRefusal()
		read := s.force().answer
		s.expect(read.written == last.effect.Seq, "the last write is read")
		s.expect(read.at.KeyVersion() > last.effect.KeyVersion(), "versions go on rising")
	}},
	{"forced_recovery_undoes_what_the_absent_had_applied", func(s script) {
		kept := s.write(5)
		s.awaitWhole()
		s.lasting(s.cut(at(s.a), at(s.c)))
		lost := s.write(20)
		s.a.node.crash()
		s.wipe(s.b)
		s.expectRefusal()
		s.expect(s.force().answer.written == kept.effect.Seq, "the survivor's writes are kept")
		s.expect(s.write(1).effect.KeyVersion() > lost.effect.KeyVersion(), "no version is used again")
	}},
	{"crash_while_a_trimmed_log_is_rewound", func(s script) {
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.write(20)
		s.a.node.store.flush(0)
		s.a.node.log.releases[0] = release{flushed: s.applied(s.a) - 1}
		s.a.node.log.trim(0)
		s.a.node.crash()
		s.wipe(s.b)
		s.force()
		rejoin := s.sever(at(s.a), s.nodeEndpoints())
		s.restart(s.a)
		s.pass(time.Second)
		mend := s.stallDisk(s.a)
		for _, end := range s.remedies {
			end()
		}
		s.remedies = nil
		rejoin()
		s.pass(3 * time.Second)
		s.a.node.crash()
		mend()
		s.restart(s.a)
	}},
	{"forced_recovery_rewinds_a_failed_candidate", func(s script) {
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.write(20)
		s.a.node.crash()
		s.wipe(s.b)
		mend := s.sever(s.nodeEndpoints(), s.nodeEndpoints())
		s.awaitForce()
		s.restart(s.a)
		s.awaitLeader(s.a, clustermap.Levelling)
		s.pass(50 * time.Millisecond)
		s.a.node.crash()
		mend()
		s.write(1)
	}},
	{"primary_answers_with_an_uncommitted_tail_and_loses_its_disk", func(s script) {
		s.b.node.crash()
		s.c.node.crash()
		s.a.node.submit(0, true, 0)
		s.pass(time.Second)
		s.depose(s.config())
		s.awaitLeader(s.a, clustermap.Levelling)
		s.wipe(s.a)
		s.restart(s.b, s.c)
		s.write(1)
	}},
	{"half_refilled_copy_still_counts_as_empty", func(s script) {
		s.plan.trimming, s.plan.tuning.ChunkBytes, s.plan.tuning.WindowBytes = 0, 1, 100
		s.restart(s.a) // so that it sends one entry at a time
		s.move(0, placement.Target{1, 2, 3})
		s.awaitLeader(s.a, clustermap.Active)
		s.awaitWhole()
		mend := s.cut(at(s.a), slices.Concat(at(s.c), s.controllerEndpoints()))
		s.write(40)
		s.wipe(s.b)
		s.until("b holds something", func() bool { return s.logged(s.b) > 0 })
		s.a.node.crash()
		mend()
		s.wipe(s.a)
		s.expectRefusal()
		s.force()
	}},
	{"primary_dies_while_the_others_are_copying", func(s script) {
		last := s.write(20)
		s.lasting(s.cut(at(s.a), s.nodeEndpoints()))
		s.lasting(s.cut(at(s.a), s.controllerEndpoints()))
		s.crashNode(s.c)
		s.wipe(s.b)
		s.wipe(s.c)
		s.a.node.crash()
		s.expectRefusal()
		s.heal()
		s.expect(s.succeed(0, false).answer.written == last.effect.Seq, "the old primary's writes are kept, with no force")
	}},
	{"backup_behind_the_log_gets_one_snapshot", func(s script) {
		s.plan.trimming = 1
		s.c.node.crash()
		earlier := s.coverage[snapshotInstalled] // c may have been filled by one
		last := s.write(30)
		s.pass(s.plan.flushTime + 2*s.plan.tuning.Sweep)
		s.until("a has trimmed its log", func() bool {
			oldest := s.a.node.log.Oldest(0)
			return oldest == 0 || oldest >= last.effect.Seq
		})
		s.healed = true // callbacks are prompt from now on
		s.restart(s.c)
		s.awaitWhole()
		s.expect(s.coverage[snapshotInstalled] == earlier+1, "one snapshot is enough")
	}},
	{"damaged_copy_has_the_longest_log", func(s script) {
		mend := s.cut(at(s.a), s.allEndpoints())
		s.crashNode(s.b)
		s.crashNode(s.c)
		s.a.node.submit(0, true, 0)
		s.pass(time.Millisecond)
		s.a.node.store.distrust(0)
		s.pass(time.Second)
		s.a.node.crash()
		mend()
		s.restart(s.a, s.b, s.c)
		s.expect(s.write(1).node != s.a.node, "the damaged copy does not serve")
	}},
	{"dead_process_registers_after_its_successor", func(s script) {
		s.restart(s.c)
		dead := s.c.node
		late := &controller.NodeMessage{Registration: &dead.attachment.Registration, Follows: dead.self.Incarnation}
		late.Registration.Boot++ // as if this request had never arrived
		s.restart(s.c)
		s.write(1)
		live := s.c.node
		live.tell(live.attachment.Leader, late)
		s.pass(time.Second)
		s.expect(!live.dead, "the live process keeps its name")
	}},
	{"one_clock_jumps_a_year", func(s script) {
		s.setClocks(s.minority(), pick(s.random, year, -year))
		s.pass(5 * time.Second)
		s.write(1)
		s.restart(s.a)
		s.awaitWhole()
		s.move(0, placement.Target{1, 2, 3})
		s.awaitLeader(s.a, clustermap.Active)
		s.write(1)
	}},
	{"lost_node_is_rebuilt_on_the_spare", func(s script) {
		s.write(20)
		pick(s.random, s.a, s.b).node.crash()
		s.pass(s.plan.policy.RepairAfter / 2)
		s.expect(s.applied(s.d) == 0, "nothing is copied during the grace period")
		s.pass(s.plan.policy.RepairAfter / 2)
		s.await(func() string {
			return unless(slices.Contains(s.config().InSync, s.d.node.self), "the spare never joins")
		})
		s.write(1)
	}},
	{"handover_waits_for_a_successor_that_is_still_loading", func(s script) {
		release := s.holdLoads(s.b)
		epoch := s.write(5).effect.Epoch
		s.move(0, placement.Target{2, 1, 3})
		s.until("a is asked to hand over", func() bool { return s.config().Successor != 0 })
		s.pass(3 * time.Second)
		s.expect(s.config().Epoch == epoch, "a does not resign, though b is only a few entries behind")
		release()
		s.awaitLeader(s.b, clustermap.Active)
	}},
	{"backlogged_primary_resigns_for_a_backup_that_is_ready", func(s script) {
		s.plan.coldData, s.plan.trimming = 0, 0 // a snapshot would spare b its backlog
		s.lasting(s.holdLoads(s.b))
		s.write(2100)
		s.until("both backups are level", func() bool {
			return s.applied(s.c) == s.logged(s.a) && s.logged(s.b) == s.logged(s.a) && len(s.config().InSync) == 3
		})
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.write(1) // so that only b may succeed a
		s.a.node.crash()
		s.awaitLeader(s.b, clustermap.Levelling)
		s.expect(s.write(1).node == s.c.node, "c serves while b is still loading")
	}},
	{"move_under_load_is_one_handover", func(s script) {
		s.writeSteadily()
		before := s.config().Epoch
		s.move(0, placement.Target{4, 2, 3})
		s.awaitLeader(s.d, clustermap.Active)
		s.until("the move ends", func() bool { return len(s.config().Replicas) == clustermap.LeastCopies })
		s.expect(s.config().Epoch == before+1, "no other epoch has ended")
	}},
	{"move_survives_a_death_at_any_moment", func(s script) {
		s.keepLoad()
		s.move(0, placement.Target{4, 2, 3})
		s.until("the move starts", func() bool { return len(s.config().Replicas) == 4 })
		s.pass(s.between(100*time.Microsecond, 500*time.Millisecond))
		pick(s.random, s.a.node.crash, s.d.node.crash, s.someSeat().member.crash)()
		s.pass(s.upTo(time.Second))
		s.heal()
		s.awaitLeader(s.d, clustermap.Active)
		s.awaitWhole()
		s.expect(s.applied(s.a) == 0, "the source has deleted its copy")
	}},
}

// moveAwayFromC leaves c in need of a snapshot, which does not go through its log.
func (s script) moveAwayFromC() {
	s.plan.trimming = 1
	s.write(30)
	s.move(0, placement.Target{1, 2, 4})
	s.until("c has left", func() bool { _, assigned := s.config().Replica(s.c.node.self.Node); return !assigned })
	s.awaitWhole()
	s.pass(s.plan.flushTime + 2*s.plan.tuning.Sweep)
}

func (s script) expectOutOfSet(inst *instance) {
	for range 100 {
		s.pass(20 * time.Millisecond)
		s.expect(!slices.Contains(s.config().InSync, inst.node.self), inst.name()+" stays out of the set")
	}
}

// fallIdle ends the entries that stand for expiry.
func (s script) fallIdle() {
	s.healed = true
	s.pass(2 * s.plan.tuning.Sweep)
	s.awaitWhole()
}

// awaitDrop requires that inst leaves the set, well before the controllers would give up on it.
func (s script) awaitDrop(inst *instance) {
	s.pass(3 * s.plan.tuning.DropAfter)
	s.expect(!slices.Contains(s.config().InSync, inst.node.self), inst.name()+" has left the set")
}
