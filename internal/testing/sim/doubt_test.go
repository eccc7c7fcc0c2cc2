package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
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
	{"operator_does_without_a_witness", func(s script) {
		s.awaitNewestLevel()
		last := s.write(20)
		s.copyControllerDisks()
		s.swapControllerDisks(restoredStore)
		s.a.node.crash()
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

// leaveBackupsBehind cuts b and c off while the partition moves on to a and d. They are then all that the controllers hear, on other disks.
func (s script) leaveBackupsBehind(disks func(*seat) controller.Stored) (last *operation) {
	s.awaitNewestLevel()
	s.copyControllerDisks()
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
