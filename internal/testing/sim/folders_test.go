package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// In these scenarios, folders are swapped out and back.
var folderScenarios = []scenario{
	{"election_needs_no_node_to_save_the_map", func(s script) { // or one whose disk has hung would not learn that it is deposed
		s.await(s.wrongAboutTime)
		before := s.maps.latest
		s.seats[slices.IndexFunc(s.seats, func(seat *seat) bool { return seat.member.role == controller.Leader })].member.crash()
		s.a.node.crash()
		s.write(1)
		s.expect(!control.MustSaveFirst(before, s.maps.latest, s.b.node.self), "the failover's maps can be acted on at once")
	}},
	{"only_folder_left_ends_in_a_change_that_was_never_committed", func(s script) {
		leads := func(seat *seat) bool { return seat.member.role == controller.Leader }
		deposed := s.seats[slices.IndexFunc(s.seats, leads)]
		mend := s.sever([]endpoint{deposed.endpoint()}, s.allEndpoints())
		s.order(failover.Order{Deposals: []failover.Deposal{{Epoch: s.config().Epoch}}})
		s.pass(100 * time.Millisecond)
		deposed.member.crash()
		mend()
		s.until("another leads", func() bool {
			return slices.ContainsFunc(s.seats, func(other *seat) bool { return other != deposed && leads(other) })
		})
		s.pass(500 * time.Millisecond)
		s.swapControllerDisks(func(seat *seat) controller.Stored {
			if seat == deposed {
				return seat.stored
			}
			return controller.Stored{}
		})
	}},
	{"two_nodes_start_once_on_empty_folders", func(s script) {
		last, ownA, ownB := s.write(20), s.a.folder, s.b.folder
		s.strikeAll(s.instances, (*world).crashNode)
		s.wipe(s.a)
		s.wipe(s.b)
		s.restart(s.c)
		s.expectRefusal()
		s.swapDisk(s.a, ownA)
		s.swapDisk(s.b, ownB)
		s.restart(s.a, s.b)
		s.expectRead(last)
	}},
	{"folder_that_was_swapped_out_and_back_counts_as_empty", func(s script) {
		s.b.node.crash()
		copied := s.b.folder.clone()
		s.restart(s.b)
		s.write(100)
		s.pass(3 * time.Second)
		own := s.b.folder
		s.swapDisk(s.b, copied)
		s.b.marks = nil // which would give the copy away
		s.restart(s.b)
		s.awaitWhole()
		s.c.node.crash()
		s.write(1)
		s.a.node.crash()
		own.log.mark += 1000 // it is the longer log, though it lacks the last write
		s.swapDisk(s.b, own)
		s.wipe(s.a)
		s.restart(s.b, s.c)
		s.expectRefusal()
		s.force()
	}},
	{"controllers_lose_their_folders_under_running_nodes", func(s script) {
		s.swapControllerDisks(emptyStore)
		last := s.write(20)
		s.startControllers()
		s.awaitRebuild()
		s.awaitWhole()
		s.a.node.crash()
		s.expectRead(last)
	}},
	{"map_is_rebuilt_from_copies_that_predate_a_move", func(s script) {
		stale := s.maps.latest
		last := s.writeOnDAndB()
		s.swapControllerDisks(emptyStore)
		s.swapDisk(s.b, s.newDisk()) // so only d, which the saved maps leave out, has the writes
		for _, inst := range []*instance{s.a, s.c, s.d} {
			s.crashNode(inst)
			inst.folder.saved = stale
		}
		s.heal()
		s.awaitRebuild()
		s.expectRead(last)
	}},
	{"rebuilt_set_has_no_primary_to_trust", func(s script) {
		stale := s.maps.latest
		s.move(0, placement.Target{2, 1, 3})
		s.awaitLeader(s.b, clustermap.Active)
		s.a.node.crash()
		s.write(20)
		s.a.folder.saved = stale
		s.swapControllerDisks(emptyStore)
		s.swapDisk(s.b, s.newDisk())
		s.swapDisk(s.c, s.newDisk())
		s.swapDisk(s.d, s.newDisk())
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.force()
	}},
	{"half_refilled_folder_counts_as_empty_after_a_rebuild", func(s script) {
		s.c.node.crash()
		s.crashControllers() // so that the set stays as it is
		s.write(20)
		partial := s.b.folder.clone()
		last, ownA, ownB := s.write(20), s.a.folder, s.b.folder
		s.strikeAll(s.instances, (*world).crashNode)
		s.startControllers()
		s.wipe(s.a)
		s.wipe(s.b)
		s.pass(time.Second)
		s.b.node.crash()
		s.b.folder.log.partitions, s.b.folder.data = partial.log.partitions, partial.data
		s.swapControllerDisks(emptyStore)
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.swapDisk(s.a, ownA)
		s.swapDisk(s.b, ownB)
		s.restart(s.a, s.b)
		s.expectRead(last)
	}},
	{"refilled_folder_counts_after_a_second_rebuild", func(s script) {
		s.write(20)
		s.strikeAll(s.instances, (*world).crashNode)
		s.swapDisk(s.b, s.newDisk())
		s.swapControllerDisks(emptyStore)
		s.startControllers()
		saved := map[*instance]*clustermap.Map{}
		for _, inst := range s.instances {
			s.startNode(inst)
		}
		isReleased := func(m *clustermap.Map) bool { // from then on, nodes need not save
			b := m.NodeNamed(s.b.name())
			return m.Created() && b.Disk == s.b.folder.id && !b.Forgot
		}
		s.until("all have the rebuilt map", func() bool {
			for _, inst := range s.instances {
				if saved[inst] == nil && inst.node.host != nil && isReleased(inst.folder.saved) {
					saved[inst] = inst.folder.saved
				}
			}
			return len(saved) == len(s.instances)
		})
		s.awaitWhole()
		last := s.write(20)
		s.awaitWhole()
		s.pass(time.Second)
		s.strikeAll(s.instances, (*world).crashNode)
		for inst, first := range saved { // as if no later map had been saved
			inst.folder.saved = first
		}
		s.swapDisk(s.c, s.newDisk())
		s.swapControllerDisks(emptyStore)
		s.heal()
		s.expectRead(last)
	}},
	{"replica_that_joined_unsaved_and_was_emptied_counts_after_a_rebuild", func(s script) {
		s.b.node.crash()
		s.until("b has left the set", func() bool { return len(s.config().InSync) == 2 })
		s.restart(s.b)
		stale := s.maps.latest
		s.awaitWhole()
		s.c.node.crash()
		s.write(20)
		s.swapControllerDisks(emptyStore)
		s.swapDisk(s.a, s.newDisk())
		s.swapDisk(s.b, s.newDisk())
		s.d.node.crash()
		s.c.folder.saved, s.d.folder.saved = stale, stale
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.force()
	}},
	{"move_that_only_the_lost_disks_knew_of_holds_up_a_rebuild", func(s script) {
		s.leaveBackupsBehind(emptyStore)
		s.swapDisk(s.a, s.newDisk())
		s.swapDisk(s.d, s.newDisk())
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.force()
	}},
	{"replica_that_joined_unsaved_and_was_copied_counts_after_a_rebuild", func(s script) {
		mend := s.leaveCOutOfTheSet()
		s.pass(2 * time.Second)
		stale, copied := s.maps.latest, s.cloneMachine(s.c)
		mend()
		s.awaitWhole()
		s.b.node.crash()
		s.write(20)
		s.swapControllerDisks(emptyStore)
		s.swapDisk(s.a, s.newDisk())
		s.swapDisk(s.c, copied)
		s.d.node.crash()
		s.b.folder.saved, s.d.folder.saved = stale, stale
		s.heal()
		s.awaitRebuild()
		s.expectRefusal()
		s.force()
	}},
	{"rebuild_waits_for_every_node", func(s script) {
		stale := s.maps.latest
		last := s.writeOnDAndB()
		s.swapControllerDisks(emptyStore)
		s.swapDisk(s.b, s.newDisk())
		s.strikeAll(s.instances, (*world).crashNode)
		s.a.folder.saved, s.c.folder.saved = stale, stale
		s.startControllers()
		for _, inst := range []*instance{s.a, s.b, s.c} {
			s.startNode(inst)
		}
		s.pass(5 * time.Second)
		s.startNode(s.d)
		s.awaitRebuild()
		s.expectRead(last)
	}},
	{"old_controllers_pass_the_version_that_the_nodes_have", func(s script) {
		s.copyControllerDisks()
		last := s.writeOnDAndB()
		version := s.maps.latest.Version
		s.swapControllerDisks(oldStore)
		s.strikeAll(s.instances, (*world).crashNode)
		s.startControllers()
		for s.wipe(s.b); s.maps.latest.Version <= version; {
			s.restart(s.b)
		}
		s.heal()
		s.expectRead(last)
	}},
	{"good_folder_returns_to_controllers_on_empty_ones", func(s script) { s.returnOneGoodFolder(emptyStore, false) }},
	{"good_folder_returns_to_controllers_on_old_ones", func(s script) { s.returnOneGoodFolder(oldStore, false) }},
	{"good_folder_returns_to_halted_controllers", func(s script) { s.returnOneGoodFolder(oldStore, true) }},
}

