package importer

import (
	"testing"
	"time"
)

func TestKeysKeepTheirTimeLeftWhenClocksDiffer(t *testing.T) {
	const left = 1_800_000
	now := time.UnixMilli(1_800_000_000_000)
	for skew, want := range map[int64]int64{0: 0, 300: 300, -3_600_000: 0, 3_600_000: 0} {
		d := deadlines{exact: true}
		deadline := now.UnixMilli() + left
		if got := d.convert(left, deadline+skew, roundTrip{now, now}); got != deadline+want || d.skewed.Load() != (skew != want) {
			t.Errorf("from a clock %d ms ahead, the key has %d ms left, of %d", skew, got-now.UnixMilli(), left)
		}
	}
}

// Tallow's time is an estimate, which lags by however long its last reading was on its way. The source's clock is right.
func TestWhatHasExpiredIsDueHoweverTheEstimateLags(t *testing.T) {
	for _, lag := range []time.Duration{0, 3 * time.Second, time.Hour} {
		d := &deadlines{now: func() time.Time { return time.Now().Add(-lag) }}
		asked, atSource := d.now(), time.Now()
		lead := d.since(asked).lead(atSource)
		if expired, live := d.isDue(atSource.UnixMilli(), lead), d.isDue(atSource.Add(time.Hour).UnixMilli(), lead); !expired || live {
			t.Errorf("with a lag of %v, an expired field is due: %t, and a live one: %t", lag, expired, live)
		}
	}
}
