package server

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
)

var refusal = "-" + command.ErrOverloaded.Error()

func TestRunsOfRefusalsKeepEveryReplyInPlace(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		const long = 20_000
		c := f.dial()
		f.backend.full[partitionOf("b")].Store(true)
		for range 3 { // it rests from the second round on
			c.send("SET b 1", "SET b 2", "SET c 1", "GET b", "PING", "GET b", "GET b", "MULTI", "SET b 3", "EXEC", "GET c")
			c.expect("-UNKNOWN this command was refused", refusal, "+OK", refusal, "+PONG", refusal, refusal, "+OK", "+QUEUED", refusal, `"1"`)
		}
		c.send(slices.Repeat([]string{"GET b"}, long)...)
		for range long { // one that leaves while a write may lie unread is quoted by an UNKNOWN
			if got := c.read().String(); !strings.HasSuffix(got, command.ErrOverloaded.Error()) {
				c.t.Fatalf("got %s", got)
			}
		}
		f.backend.full[partitionOf("b")].Store(false)
		c.converse("GET b", "_")
	})
}

// A resting connection is not read between visits, so a refusal could otherwise leave while the next write lies unread.
func TestAWriteThatLayUnreadDoesNotPassARefusal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop has connections rest")
	}
	var c *testClient
	for rested := false; !rested; { // a busy machine may delay the client until the rest is over
		f := start(t, variants[0], conn.Config{}, newFakeBackend())
		c = f.dial()
		full, began := &f.backend.full[partitionOf("b")], time.Now()
		full.Store(true)
		c.converse("SET b 1", refusal, "SET b 1", refusal)
		release := f.backend.hold("c")
		c.send("SET c 1", "SET b 1")
		f.eventually("the write is refused", func() bool { return f.Stats().Overloaded == 3 })
		full.Store(false)
		c.send("SET b 2")
		release()
		rested = time.Since(began) <= 250*time.Millisecond
	}
	c.expect("+OK", refusal, refusal)
	c.converse("GET b", "_")
}

func TestARestingClientThatHangsUpIsClosed(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		f.backend.full[partitionOf("b")].Store(true)
		c.converse("SET b 0", refusal, "SET b 0", refusal)
		c.send("SET b 1")
		must(t, c.Close())
		f.eventually("nothing is left of it", func() bool { return f.Stats().Connections == 0 && f.Stats().BufferedBytes == 0 })
	})
}
