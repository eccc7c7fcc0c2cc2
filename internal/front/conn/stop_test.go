package conn

import (
	"net"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/transport"
)

// A client whose connection ends after its WATCH may send the block on another, unguarded.
func TestGraceOfAStopCountsFromTheReplyOfAWatch(t *testing.T) {
	server, now := NewServer(Config{}, Service{Open: func(*Conn) Handler { return nil }}), time.Hour
	server.sessions, server.host.Clock = session.NewHost(session.Config{}), func() time.Duration { return now }
	w := server.newWorker(transport.Thread{Wake: func() {}})
	line := w.Open(nil, new(net.TCPAddr), new(net.TCPAddr)).(endpoint).conn
	at := func(seconds int) {
		now = time.Hour + time.Duration(seconds)*time.Second
		w.BeginInput()
	}
	config := &line.worker.server.config
	config.ShutdownGrace, config.StallTimeout = 2*time.Second, time.Minute
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := line.grace(); got != want {
			t.Errorf("%s, the grace is %v", when, got)
		}
	}
	watch := line.newCall()
	line.latestWatch = watch.Number
	watch.HoldBackLaterCommands()
	expect("while the WATCH is under way", time.Minute)

	at(5)
	watch.Then = (*Call).Release
	watch.Answer(nil)
	if err := line.session.Transaction.Watch([]byte("key"), 1); err != nil {
		t.Fatal(err)
	}
	line.noteProgress()
	at(6)
	expect("soon after its reply", time.Minute)
	at(7)
	expect("once the client has been idle for a grace", config.ShutdownGrace)
}
