package server

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// manyWrites is more than a socket that is not read takes.
var manyWrites = strings.Repeat(string(resp.AppendCommand(nil, "SET", "a", strings.Repeat("x", 1000))), 600)

func TestHangUpBehindUnreadInputIsNoticed(t *testing.T) {
	for name, first := range map[string]string{"write": "SET a 1", "wait": "BRPOP a 0"} {
		t.Run(name, func(t *testing.T) {
			inEveryVariant(t, conn.Config{MaxPipeline: 1}, func(t *testing.T, f *fixture) {
				c := f.dial()
				defer f.backend.hold("a")()
				c.send(first)
				f.eventually("it is held", func() bool { return f.backend.waiting() == 1 })
				c.sendRaw(manyWrites)
				must(t, c.Close())
				f.eventually("it is abandoned", func() bool { return f.backend.abandoned() == 1 })
				f.backend.endWith("a", call.Unavailable)
			})
		})
	}
}

func TestOldWriteIsGivenUpIfThereIsNoRoomToLookForItsClient(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, BufferBytes: 128 << 10}, newFakeBackend())
	c := f.dial()
	defer f.backend.hold("a")()
	go func() { _, _ = io.WriteString(c, manyWrites) }() // it may end with the connection
	f.eventually("the first is abandoned", func() bool { return f.backend.abandoned() == 1 })
}

func TestWriteThatIsGivenUpForAHiddenClientSaysSo(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, BufferBytes: 128 << 10, PlainWriteTimeout: time.Hour}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("a")
	defer release()
	go func() { _, _ = io.WriteString(c, manyWrites) }() // it may end with the connection
	f.eventually("the first is abandoned", func() bool { return f.backend.abandoned() == 1 })
	release()
	c.expect("-TRYAGAIN too much input is waiting")
}

// The client has more to send than may be read ahead.
func TestBulkLoadOutlastsAShortStall(t *testing.T) {
	t.Parallel()
	const copies, valueBytes = 800, 100_000
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, BufferBytes: 1 << 30, PlainWriteTimeout: time.Hour}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("a")
	go func() {
		write := resp.AppendCommand(nil, "SET", "a", strings.Repeat("x", valueBytes))
		for range copies {
			_, _ = c.Write(write) // the replies show a failure
		}
	}()
	f.eventually("the first is held", func() bool { return f.backend.waiting() == 1 })
	time.Sleep(call.LateWrite + 2*call.LeaseTime)
	release()
	for range copies {
		c.expect("+OK")
	}
}

func TestOpenBugBulkLoadIsRefusedWithoutMemoryToSeeItsClient(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, BufferBytes: 128 << 10, PlainWriteTimeout: time.Hour}, newFakeBackend())
	c := f.dial()
	defer f.backend.hold("a")()
	go func() { _, _ = io.WriteString(c, manyWrites) }() // it may end with the connection
	var symptom error
	for began := time.Now(); symptom == nil && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if f.backend.abandoned() > 0 {
			symptom = errors.New("the write of a client that has stayed is given up, long before its timeout")
		}
	}
	knownbug.Expect(t, "bulk-load-is-refused", symptom)
}

func TestOldWritesOfAClientThatStaysRunBehindAFullSocket(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 1}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("a")
	c.sendRaw(manyWrites)
	time.Sleep(call.LateWrite)
	release()
	for range 600 {
		c.expect("+OK")
	}
}

// mayStart asks as the core would about the one held write. It returns a channel that is closed when the core should ask again.
func (b *fakeBackend) mayStart() (may bool, retry chan struct{}) {
	retry = make(chan struct{})
	b.OnCore(func() { may = b.queue[0].MayStart(func() { close(retry) }) })
	return may, retry
}

func TestOldWriteOfANodesOwnClientStartsOnlyOnceThatHasBeenSeen(t *testing.T) {
	t.Parallel()
	f, c := startPlain(t)
	defer f.backend.hold("a")()
	c.send("SET a 1")
	f.eventually("it is held", func() bool { return f.backend.waiting() == 1 })
	time.Sleep(call.LateWrite)
	may, retry := f.backend.mayStart()
	if may {
		t.Fatal("it may start although nobody has looked")
	}
	<-retry
	f.eventually("it may start", func() bool { may, _ := f.backend.mayStart(); return may })
}

func TestOldWriteOfAGatewayStartsOnlyUnderItsLease(t *testing.T) {
	t.Parallel()
	backend := newFakeBackend()
	backend.Map().Level = clustermap.Level7
	f := start(t, variants[0], conn.Config{}, backend)
	c, now := f.dial(), backend.Time()
	defer backend.hold("a")()
	c.send("TALLOW TAGGED", "TALLOW LEASE 0 0", fmt.Sprint("TALLOW BY ", now, " NOW"), "SET a 1")
	c.expect("+OK", ":0", ":", ":1", ":")
	f.eventually("it is held", func() bool { return backend.waiting() == 1 })
	const hour = 3600_000
	for _, lease := range []struct {
		name        string
		asOf, until int64
		covers      bool
	}{{"ended", now, now - hour, false}, {"older than the write's time", now - hour, now + hour, false}, {"in force", now, now + hour, true}} {
		c.send(fmt.Sprint("TALLOW LEASE ", lease.asOf, " ", lease.until))
		c.expect(":", ":")
		if may, _ := backend.mayStart(); may != lease.covers {
			t.Errorf("under a lease that is %s, the write may start: %t", lease.name, may)
		}
	}
}

// The write waits behind a WATCH until it is old, and its client goes on sending, so that the socket never seems to have had room.
func TestOldWriteOfAClientThatNeverStopsSendingRuns(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{PlainWriteTimeout: time.Hour}, newFakeBackend())
	f.backend.lead("a", true)
	f.backend.lead("b", true)
	c, releaseA := f.dial(), f.backend.hold("a")
	c.send("STRLEN a", "SET b 1") // no reply leaves, since the read stays unanswered
	f.eventually("the write has run", func() bool { return f.Stats().Writes.Count == 1 })
	releaseB := f.backend.hold("b")
	c.send("WATCH b", "SET b 2")
	ping, sent := "PING "+strings.Repeat("x", 20<<10), 0
	for began := time.Now(); f.Stats().Writes.Count < 2 && sent < 2000; sent++ {
		c.send(ping)
		if time.Sleep(10 * time.Millisecond); time.Since(began) > call.LateWrite {
			releaseB()
		}
	}
	releaseA()
	c.expect(`"`, "+OK", "+OK", "+OK")
}
