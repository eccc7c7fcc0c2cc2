package sim

import (
	"testing"
	"time"
)

func TestLease(t *testing.T) {
	playScenarios(t, fourMachines, []scenario{
		{"pair_that_is_cut_off_acknowledges_nothing", func(s script) {
			s.lasting(s.cut(s.border([]*instance{s.a, s.b})))
			inside, outside := s.border([]*instance{s.a, s.b})
			s.lasting(s.cut(outside, inside))
			s.pass(2 * time.Second)
			write := s.a.node.submit(0, true, 1)
			s.pass(time.Second)
			s.expect(!write.succeeded, "the pair acknowledges nothing")
		}},
		{"backup_dies_with_the_controllers", func(s script) {
			s.crashControllers()
			s.powerOff([]*instance{s.c})
			s.pass(2 * time.Second)
			s.write(1)
		}},
	})
}
