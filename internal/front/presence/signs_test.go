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

// The client sends a MiB whenever one is read, until it has left. Its kernel then has four more.
func TestBulkLoadIsReadOnlyAsFarAsItTakesToSeeItsClient(t *testing.T) {
	const mebibyte, began, leavesAt, mostHeld = 1 << 20, time.Second, 4 * time.Second, 64 << 20
	var s Signs
	socket := Socket{Now: began, Unread: mebibyte}
	for inKernel := 4; inKernel > 0; socket.Now += time.Millisecond {
		seenAt := s.SeenAt(socket)
		if seenAt > leavesAt {
			t.Fatalf("it is seen %v after it has left", seenAt-leavesAt)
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
