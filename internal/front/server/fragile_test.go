package server

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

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

func TestWaitOfARangeAtItsOwnGateCountsTowardsAPopsTime(t *testing.T) {
	const wait = 200 * time.Millisecond
	f, release := startWithHeldRead(t)
	defer f.backend.hold("b")()
	f.dial().send(append(chain(1), "SET b 1 GET", "GET c")...)
	f.eventually("the first read has started", func() bool { return f.backend.waiting() > 0 })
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

func TestTimeToReadAStreamDoesNotCountTowardsAPopsTime(t *testing.T) {
	f, release := startWithHeldRead(t)
	f.backend.lead("c", true)
	defer f.backend.hold("b")()
	c := f.dial()
	c.send("LRANGE c 600 -1", "HGETALL a", "SET b 1 GET", "HGETALL a") // the first is more than the sockets hold
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	time.Sleep(200 * time.Millisecond)
	readFrom := time.Now()
	c.read()
	release()
	var spent time.Duration
	f.eventually("the write has started", func() (started bool) {
		f.backend.OnCore(func() {
			if queue := f.backend.queue; len(queue) == 1 && queue[0].Write {
				started, spent = true, queue[0].Spent
			}
		})
		return started
	})
	if since := time.Since(readFrom); spent > since {
		t.Errorf("it has spent %v, and the client began to read %v ago", spent, since)
	}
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

func TestWaitBeforeAStreamCountsTowardsAPopsTime(t *testing.T) {
	const wait = 200 * time.Millisecond
	f, release := startWithHeldRead(t)
	defer f.backend.hold("b")()
	c := f.dial()
	c.send("LRANGE a 5 -1", "SET b 1 GET", "HGETALL a")
	f.eventually("the ranges have started", func() bool { return f.backend.waiting() == 2 })
	time.Sleep(wait)
	release()
	c.read()
	f.eventually("the write has started with less time", func() (counted bool) {
		f.backend.OnCore(func() {
			queue := f.backend.queue
			counted = len(queue) == 1 && queue[0].Write && queue[0].Spent >= wait
		})
		return counted
	})
}
