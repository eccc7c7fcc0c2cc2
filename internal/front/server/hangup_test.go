package server

import (
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
)

// longWait is a pause that is well within both deadlines.
const longWait = 150 * time.Millisecond

func (b *fakeBackend) abandoned() (count int) {
	b.OnCore(func() {
		for _, request := range b.queue {
			if request.Abandoned.Load() {
				count++
			}
		}
	})
	return count
}

func TestHeldWritesOfAClientThatGaveUpAreDropped(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c, release := f.dial(), f.backend.hold("a")
		c.send("SET a 1")
		f.eventually("the write is held", func() bool { return f.backend.waiting() == 1 })
		time.Sleep(longWait)
		c.send("SET a 2") // a client that pipelines goes on sending while its oldest request times out
		f.eventually("both writes are held", func() bool { return f.backend.waiting() == 2 })
		must(t, c.Close())
		f.eventually("both writes are abandoned", func() bool { return f.backend.abandoned() == 2 })
		release()
		f.dial().converse("GET a", "_")
	})
}

func TestPausedConnectionNoticesThatItsClientGaveUp(t *testing.T) {
	f := start(t, variants[0], conn.Config{MaxPipeline: 2}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("a")
	c.send(slices.Repeat([]string{"SET a 1"}, 5)...)
	f.eventually("the pipeline is full", func() bool { return f.backend.waiting() == 2 })
	time.Sleep(longWait)
	must(t, c.Close())
	f.eventually("the writes are abandoned", func() bool { return f.backend.abandoned() == 2 })
	release()
	f.eventually("the connection is gone", func() bool { return f.Stats().Connections == 0 })
	f.dial().converse("GET a", "_")
}

func TestPausedConnectionNoticesAFarewellOfTLS(t *testing.T) {
	f := start(t, variants[1], conn.Config{MaxPipeline: 2}, newFakeBackend())
	c := f.dial()
	defer f.backend.hold("a")()
	c.send(slices.Repeat([]string{"SET a 1"}, 5)...)
	f.eventually("the pipeline is full", func() bool { return f.backend.waiting() == 2 })
	time.Sleep(longWait)
	must(t, c.Conn.(*tls.Conn).CloseWrite()) // it sends no FIN
	f.eventually("the writes are abandoned", func() bool { return f.backend.abandoned() == 2 })
}

// The first replies draw a reset from the closed client, while the last requests are still held back.
func TestWritesSentJustBeforeACloseRun(t *testing.T) {
	var f *fixture
	for onTime := false; !onTime; { // a busy machine may delay the writes until they are too old
		f = start(t, variants[0], conn.Config{MaxPipeline: 2}, newFakeBackend())
		c, release, began := f.dial(), f.backend.hold("a"), time.Now()
		c.send(append(slices.Repeat([]string{"SET a 1"}, 50), "SET a last")...)
		must(t, c.Close())
		time.Sleep(longWait)
		release()
		f.eventually("all have ended", func() bool { return f.Stats().Commands == 51 && f.Stats().BufferedBytes == 0 })
		onTime = time.Since(began) < call.LateWrite/2
	}
	f.eventually("every write has returned", func() bool { return f.Stats().Writes.Count == 51 })
	f.dial().converse("GET a", `"last"`)
}

func TestCancelDropsOneHeldCommand(t *testing.T) {
	f, c := startPlain(t)
	release := f.backend.hold("a")
	c.send("TALLOW TAGGED", "SET a 1", "TALLOW CANCEL 9", "SET {a}b 1", "SET {a}c 1", "TALLOW CANCEL 2", "TALLOW CANCEL x")
	c.expect("+OK", ":1", "+OK", ":4", "+OK", ":5", "-ERR")
	release()
	c.expect(":0", "+OK", ":2", "-CLUSTERDOWN", ":3", "+OK")
}

func TestRequestsOfAClosedConnectionStayCharged(t *testing.T) {
	f, c := startPlain(t)
	release := f.backend.hold("a")
	c.send("SET a " + string(make([]byte, 1<<20)))
	f.eventually("the write is held", func() bool { return f.backend.waiting() == 1 })
	must(t, c.Conn.(*net.TCPConn).SetLinger(0))
	must(t, c.Close())
	f.eventually("the connection is gone", func() bool { return f.Stats().Connections == 0 })
	f.dial().converse("PING", "+PONG")
	if charged := f.Stats().BufferedBytes; charged < 1<<20 {
		t.Errorf("%d bytes are charged", charged)
	}
	release()
}

// awaitHangUps returns once a server with one loop has seen those that have been sent.
func (f *fixture) awaitHangUps() {
	c := f.dial()
	defer c.Close()
	c.converse("PING", "", "PING", "")
}

func TestWriteOfAClientThatHasLeftRunsButItsPopDoesNot(t *testing.T) {
	for onTime := false; !onTime; { // a busy machine may delay the write until it is too old
		f := start(t, variants[0], conn.Config{}, newFakeBackend())
		f.backend.lead("a", true)
		c, releaseA, releaseB, began := f.dial(), f.backend.hold("a"), f.backend.hold("b"), time.Now()
		c.send("SET a 1 GET", "SET {a}behind 1", "SET b 1")
		f.awaitCommands(3, 2)
		time.Sleep(longWait)
		must(t, c.Close())
		f.eventually("the pop is abandoned", func() bool { return f.backend.abandoned() > 0 })
		releaseA()
		releaseB()
		f.eventually("the connection is gone", func() bool { return f.Stats().Connections == 0 })
		if onTime = time.Since(began) < call.LateWrite/2; onTime {
			f.dial().converse("GET a", "_", "GET {a}behind", "_", "GET b", `"1"`)
		}
	}
}
