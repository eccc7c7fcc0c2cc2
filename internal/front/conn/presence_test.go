package conn

import (
	"testing"
	"time"
)

func TestOnlyLooksThatFindTheSocketEmptyCountAsSigns(t *testing.T) {
	var s signs
	for now := time.Second; now < time.Hour; now += time.Minute {
		s.noteLook(now, leastWindow)
	}
	if s.dryLooks != 0 {
		t.Fatalf("an hour with a full socket counts for %d looks", s.dryLooks)
	}
	for now := time.Hour; now < time.Hour+enoughDryLooks*lookAgain; now += lookAgain / 5 {
		s.noteLook(now, 0)
	}
	if s.dryLooks != enoughDryLooks {
		t.Errorf("%d looks count, want %d", s.dryLooks, enoughDryLooks)
	}
}
