package server

import (
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestOnlyAGreetingChangesTheMode(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		for _, mode := range []string{"TAGGED", "RUNS", "CONCURRENT", "PIECES", "EDGE", "RELAY"} {
			c := f.dial()
			c.converse("GET a", "_", "TALLOW "+mode, "-ERR TALLOW "+mode+" must come before", "PING", "+PONG")
		}
		f.dial().converse("PING", "+PONG", "TALLOW RUNS", "+OK", "TALLOW TAGGED", "+OK")
	})
}
