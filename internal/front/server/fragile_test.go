package server

import (
	"errors"
	"io"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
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
	c, commands := f.dial(), append(chain(300), "HGETALL c", "SET b new GET")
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

func TestOpenBugPopDeepInAPipelineIsLostBehindAReplyThatBreaksOff(t *testing.T) {
	f, release := startWithHeldRead(t)
	f.backend.lead("c", true)
	c, commands := f.dial(), append(chain(300), "LRANGE c 5 3", "SET b new GET")
	before := f.Stats().Commands
	c.send(commands...)
	f.eventually("all have been read", func() bool { return f.Stats().Commands == before+uint64(len(commands)) })
	release()
	_, _ = io.Copy(io.Discard, c)
	f.dial().converse("GET c", "_") // the core has run what it was given
	var symptom error
	f.backend.OnCore(func() {
		if f.backend.values["b"] == "new" {
			symptom = errors.New("the old value was taken, and its reply was lost")
		}
	})
	knownbug.Expect(t, "A61", symptom)
}

func TestNoWritePassesOneThatIsRefusedAtItsGate(t *testing.T) {
	f, releaseA := startWithHeldRead(t)
	f.backend.lead("c", true)
	releaseC, c := f.backend.hold("c"), f.dial()
	c.send("HGETALL a", "HGETALL c", "SET b first GET")
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	f.backend.endWith("a", call.Unavailable)
	releaseA()
	c.expect("-UNKNOWN this command was refused")
	before := f.Stats().Commands
	c.send("SET b second")
	f.eventually("it has been read", func() bool { return f.Stats().Commands > before })
	releaseC()
	c.expect("", "-TRYAGAIN", "-TRYAGAIN")
	c.converse("GET b", `"old"`)
}
