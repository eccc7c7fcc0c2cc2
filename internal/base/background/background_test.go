package background

import (
	"testing"
	"time"
)

// workAmong does a second of work, beside threads that keep the core for so long whenever it is offered.
func workAmong(others time.Duration) (took time.Duration, offers int) {
	const step = 50 * time.Microsecond
	c := courtesy{now: func() time.Duration { return took }, yield: func() { took, offers = took+others, offers+1 }}
	for range time.Second / step {
		took += step
		c.giveWay()
	}
	return took, offers
}

func TestBriefWorkGetsTheCoreAtEveryStep(t *testing.T) {
	if _, offers := workAmong(100 * time.Microsecond); offers != 20_000 {
		t.Errorf("the core was offered after %d steps of 20,000", offers)
	}
}

func TestWorkKeepsHalfOfACrowdedCore(t *testing.T) {
	if took, _ := workAmong(4 * time.Millisecond); took > 2010*time.Millisecond {
		t.Errorf("a second of work took %v", took)
	}
}
