package cores

import (
	"testing"
	"time"
)

func TestBurstsGetSocketThreadsAlthoughMostPassesAreShort(t *testing.T) {
	const short = 20 * time.Microsecond
	for longest, want := range map[time.Duration]bool{short: false, 50 * short: true} {
		s := &Scheduler{measure: make(chan struct{}, 1)}
		s.share.Store(&share{cores: 8})
		var plan Plan
		for now, pass := time.Unix(0, 0), 0; now.Before(time.Unix(0, int64(5*window))); pass++ {
			length := short
			if pass%50 == 0 {
				length = longest
			}
			now = now.Add(length * 5 / 4)
			s.WorkedOnSockets(length * 2 / 3)
			plan = s.Plan(now, length/3)
		}
		if plan.Threads > 0 != want {
			t.Errorf("with one pass of %v in fifty, it has %d socket threads", longest, plan.Threads)
		}
	}
}
