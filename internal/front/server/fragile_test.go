package server

import (
	"io"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
)

// startWithHeldRead returns a node at which requests for the key "a" wait until release is called.
func startWithHeldRead(t *testing.T) (f *fixture, release func()) {
	f = start(t, variants[0], conn.Config{}, newFakeBackend())
	f.backend.lead("a", true)
	f.dial().converse("SET b old", "+OK")
	return f, f.backend.hold("a")
}

func TestPopWaitsForNoReadThatCannotBeStreamed(t *testing.T) {
	f, release := startWithHeldRead(t)
	defer release()
	f.dial().send("HGET a field", "LINDEX a 0", "SET b new GET")
	f.eventually("the write runs", func() (ran bool) {
		f.backend.OnCore(func() { ran = f.backend.values["b"] == "new" })
		return ran
	})
}

func TestReadsGoOnWhileAPopWaitsForARange(t *testing.T) {
	f, release := startWithHeldRead(t)
	c := f.dial()
	c.send("HGETALL a", "SET b 1 GET", "HGETALL a", "SET b 2 GET", "GET b", "HGETALL a")
	f.eventually("all the ranges have started", func() bool { return f.backend.waiting() == 3 })
	f.dial().converse("GET b", `"old"`)
	release()
	c.expect("", "+OK", "", "+OK", `"2"`, "")
}

func TestPopIsRefusedWithTheRangeThatItWaitedFor(t *testing.T) {
	f, release := startWithHeldRead(t)
	c := f.dial()
	c.send("HGETALL a", "SET b 1 GET", "SET b 2", "HGETALL a")
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	f.backend.endWith("a", call.Unavailable)
	release()
	c.expect("-CLUSTERDOWN", "-TRYAGAIN", "-TRYAGAIN", "-")
	c.converse("GET b", `"old"`)
}

func TestWaitForARangeCountsTowardsAPopsTime(t *testing.T) {
	const wait = 50 * time.Millisecond
	f, release := startWithHeldRead(t)
	defer f.backend.hold("b")()
	f.dial().send("HGETALL a", "SET b 1 GET", "HGETALL a")
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	time.Sleep(wait)
	release()
	f.eventually("the write has started with less time", func() (counted bool) {
		f.backend.OnCore(func() {
			queue := f.backend.queue
			counted = len(queue) == 1 && queue[0].Write && queue[0].Spent >= wait
		})
		return counted
	})
}

func TestNothingIsTakenBehindABlockWithoutAnIDThatBreaksOff(t *testing.T) {
	f, release := startWithHeldRead(t)
	release()
	c := f.dial()
	c.send("MULTI", "TIME", "SET a 1", "LRANGE a 5 3", "EXEC", "SET b new GET")
	_, _ = io.Copy(io.Discard, c)
	f.dial().converse("GET b", `"old"`)
}
