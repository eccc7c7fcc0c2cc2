package wait

import (
	"runtime"
	"testing"
	"time"
)

// A lost Wake would keep this test for an hour.
func TestAWakeEndsANapAndIsNotForgotten(t *testing.T) {
	p, err := NewPoller()
	must(t, err)
	defer p.Close()
	for round := range 200 {
		go func() {
			for round%2 == 0 && p.state.Load() != napping {
				runtime.Gosched()
			}
			p.Wake()
		}()
		for p.nap(time.Hour); !p.forgetWake(); { // a signal cuts a nap short
			p.nap(time.Hour)
		}
	}
}
