package server

import (
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestOnlyAGreetingOrAnIdleConnectionChangesTheMode(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		written := f.Stats().Writes.Count
		for _, mode := range []string{"TAGGED", "RUNS", "CONCURRENT", "PIECES", "EDGE", "RELAY"} {
			refusal := "-ERR TALLOW " + mode + " needs a connection"
			f.dial().converse("WATCH a", "+OK", "TALLOW "+mode, refusal, "PING", "+PONG")
			c, release := f.dial(), f.backend.hold("a")
			c.send("GET a", "TALLOW "+mode, "SET b "+mode)
			f.eventually("the write behind it has run", func() bool { return f.Stats().Writes.Count == written+1 })
			written++
			release()
			c.expect("_", refusal, "+OK")
		}
		f.dial().converse("GET a", "_", "TALLOW TAGGED", "+OK")
		f.dial().converse("PING", "+PONG", "TALLOW RUNS", "+OK", "TALLOW TAGGED", "+OK")
	})
}
