package server

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestSlowReaderOfWhatAWriteTookOutlastsOtherSlowReaders(t *testing.T) {
	taken := strings.Repeat("x", 30<<20)
	for name, test := range map[string]struct{ commands, replies []string }{
		"block":    {[]string{"MULTI", "GET a", "SET a 1", "EXEC"}, []string{"+OK", "+QUEUED", "+QUEUED", `*["` + taken + `" +OK]`}},
		"pipeline": {[]string{"GET a", "SET a 1"}, []string{`"` + taken + `"`, "+OK"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, variants[0], conn.Config{BufferBytes: 32 << 20}, newFakeBackend())
			f.backend.change(func() { f.backend.values["a"], f.backend.values["b"] = taken, taken[:500] })
			f.backend.lead("a", true)
			taker := f.dial()
			taker.send(test.commands...)
			f.eventually("the reply waits", func() bool { return f.Stats().BufferedBytes > 16<<20 })
			for hogs := range uint64(2) { // the second begins when the taker has been stalled for as long as the first
				hog := f.dial()
				go io.WriteString(hog, strings.Repeat("GET b\r\n", 100_000)) //nolint:errcheck // It is closed before it has written all.
				f.eventually("a slow reader is closed", func() bool { return f.Stats().Evicted > hogs })
			}
			taker.expect(test.replies...)
		})
	}
}

func TestLongReplyLastsForAsLongAsItsClientIsHeardFrom(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{StallTimeout: time.Second}, newFakeBackend())
	f.backend.lead("a", true)
	talker, silent := f.dial(), f.dial()
	for _, c := range []*testClient{talker, silent} {
		c.converse("TALLOW PIECES", "+OK", "TALLOW TAGGED", "+OK")
		c.send("LRANGE a 5 -1")
		c.expect(":0", "-LONG")
	}
	f.eventually("the silent client's reply is dropped", func() bool {
		talker.send("PING")
		talker.expect(":", "+PONG")
		return f.backend.openStreams.Load() < 2
	})
	silent.send("TALLOW MORE 0")
	silent.expect(":1", "-ERR no reply")
	talker.send("TALLOW MORE 0")
	talker.expect(":", `"*5000`)
}

func TestOversizedRequestLeavesATaggedConnectionOpenAndInOrder(t *testing.T) {
	inEveryVariant(t, conn.Config{BufferBytes: 1 << 20}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.converse("TALLOW RUNS", "+OK", "TALLOW TAGGED", "+OK")
		c.send("SET b "+strings.Repeat("x", 2<<20), "TALLOW AFTER 0", "SET b 1")
		c.expect(":0", "-OOM", ":1", "-TRYAGAIN")

		const parts = 200
		c.send(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"SET b " + strings.Repeat("x", 10_000)}, parts))...)
		for range 2 * (1 + parts) {
			c.read()
		}
		c.send("EXEC", "TALLOW AFTER 203", "SET b 2")
		c.expect(":203", "-EXECABORT", ":204", "-TRYAGAIN")
		c.send("GET b")
		c.expect(":205", "_")
	})
}

func TestExecWithAnArgumentEndsItsBlock(t *testing.T) {
	f := start(t, variants[0], conn.Config{}, newFakeBackend())
	f.dial().converse("MULTI", "+OK", "SET b 1", "+QUEUED", "EXEC x", "-EXECABORT Transaction discarded because of: wrong number", "GET b", "_")
}

func TestNothingIsTakenBehindAReplyThatBreaksOff(t *testing.T) {
	for name, commands := range map[string][]string{
		"command": {"SET b new GET"},
		"block":   {"MULTI", "GET b", "SET b new", "EXEC"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, variants[0], conn.Config{}, newFakeBackend())
			f.backend.lead("a", true)
			f.dial().converse("SET b old", "+OK")
			c := f.dial()
			c.send(slices.Concat([]string{"LRANGE a 5 3"}, commands)...)
			_, _ = io.Copy(io.Discard, c)
			f.dial().converse("GET b", `"old"`)
		})
	}
}
