package server

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestHeldPartitionDoesNotPauseALink(t *testing.T) {
	limits := map[string]conn.Config{"pipeline": {MaxPipelineBytes: 32 << 10}, "budget": {BufferBytes: 64 << 10}}
	for name, config := range limits {
		t.Run(name, func(t *testing.T) {
			inEveryVariant(t, config, func(_ *testing.T, f *fixture) {
				c, release := f.dial(), f.backend.hold("a")
				c.converse("TALLOW RUNS", "+OK", "TALLOW TAGGED", "+OK")
				c.send("SET a " + strings.Repeat("x", 40<<10))
				f.eventually("the write is held", func() bool { return f.backend.waiting() == 1 })

				c.send("PING", "TALLOW AFTER 0", "SET a 1", "TALLOW CANCEL 0")
				c.expect(":1", "+PONG", ":2", "-TRYAGAIN", ":3", "+OK")
				c.send("SET b 1")
				c.expect(":4", "+OK")

				release()
				c.expect(":0", "-CLUSTERDOWN")
				c.send("TALLOW AFTER 2", "SET a 2", "GET a")
				c.expect(":5", "-TRYAGAIN", ":6", "_")
			})
		})
	}
}
