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
