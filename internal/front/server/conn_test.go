package server

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestRepliesKeepTheirOrderAndProtocol(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c, release := f.dial(), f.backend.hold("a")
		c.send("ZSCORE a m", "SET b 1", "PING", "HELLO 3", "ZSCORE a m", "GET b")
		f.eventually("the second command has run", func() bool { return f.Stats().Writes.Count == 1 })
		release()
		c.expect(`"25"`, "+OK", "+PONG", `%["server" "tallow"`, ",25", `"1"`)
	})
}

func TestTaggedRepliesOvertakeAHeldPartition(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c, release := f.dial(), f.backend.hold("a")
		c.send("TALLOW TAGGED", "GET a", "MULTI", "SET b 1", "EXEC")
		c.expect("+OK", ":1", "+OK", ":2", "+QUEUED", ":3", "*[+OK]")
		release()
		c.expect(":0", "_")
	})
}

func TestPipelinesCutAtRandomPlaces(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		var clients sync.WaitGroup
		for seed := range uint64(8) {
			clients.Go(func() { t.Run(fmt.Sprint(seed), func(t *testing.T) { runCutPipeline(t, f, seed) }) })
		}
		clients.Wait()
	})
}

func runCutPipeline(t *testing.T, f *fixture, seed uint64) {
	own := *f
	own.t = t
	c, random := own.dial(), rand.New(rand.NewPCG(seed, 0))
	var wire []byte
	var want []string
	for i := range 300 {
		key, value := fmt.Sprint(seed, "-", i%7), fmt.Sprint(i, strings.Repeat("v", random.IntN(1<<random.IntN(18))))
		wire = resp.AppendCommand(resp.AppendCommand(wire, "SET", key, value), "GET", key)
		wire = fmt.Appendf(wire, "ECHO %d\r\n", i)
		want = append(want, "+OK", `"`+value+`"`, fmt.Sprintf(`"%d"`, i))
	}
	for len(wire) > 0 {
		size := min(1+random.IntN(1<<random.IntN(17)), len(wire))
		c.sendRaw(string(wire[:size]))
		wire = wire[size:]
	}
	c.expect(want...)
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		c.send("WATCH a", "SET a 1", "GET a")
		must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
		c.expect("+OK", "+OK", `"1"`)
		c.expectEnd()
	})
}

func TestQuitRunsNothingAfterIt(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		c.send("SET a 1", "QUIT", "SET a 2")
		c.expect("+OK", "+OK")
		c.expectEnd()
		f.dial().converse("GET a", `"1"`)
	})
}

func TestBadInputHarmsNoOneElse(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		bystander := f.dial()
		for wire, want := range map[string]string{
			"*1\r\n:1\r\n": "-ERR Protocol error: expected '$'",
			"*2\r\n$3\r\nGET\r\n$999999999\r\n" + strings.Repeat("x", 1<<20): "-ERR Protocol error: invalid bulk length",
			"POST / HTTP/1.1\r\n\r\nSET a 2\r\n":                             "-ERR this port speaks",
		} {
			c := f.dial()
			c.sendRaw("SET a 1\r\n" + wire)
			c.expect("+OK", want)
			c.expectEnd()
			bystander.converse("GET a", `"1"`)
		}
	})
}

func TestStreamedReply(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		c.send("TALLOW TAGGED", "LRANGE a 100 -1", "GET a")
		c.expect("+OK", ":0")
		elements := c.read().Elements
		if len(elements) != 100*pieceElements {
			t.Fatalf("got %d elements", len(elements))
		}
		for i, element := range elements {
			if element.Text() != streamElement(i) {
				t.Fatalf("element %d is %s", i, element)
			}
		}
		c.expect(":1", "_")

		c.send("LRANGE a 5 2", "GET a")
		c.expect(":2")
		c.expectEnd()
	})
}

func TestCallsOfAVanishedClientAreReleased(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c, release := f.dial(), f.backend.hold("b")
		c.send("LRANGE b 1000000 -1", "LRANGE a 1000000 -1", "WATCH b", "DBSIZE")
		other := f.dial()
		other.send("DBSIZE")
		f.eventually("three calls are held", func() bool { return f.backend.waiting() == 3 && f.backend.openStreams.Load() == 1 })
		must(t, errors.Join(c.Close(), other.Close()))
		release()
		f.eventually("both streams are closed", func() bool { return f.backend.waiting() == 0 && f.backend.openStreams.Load() == 0 })
	})
}

func TestStoppingClosesConnections(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		f.backend.hold("a")
		c.send("GET a")
		f.eventually("the call is held", func() bool { return f.backend.waiting() == 1 })
		f.stop()
		c.expectEnd()
	})
}

func TestAfterTakesNoTagAndMustNameAnEarlierOne(t *testing.T) {
	f := start(t, variants[0], conn.Config{}, newFakeBackend())
	for _, bad := range []string{"2", "-1", "x"} {
		c := f.dial()
		c.send("TALLOW TAGGED", "SET a 1", "TALLOW AFTER 0", "SET a 2")
		c.expect("+OK", ":0", "+OK", ":1", "+OK")
		c.send("TALLOW AFTER "+bad, "SET a 3")
		c.expect(":2", "-ERR Protocol error")
		c.expectEnd()
	}
	f.dial().converse("TALLOW AFTER 0", "-ERR", "GET a", `"2"`)
}

func TestWaitBehindAConnectionsOwnCommandsIsCounted(t *testing.T) {
	const stall = 200 * time.Millisecond
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, PlainWriteTimeout: time.Hour}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("a")
	c.send("GET a", "SET b 1")
	f.eventually("the read has been submitted", func() bool { return f.backend.waiting() == 1 })
	time.Sleep(stall)
	release()
	c.expect("_", "+OK")
	if took, waited := f.Stats().Writes.Sum, f.Recorder().Commands()["set"].Waited; took < stall || waited < stall {
		t.Errorf("a write that was held for %v counts as %v in the histogram, and %v for its command", stall, took, waited)
	}
}
