package server

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

// The map is of a level that has no relays, so every call reaches the core, as one does that is under way in a move.
func TestNoRefusalSendsAWatcherToAnotherConnection(t *testing.T) {
	for name, outcome := range map[string]call.Outcome{"moved": call.Moved, "down": call.Unavailable} {
		t.Run(name, func(t *testing.T) {
			f, c := startPlain(t)
			c.converse("WATCH b", "+OK")
			f.backend.lead("b", outcome != call.Moved)
			f.backend.endWith("b", outcome)
			f.backend.endWith("a", call.Moved)
			c.converse("GET b", "-TRYAGAIN", "WATCH {b}2", "-TRYAGAIN", "GET a", "-MOVED")
			c.send("MULTI", "SET b 1", "EXEC")
			if c.expect("+OK", "+QUEUED"); outcome == call.Moved {
				c.expect("_")
				c.converse("WATCH b", "-MOVED")
				return
			}
			c.expect("-TRYAGAIN")

			// go-redis sends the block again by itself, and it still has its watch.
			f.backend.lead("b", false)
			f.backend.endWith("b", call.Moved)
			c.send("MULTI", "SET b 1", "EXEC")
			c.expect("+OK", "+QUEUED", "_")
		})
	}
}

func TestWatchedBlockWithARequestIDIsNeverToldOfAConflictInAMove(t *testing.T) {
	f, c := startPlain(t)
	c.converse("WATCH b", "+OK")
	f.backend.endWith("b", call.Moved)
	c.send("MULTI", once("SET b 1"), "EXEC")
	c.expect("+OK", "+QUEUED", "-TRYAGAIN")
}
