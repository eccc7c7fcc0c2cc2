package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestDeepPipelineWaitsAndLosesNothing(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		const maxPipeline, extra = 4096, 100
		c, release := f.dial(), f.backend.hold("a")
		c.send(slices.Repeat([]string{"SET a 1"}, maxPipeline+extra)...)
		f.eventually("the pipeline is full", func() bool { return f.backend.waiting() >= maxPipeline })
		f.dial().converse("SET b 1", "+OK")
		if waiting := f.backend.waiting(); waiting != maxPipeline {
			t.Errorf("%d commands were submitted", waiting)
		}
		release()
		c.expect(slices.Repeat([]string{"+OK"}, maxPipeline+extra)...)
	})
}

// Many clients read nothing until they have written a whole pipeline.
func TestClientMayWriteEverythingBeforeReading(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c, text := f.dial(), strings.Repeat("x", 1000)
		c.send(append([]string{"LRANGE a 150 -1"}, slices.Repeat([]string{"ECHO " + text}, 15_000)...)...)
		c.read()
		c.expect(slices.Repeat([]string{`"` + text}, 15_000)...)
	})
}

func TestSlowReaderPacesItsStreamAndIsClosed(t *testing.T) {
	inEveryVariant(t, conn.Config{StallTimeout: 200 * time.Millisecond}, func(t *testing.T, f *fixture) {
		idle := f.dial()
		idle.converse("PING", "+PONG")
		f.dial().send("LRANGE a 1000000 -1")
		f.eventually("the slow reader is closed", func() bool { return f.Stats().Evicted == 1 })
		// The kernel's buffers take some megabytes; the whole reply is 60 GB.
		if pieces := f.backend.pieces.Load(); pieces > 1000 {
			t.Errorf("%d pieces were made for a client that read none", pieces)
		}
		idle.converse("PING", "+PONG")
	})
}

func TestUnreadRepliesStayWithinTheBudget(t *testing.T) {
	const limit = 16 << 20
	inEveryVariant(t, conn.Config{BufferBytes: limit}, func(t *testing.T, f *fixture) {
		modest := f.dial()
		modest.converse("SET a "+strings.Repeat("x", 100_000), "+OK")
		const hogs = 4
		for range hogs {
			f.dial().send(slices.Repeat([]string{"GET a"}, 2000)...)
		}
		f.eventually("some hog is closed", func() bool {
			modest.converse("GET a", `"xxx`)
			stats := f.Stats()
			if stats.BufferedBytes > limit*3/2 {
				t.Fatalf("%d bytes are buffered", stats.BufferedBytes)
			}
			return stats.Evicted > 0
		})
	})
}

func TestRequestBeyondTheBudgetIsRefused(t *testing.T) {
	inEveryVariant(t, conn.Config{BufferBytes: 1 << 20}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.send("SET a "+strings.Repeat("x", 2<<20), "GET a")
		c.expect("-OOM", "_")
	})
}

func TestOnlyAReadLosesItsReplyToTheBudget(t *testing.T) {
	inEveryVariant(t, conn.Config{BufferBytes: 1 << 20}, func(_ *testing.T, f *fixture) {
		f.backend.change(func() { f.backend.values["a"] = strings.Repeat("x", 2<<20) })
		f.backend.lead("a", true)
		c := f.dial()
		c.converse("GET a", "-OOM the reply", "SET b 1", "+OK")
		c.send("MULTI", "SET a 1", "EXEC", "GET a")
		c.expect("+OK", "+QUEUED", "*", `"1"`)
		f.backend.change(func() { f.backend.values["a"] = strings.Repeat("x", 2<<20) })
		c.send("MULTI", "GET a", "SET a 2", "EXEC", "GET a")
		c.expect("+OK", "+QUEUED", "+QUEUED", `*["`+strings.Repeat("x", 2<<20)+`" +OK]`, `"2"`)
	})
}

func TestBlockBeyondTheBudgetIsRefused(t *testing.T) {
	inEveryVariant(t, conn.Config{BufferBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		f.backend.lead("a", true)
		c, reply := f.dial(), "+QUEUED"
		c.converse("MULTI", "+OK")
		for reply == "+QUEUED" {
			c.send("SET a " + strings.Repeat("x", 10_000))
			reply = c.read().String()
		}
		if !strings.HasPrefix(reply, "-OOM") {
			t.Errorf("got %s", reply)
		}
		c.converse("SET a 1", "+QUEUED", "EXEC", "-EXECABORT", "GET a", "_")
	})
}

