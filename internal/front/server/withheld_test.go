package server

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestWriteDoesNotPassARequestForDataThatIsTooLargeToTake(t *testing.T) {
	keys := strings.Repeat(" {b}"+strings.Repeat("x", 10_000), 200)
	inEveryVariant(t, conn.Config{BufferBytes: 1 << 20}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.send("MGET"+keys, "SET b 1")
		c.expect("-OOM", outOfTurn)
		c.send("MULTI", "GET b", "SET b "+strings.Repeat("x", 2<<20), "EXEC", "SET b 2")
		c.expect("+OK", "+QUEUED", "-OOM", "-EXECABORT", outOfTurn)
		c.converse("GET b", "_")
	})
}

// longRead is a reply of 57 MB, which no socket holds.
const longRead, longReadElements = "LRANGE b 1000 -1", 1000 * pieceElements

func TestWriteWaitsForTheWholeOfAStreamedRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop can tell that a client is not stuck in writing")
	}
	for _, write := range []string{"SET b new", "FLUSHALL"} {
		t.Run(write, func(t *testing.T) {
			f, c := startPlain(t)
			other := f.dial()
			other.converse("SET b old", "+OK")
			c.send(longRead, write)
			f.eventually("the stream has begun", func() bool { return f.backend.pieces.Load() > 0 })
			for range 100 {
				other.converse("GET b", `"old"`)
			}
			if got := len(c.read().Elements); got != longReadElements {
				t.Errorf("got %d elements", got)
			}
			c.expect("+OK")
		})
	}
}

func TestWriteDoesNotRunBehindAStreamThatBreaksOff(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		failed, cut := f.dial(), f.dial()
		failed.send("LRANGE b 10 5", "SET b 1")
		failed.expectEnd()
		cut.send(longRead, "SET b 2")
		_, err := io.ReadFull(cut, make([]byte, 1))
		must(f.t, err)
		_ = cut.Close()
		f.eventually("both are gone", func() bool { return f.Stats().Connections == 0 && f.Stats().BufferedBytes == 0 })
		f.dial().converse("GET b", "_")
	})
}

func TestClientThatWritesAllBeforeItReadsGetsPastAStreamedRead(t *testing.T) {
	const writes = 200 // 20 MB, which no socket holds
	inEveryVariant(t, conn.Config{MaxPipeline: 8}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.send(append([]string{"LRANGE b 300 -1"}, slices.Repeat([]string{"SET b " + strings.Repeat("x", 100_000)}, writes)...)...)
		c.read()
		c.expect(slices.Repeat([]string{"+OK"}, writes)...)
	})
}

func TestPauseWithinARefusedRequestLetsNoWritePassIt(t *testing.T) {
	f := start(t, variants[0], conn.Config{BufferBytes: 1 << 20}, newFakeBackend())
	c, key := f.dial(), strings.Repeat("x", 2<<20)
	wire := string(resp.AppendCommand(nil, "GET", key))
	c.sendRaw(wire[:len(wire)-10])
	c.expect("-OOM")
	c.sendRaw(wire[len(wire)-10:] + "SET b 1\r\n")
	c.expect(outOfTurn)
	c.converse("GET b", "_")
}
