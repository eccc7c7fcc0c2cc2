package sim

import (
	"testing"
	"time"
)

// A full link delivers in bursts, seconds apart. No node has failed, and no other primary would do better.
func TestSaturatedLinksCauseNoFailoversInCircles(t *testing.T) {
	report(t, playScript(newWorld(1, Coverage{}, nil), fourMachines, func(s script) {
		s.writeSteadily()
		before, end := s.config().Epoch, s.now+2*time.Minute
		for _, inst := range s.instances {
			var burst func()
			burst = func() {
				if s.now < end {
					release := s.clog(at(inst), s.nodeEndpoints())
					s.after(s.between(time.Second, 20*time.Second), release)
					s.after(21*time.Second, burst)
				}
			}
			s.after(s.upTo(10*time.Second), burst)
		}
		s.pass(end + 20*time.Second - s.now)
		if epochs := s.config().Epoch - before; epochs > 5 {
			t.Errorf("the partition went through %d epochs in two minutes", epochs)
		}
	}))
}
