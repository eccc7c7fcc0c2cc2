package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
)

// clockScenarios run on three machines, of which the first has two nodes.
var clockScenarios = []scenario{
	{"restart_with_a_machine_down_knows_the_time", func(s script) {
		s.forgetTheTime()
		s.startNode(s.b)
		s.startNode(s.c)
		s.until("both nodes know the time", func() bool { return s.keepsTime(s.b, 0) && s.keepsTime(s.c, 0) })
	}},
	{"only_the_machine_with_a_wrong_clock_is_heard", func(s script) {
		s.lasting(s.sever(slices.Concat(at(s.b), at(s.c)), s.controllerEndpoints()))
		s.setClocks(s.minority(), time.Hour)
		s.pass(20 * time.Second)
		s.write(4)
		s.expect(s.keepsTime(s.a, 0), "one machine's clock is not followed")
	}},
	{"two_machines_that_disagree_serve_what_needs_no_time", func(s script) {
		s.setClocks(s.minority(), year)
		s.crashNode(s.c)
		s.write(1)
		s.until("the dead backup is dropped", func() bool { return len(s.config().InSync) == 2 })
		s.forgetTheTime()
		s.rebootAll()
		s.startNode(s.a)
		s.startNode(s.b)
		s.startNode(s.d)
		s.pass(5 * time.Second)
		for range 4 {
			op := s.succeed(0, true)
			s.expect(!op.needsTime(), "a call that needs the time waits")
		}
	}},
	{"leap_during_a_restart_on_the_same_kernels_is_not_followed", func(s script) {
		s.restartWithClocks(year, s.keepAllUp)
		s.expect(s.keepsTime(s.a, 0), "the time has run on")
		s.write(4)
		s.setTimeServer(0)
	}},
	{"leap_during_a_reboot_waits_for_an_operator", func(s script) {
		s.restartWithClocks(year, s.rebootAll)
		s.expect(s.a.node.host.Now() == 0, "there is no time")
		s.expect(!s.succeed(0, true).needsTime(), "a call that needs the time waits")
		s.mayLeap = true
		s.acceptClocks(func(time.Duration) bool { return true })
		s.until("the leap is taken", func() bool { return s.keepsTime(s.a, year) })
		s.write(4)
		s.setTimeServer(0)
	}},
	{"reboot_after_an_hour_needs_no_operator", func(s script) {
		s.restartWithClocks(time.Hour, s.rebootAll)
		s.expect(s.keepsTime(s.a, time.Hour), "the hour has passed")
		s.setTimeServer(0)
	}},
	{"paused_read_is_not_logged_ahead_of_a_step", func(s script) {
		s.write(2)
		s.a.overdue, s.plan.batching = true, 0.9
		epoch := s.maps.latest.Clock.Epoch
		s.setTimeServer(time.Hour)
		release := s.stallCalls(s.a)
		s.begin(false)
		s.until("the controllers follow the step", func() bool { return s.maps.latest.Clock.Epoch > epoch })
		resume := s.pauseNode(s.a)
		release()
		s.pass(50 * time.Millisecond)
		resume()
		s.write(2)
		s.setTimeServer(0)
	}},
	{"new_leader_does_not_hurry_a_step", func(s script) {
		s.setTimeServer(time.Hour)
		for range 3 {
			s.pass(time.Second / 2)
			for _, seat := range s.seats {
				if seat.member.role == controller.Leader {
					seat.member.crash()
					s.startController(seat)
				}
			}
		}
		s.expect(s.keepsTime(s.a, 0), "the step is not followed at once")
		s.until("the step is followed", func() bool { return s.keepsTime(s.a, time.Hour) })
		s.write(2)
		s.setTimeServer(0)
	}},
}

func (s script) rebootAll() {
	for _, inst := range s.instances {
		inst.boots++
	}
}

func (s script) keepAllUp() {
	for _, inst := range s.instances {
		inst.staysUp = true
	}
}

// restartWithClocks stops everything, sets all clocks, and gives the cluster ample time to take them up.
func (s script) restartWithClocks(lead time.Duration, meanwhile func()) {
	s.awaitNewestLevel()
	startNodes := s.forgetTheTime()
	s.setTimeServer(lead)
	meanwhile()
	startNodes()
	s.pass(20 * time.Second)
}

// keepsTime reports whether a node's time is ahead by about so much.
func (s script) keepsTime(inst *instance, lead time.Duration) bool {
	host := inst.node.host
	return host != nil && time.UnixMilli(host.Now()).Sub(s.wallClock().Add(lead)).Abs() < 2*time.Second
}
