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

// The client sends a MiB whenever one is read, until it has left. Its kernel then has four more.
func TestBulkLoadIsReadOnlyAsFarAsItTakesToSeeItsClient(t *testing.T) {
	const mebibyte, began, leavesAt = 1 << 20, time.Second, 4 * time.Second
	var s signs
	arrived, inKernel := uint64(0), 4
	for now := began; inKernel > 0; now += time.Millisecond {
		if s.noteArrived(arrived); s.thereAt > leavesAt {
			t.Fatalf("it is seen %v after it has left", s.thereAt-leavesAt)
		}
		if now > began+lookAgain && now-s.thereAt > signLife+lookAgain || arrived > maxReadAheadBytes {
			t.Fatalf("after %v, it was last seen at %v, and %d MiB are held", now, s.thereAt, arrived/mebibyte)
		}
		if s.wantsMore(now, int(arrived), arrived) {
			if arrived += mebibyte; now > leavesAt {
				inKernel--
			}
		}
	}
}
