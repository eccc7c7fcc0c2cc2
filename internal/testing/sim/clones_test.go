package sim

import "time"

// In these scenarios, folders start where their last processes did not run.
var cloneScenarios = []scenario{
	{"clones_do_not_answer_for_a_pair_that_is_cut_off", func(s script) {
		s.write(20)
		s.lasting(s.clonePair(nil))
		s.pass(5 * time.Second)
		last := s.ghosts[0].submit(0, true, 0)
		s.until("the old pair has taken a write", func() bool { return last.succeeded })
		s.expectRefusal()
		for _, ghost := range s.ghosts {
			ghost.crash()
			s.swapDisk(ghost.instance, ghost.disk)
			ghost.instance.hardware = 0
		}
		s.heal()
		s.expectRead(last)
	}},
	{"all_disks_move_to_other_machines_after_a_stop", func(s script) {
		last := s.write(20)
		for _, inst := range s.instances {
			inst.hardware++
			inst.node.retire()
		}
		s.pass(2 * time.Second)
		s.expectRead(last)
	}},
	{"all_disks_move_to_other_machines_after_a_crash", func(s script) {
		last := s.write(20)
		s.strikeAll(s.instances, (*world).crashNode)
		for _, inst := range s.instances {
			inst.hardware++
		}
		s.restart(s.instances...)
		s.expectRefusal()
		s.expect(s.force().answer.written == last.effect.Seq, "the forced recovery loses nothing")
	}},
}
