package conn

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/session"
)

// A client whose connection ends after its WATCH may send the block on another, unguarded.
func TestGraceOfAStopCountsFromTheReplyOfAWatch(t *testing.T) {
	line := newTimeline()
	config := &line.worker.server.config
	config.ShutdownGrace, config.StallTimeout = 2*time.Second, time.Minute
	line.session = session.NewHost(session.Config{}).Open("client:1", "server:2")
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := line.grace(); got != want {
			t.Errorf("%s, the grace is %v", when, got)
		}
	}
	line.blocker = &Call{isWatch: true}
	expect("while the WATCH is under way", time.Minute)

	line.at(5).blocker = nil
	if err := line.session.Transaction.Watch([]byte("key"), 1); err != nil {
		t.Fatal(err)
	}
	line.noteProgress()
	line.at(6)
	expect("soon after its reply", time.Minute)
	line.at(7)
	expect("once the client has been idle for a grace", config.ShutdownGrace)
}