func TestStrangersGetLittle(t *testing.T) {
	inEveryVariant(t, conn.Config{Password: "secret"}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.converse("SET a 1", "-NOAUTH", "MULTI", "-NOAUTH", "TALLOW ROUTES 0", "-NOAUTH", "NONSENSE", "-NOAUTH")
		large := "SET a " + strings.Repeat("x", 100_000)
		c.send("AUTH secret", "GET a", large, "RESET", "GET a", large)
		c.expect("+OK", "_", "+OK", "+RESET", "-NOAUTH", "-ERR Protocol error")
	})
}

func TestSilentStrangerIsClosed(t *testing.T) {
	f := start(t, variants[0], conn.Config{Password: "secret", StallTimeout: 50 * time.Millisecond}, newFakeBackend())
	f.dial().expectEnd()
}

func TestConnectionLimit(t *testing.T) {
	f := start(t, variants[0], conn.Config{MaxConnections: 1}, newFakeBackend())
	first := f.dial()
	first.converse("PING", "+PONG")
	f.dial().expect("-ERR max number of clients reached")
	must(t, first.Close())
	f.eventually("there is room", func() bool { return f.Stats().Connections == 0 })
	f.dial().converse("PING", "+PONG")
}

func TestIdleConnectionMakesWayAtTheLimit(t *testing.T) {
	inEveryVariant(t, conn.Config{MaxConnections: 3, IdleGrace: 50 * time.Millisecond}, func(_ *testing.T, f *fixture) {
		busy, watching, idle, release := f.dial(), f.dial(), f.dial(), f.backend.hold("a")
		busy.send("GET a")
		watching.converse("WATCH b", "+OK")
		idle.converse("PING", "+PONG")
		f.eventually("a new client is served", func() bool {
			c := f.dial()
			defer c.Close()
			_, _ = c.Write([]byte("PING\r\n"))
			reply, _ := c.reader.ReadValue()
			return reply.Text() == "PONG"
		})
		idle.expectEnd()
		release()
		busy.expect("_")
		watching.converse("PING", "+PONG")
	})
}

// A client that lost the connection would send the whole pipeline again.
func TestOversizedRequestCostsOnlyItsOwnReply(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c, tooLong := f.dial(), "SET b "+strings.Repeat("x", resp.MaxArgumentBytes+1)
		c.converse("PING", "+PONG") // so that a TLS handshake does not wait for the requests to be built
		c.send("SET b 1", tooLong, "DEL"+strings.Repeat(" b", resp.MaxArguments), "MULTI", tooLong, "EXEC", "GET b")
		c.expect("+OK", "-ERR Protocol error", "-ERR Protocol error", "+OK", "-ERR Protocol error", "-EXECABORT", `"1"`)
	})
}

func TestAFullPartitionRefusesAtOnceAndKeepsOrder(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		full := &f.backend.full[clustermap.SlotOf("b").Partition(testPartitions)]
		c, release := f.dial(), f.backend.hold("c")
		full.Store(true)
		c.send(once("SET c 1"), once("SET b 1"))
		f.eventually("the second write is refused", func() bool { return f.Stats().Overloaded == 1 })
		full.Store(false)
		c.send("SET b 2") // behind a refusal that the client cannot have read
		f.eventually("the third is too", func() bool { return f.Stats().Overloaded == 2 })
		release()
		refusal := "-" + command.ErrOverloaded.Error()
		c.expect("+OK", refusal, refusal)
		c.send("SET b 1", "SET b 2", "SET b 3")
		c.expect("+OK", "+OK", "+OK")
	})
}

func TestHeldReadsDoNotStopTheirConnection(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		const reads = 1000
		c := f.dial()
		defer f.backend.hold("b")()
		c.send("TALLOW TAGGED")
		c.expect("+OK")
		c.send(append(slices.Repeat([]string{"GET b"}, reads), "SET c 1")...)
		c.expect(fmt.Sprint(":", reads), "+OK")
	})
}
