package presence

import (
	"testing"
	"time"
)

func TestOnlyLooksThatFindTheSocketEmptyCountAsSigns(t *testing.T) {
	var s Signs
	for now := time.Second; now < time.Hour; now += time.Minute {
		s.Look(Socket{Now: now, Unread: LeastWindow})
	}
	if s.dryLooks != 0 {
		t.Fatalf("an hour with a full socket counts for %d looks", s.dryLooks)
	}
	for now := time.Hour; now < time.Hour+enoughDryLooks*LookAgain; now += LookAgain / 5 {
		s.Look(Socket{Now: now})
	}
	if s.dryLooks != enoughDryLooks {
		t.Errorf("%d looks count, want %d", s.dryLooks, enoughDryLooks)
	}
}

// The client sends a MiB whenever one is read, until it has left. Its kernel then has eight more, behind which the hang-up comes.
// The reading begins 250 ms into a stall, and that ends at the timeout for plain writes, 1.25 s later.
func TestBulkLoadIsReadOnlyAsFarAsItTakesToSeeItsClient(t *testing.T) {
	const mebibyte, began, timesOutAt, mostHeld, longestHidden = 1 << 20, time.Second, 2250 * time.Millisecond, 64 << 20, 250 * time.Millisecond
	for leavesAt := began; leavesAt <= timesOutAt; leavesAt += 10 * time.Millisecond {
		var s Signs
		socket := Socket{Now: began, Unread: mebibyte}
		for inKernel := 8; inKernel > 0 && socket.Now < timesOutAt; socket.Now += time.Millisecond {
			seenAt := s.SeenAt(socket)
			if seenAt > leavesAt || socket.Now > leavesAt+longestHidden {
				t.Fatalf("it has left at %v, and at %v its hang-up is hidden, and it was last seen at %v", leavesAt, socket.Now, seenAt)
			}
			if socket.Now > began+LookAgain && socket.Now-seenAt > signLife+LookAgain || socket.Received > mostHeld {
				t.Fatalf("at %v, it was last seen at %v, and %d MiB are held", socket.Now, seenAt, socket.Received/mebibyte)
			}
			if s.WantsMore(socket, int(socket.Received)) {
				if socket.Received += mebibyte; socket.Now > leavesAt {
					inKernel--
				}
			}
		}
	}
}
