package driver

import (
	"testing"
	"time"
)

func TestBatchesToAnEdgeAreSpacedOnlyWhileAllItsRepliesAreSlow(t *testing.T) {
	const ms = time.Millisecond
	c := &conn{client: new(Client), out: new(buffer)}
	at := time.Second
	for _, phase := range []struct {
		name string
		// A reply comes every 10 ms, and they take these times in turn.
		trips   []time.Duration
		length  time.Duration
		wantGap time.Duration
	}{
		{"far away", []time.Duration{100 * ms}, time.Second, 0},
		{"a peak", []time.Duration{900 * ms}, behindTime - 10*ms, 0},
		{"slow reads beside prompt updates", []time.Duration{110 * ms, 900 * ms, 900 * ms}, time.Second, 0},
		{"behind", []time.Duration{160 * ms}, time.Second, 30 * ms},
		{"far behind", []time.Duration{900 * ms}, time.Second, longestGap},
		{"recovered", []time.Duration{100 * ms}, 3 * time.Second, 0},
	} {
		for i := range int(phase.length / (10 * ms)) {
			at += 10 * ms
			c.spacer.noteTrip(phase.trips[i%len(phase.trips)], at)
		}
		c.spacer.nextAt, c.spacer.timer = now()+time.Hour, time.NewTimer(time.Hour)
		if holds := c.holdsBatch(); c.spacer.gap != phase.wantGap || holds != (phase.wantGap > 0) {
			t.Errorf("%s: the gap is %v, want %v; a batch is held: %t", phase.name, c.spacer.gap, phase.wantGap, holds)
		}
	}
}
