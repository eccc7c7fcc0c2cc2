package records

import (
	"testing"
	"time"
)

func TestLargestRecordIsForgottenAfterTwoPeriods(t *testing.T) {
	var largest largestRecord
	now := time.Now()
	largest.include(100, now)
	for _, want := range []int{100, 100, 100, 7, 7} {
		now = now.Add(largestLifetime * 6 / 10)
		if got := largest.include(7, now); got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	}
}