// returnOneGoodFolder keeps c away throughout, so that no rebuild can stand in for the folder.
func (s script) returnOneGoodFolder(meanwhile func(*seat) controller.Stored, nodesRun bool) {
	s.copyControllerDisks()
	s.restart(s.a)
	s.awaitWhole()
	last := s.write(20)
	s.pass(3 * time.Second)
	want := s.maps.latest.Stamp()
	own := s.swapControllerDisks(meanwhile)
	if s.crashNode(s.c); !nodesRun {
		s.strikeAll(s.instances, (*world).crashNode)
	}
	s.startControllers()
	s.pass(5 * time.Second)
	seat := pick(s.random, s.seats...)
	seat.member.crash()
	seat.stored = own[seat.index]
	s.startController(seat)
	s.until("every controller has the good folder's map", func() bool {
		for _, seat := range s.seats {
			if m := seat.member.clusterMap; m == nil || !m.History().Contains(want) {
				return false
			}
		}
		return true
	})
	s.heal()
	s.expectRead(last)
}

func (s script) awaitRebuild() {
	s.until("the map is rebuilt", func() bool { return s.coverage[mapRebuilt] > 0 })
}

func (s script) expectRead(last *operation) {
	s.expect(s.succeed(0, false).answer.written == last.effect.Seq, "the last write is read")
}

func (s script) copyControllerDisks() {
	for _, seat := range s.seats {
		seat.copyDisk()
	}
}

// writeOnDAndB moves the partition from a to d, and then writes while c is down.
func (s script) writeOnDAndB() (last *operation) {
	s.move(0, placement.Target{4, 2, 3})
	s.awaitLeader(s.d, clustermap.Active)
	s.awaitWhole()
	s.c.node.crash()
	return s.write(20)
}
