package sim

import "time"

// In these scenarios only the marks outside the folders show that those are old.
var markScenarios = []scenario{
	{"both_holders_are_rolled_back_while_the_controllers_are_down", func(s script) {
		s.c.node.crash()
		s.write(1)
		s.until("c has left the set", func() bool { return len(s.config().InSync) == 2 })
		s.pass(time.Second)
		s.crashControllers()
		oldA, oldB := s.a.folder.clone(), s.b.folder.clone()
		s.write(20)
		s.plan.disaster = true
		s.weaken(s.a)
		s.weaken(s.b)
		s.swapDisk(s.a, oldA)
		s.swapDisk(s.b, oldB)
		s.pass(5 * time.Second) // so that no report is still on its way
		s.heal()
		s.pass(20 * time.Second)
		s.expectRefusal()
		s.force()
	}},
	{"both_holders_go_back_to_the_folders_that_they_left_behind", func(s script) {
		s.lasting(s.leaveCOutOfTheSet())
		s.copyControllerDisks()
		s.c.node.crash()
		s.d.node.crash()
		s.plan.disaster = true
		goBack := both(s.moveFolder(s.a), s.moveFolder(s.b))
		s.write(20)
		s.swapControllerDisks(oldStore)
		goBack()
		s.pass(5 * time.Second)
		s.heal()
		s.pass(20 * time.Second)
		s.expectRefusal()
		s.force()
	}},
	{"controllers_behind_their_marks_meet_no_witness", func(s script) {
		s.expectLastWriteOnceHealed(s.leaveBackupsBehind(markedStore))
	}},
}
