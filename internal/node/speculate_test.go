package node

import (
	"testing"
	"time"
)

func TestTheCoreIsBehindOnlyWhileLongTurnsOutlastAPeak(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	now := time.Hour
	for _, step := range []struct {
		what        string
		turn, lasts time.Duration
		want        bool
	}{
		{"short turns", ms / 2, time.Second, false},
		{"one pause", time.Second, time.Second, false},
		{"short turns", ms / 2, 20 * ms, false},
		{"a peak", 2 * ms, 50 * ms, false},
		{"a lull", ms / 2, 20 * ms, false},
		{"another peak", 2 * ms, 50 * ms, false},
		{"more of it", 2 * ms, 50 * ms, true},
		{"a few short turns", ms / 2, 5 * ms, true},
		{"many", ms / 2, 10 * ms, false},
	} {
		for end := now + step.lasts; now < end; now += step.turn {
			p.noteTurn(now, now+step.turn)
		}
		if p.isBehind.Load() != step.want {
			t.Fatalf("after %s, behind is not %v", step.what, step.want)
		}
	}
}
