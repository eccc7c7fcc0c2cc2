package conn

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/session"
)

// A client whose connection ends after its WATCH may send the block on another, unguarded.
func TestGraceOfAStopCountsFromTheReplyOfAWatch(t *testing.T) {
	line := &Conn{worker: &worker{server: new(Server), now: time.Hour}}
	at := func(seconds time.Duration) { line.worker.now = time.Hour + seconds*time.Second }
	config := &line.worker.server.config
	config.ShutdownGrace, config.StallTimeout = 2*time.Second, time.Minute
	line.session = session.NewHost(session.Config{}).Open("client:1", "server:2")
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := line.grace(); got != want {
			t.Errorf("%s, the grace is %v", when, got)
		}
	}
	watch := line.newCall()
	watch.notes |= watching
	watch.HoldBackLaterCommands()
	expect("while the WATCH is under way", time.Minute)

	at(5)
	watch.settle()
	watch.Release()
	if err := line.session.Transaction.Watch([]byte("key"), 1); err != nil {
		t.Fatal(err)
	}
	line.noteProgress()
	at(6)
	expect("soon after its reply", time.Minute)
	at(7)
	expect("once the client has been idle for a grace", config.ShutdownGrace)
}
