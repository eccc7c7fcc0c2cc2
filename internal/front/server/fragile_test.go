package server

import (
	"io"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
)

// finalTake needs no verdict, so only a reply that may break off holds it up.
const finalTake = "ONCE 1799145600000-mine SET b new GET"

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
	f.dial().send("HGET a field", "LINDEX a 0", finalTake)
	f.eventually("the write runs", func() (ran bool) {
		f.backend.OnCore(func() { ran = f.backend.values["b"] == "new" })
		return ran
	})
}

func TestReadsGoOnWhileAPopWaitsForARange(t *testing.T) {
	for _, take := range []string{finalTake, "SET b 1 GET"} {
		f, release := startWithHeldRead(t)
		c := f.dial()
		c.send("HGETALL a", take, "HGETALL a", "SET b 2 GET", "GET b", "HGETALL a")
		f.eventually("all the ranges have started", func() bool { return f.backend.waiting() == 3 })
		f.dial().converse("GET b", `"old"`)
		release()
		c.expect("", "+OK", "", "+OK", `"2"`, "")
	}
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

func TestNothingIsTakenBehindABlockWithoutAnIDThatBreaksOff(t *testing.T) {
	f, release := startWithHeldRead(t)
	release()
	c := f.dial()
	c.send("MULTI", "TIME", "SET a 1", "LRANGE a 5 3", "EXEC", "SET b new GET")
	_, _ = io.Copy(io.Discard, c)
	f.dial().converse("GET b", `"old"`)
}

// chain returns ranges that wait at the gate of "a", behind a write.
func chain(ranges int) []string {
	return slices.Concat([]string{"GET a", "SET a 1"}, slices.Repeat([]string{"HGETALL a"}, ranges))
}

func TestOnlySoManyChainedRangesOfOnePipelineAreWaitedFor(t *testing.T) {
	f, release := startWithHeldRead(t)
	f.backend.lead("c", true)
	releaseC := f.backend.hold("c")
	c, commands := f.dial(), append(chain(300), "HGETALL c", finalTake)
	c.send(commands...)
	f.eventually("the last range has started", func() bool { return f.backend.waiting() == 2 })
	release()
	f.eventually("the write does not wait for it", func() (ran bool) {
		f.backend.OnCore(func() { ran = f.backend.values["b"] == "new" })
		return ran
	})
	releaseC()
	for range commands {
		c.read()
	}

	c.send("LRANGE a 5 3", "SET b newer GET")
	_, _ = io.Copy(io.Discard, c)
	f.dial().converse("GET b", `"new"`)
}

// passDeepRange has a write that takes data run while a range before it, deep in their pipeline, is held. It reads up to that range's reply.
func passDeepRange(t *testing.T, config conn.Config, deepRange string) *testClient {
	f := start(t, variants[0], config, newFakeBackend())
	f.backend.lead("a", true)
	f.backend.lead("c", true)
	release, releaseC := f.backend.hold("a"), f.backend.hold("c")
	c, before := f.dial(), chain(300)
	c.send(slices.Concat(before, []string{deepRange, finalTake, "SET c 1"})...)
	f.eventually("all have been read", func() bool { return f.Stats().Commands == uint64(len(before)+3) })
	release()
	f.eventually("the write has run", func() bool { return f.backend.changesOf("b") == 1 })
	releaseC()
	for range before {
		c.read()
	}
	return c
}

func TestPopDeepInAPipelineIsDeliveredBehindAReplyThatBreaksOff(t *testing.T) {
	c := passDeepRange(t, conn.Config{}, "LRANGE c 5 3")
	c.expect("-TRYAGAIN the long reply", "+OK", outOfTurn)
	c.converse("GET c", "_")
}

func TestLongRangeThatAPopHasPassedIsServedIfItFits(t *testing.T) {
	c := passDeepRange(t, conn.Config{}, "LRANGE c 50 -1")
	elements := c.read().Elements
	if len(elements) != 50*pieceElements {
		t.Fatalf("got %d elements", len(elements))
	}
	for i, element := range elements {
		if element.Text() != streamElement(i) {
			t.Fatalf("element %d is %s", i, element)
		}
	}
	c.expect("+OK", "+OK")

	passDeepRange(t, conn.Config{BufferBytes: 4 << 20}, "LRANGE c 100 -1").expect("-OOM", "+OK", outOfTurn)
}

func TestPopWaitsForADeepRangeThatHasTurnedOutLong(t *testing.T) {
	f, release := startWithHeldRead(t)
	f.backend.lead("c", true)
	c, before := f.dial(), chain(300)
	c.send(append(before, "LRANGE c 600 599")...) // more than the sockets hold
	f.eventually("the range has been read", func() bool { return f.backend.openStreams.Load() == 1 })
	release()
	f.eventually("the range has begun", func() bool { return f.backend.pieces.Load() > 0 })
	commands := f.Stats().Commands
	c.send("SET b new GET")
	f.eventually("the write has been read", func() bool { return f.Stats().Commands > commands })
	_, _ = io.Copy(io.Discard, c)
	f.dial().converse("GET b", `"old"`)
}

func TestNoWritePassesOneThatIsRefusedAtItsGate(t *testing.T) {
	f, releaseA := startWithHeldRead(t)
	f.backend.lead("c", true)
	releaseC, c := f.backend.hold("c"), f.dial()
	c.send("HGETALL a", "HGETALL c", "SET b first GET")
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	f.backend.endWith("a", call.Unavailable)
	releaseA()
	c.expect("-CLUSTERDOWN")
	before := f.Stats().Commands
	c.send("SET b second")
	f.eventually("it has been read", func() bool { return f.Stats().Commands > before })
	releaseC()
	c.expect("", "-TRYAGAIN", "-TRYAGAIN")
	c.converse("GET b", `"old"`)
}
