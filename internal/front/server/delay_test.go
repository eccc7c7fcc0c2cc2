package server

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

const standstill = 300 * time.Millisecond

// delayOfHeld waits until one request is held, and returns its Delayed.
func (f *fixture) delayOfHeld(key string) (delayed time.Duration) {
	f.eventually("a request is held", func() (held bool) {
		f.backend.OnCore(func() {
			queue := f.backend.queue
			if held = len(queue) == 1 && queue[0].Partition == partitionOf(key); held {
				delayed = queue[0].Delayed
			}
		})
		return held
	})
	return delayed
}

func TestCommandThatWaitedUnreadIsToldItsDelay(t *testing.T) {
	for name, commands := range map[string][]string{
		"several partitions": {"SET a 1", "DBSIZE"},
		"watch":              {"WATCH a", "GET b"},
		"full pipeline":      {"SET a 1", "PING", "PING", "PING", "GET b"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, variants[0], conn.Config{MaxPipeline: 4, RequestTimeout: patience}, newFakeBackend())
			f.backend.lead("a", true)
			c, releaseA, releaseB := f.dial(), f.backend.hold("a"), f.backend.hold("b")
			c.send(commands...)
			f.delayOfHeld("a")
			time.Sleep(standstill)
			releaseA()
			if delayed := f.delayOfHeld("b"); delayed < standstill {
				t.Errorf("its delay is %v", delayed)
			}
			releaseB()
			for range commands {
				c.read()
			}
			defer f.backend.hold("b")()
			c.send("GET b")
			if delayed := f.delayOfHeld("b"); delayed > 0 {
				t.Errorf("the next pipeline has a delay of %v", delayed)
			}
		})
	}
}

func TestDelayEndsOnceAStockClientWouldHaveHungUp(t *testing.T) {
	f := start(t, variants[0], conn.Config{RequestTimeout: standstill / 2, ClientMargin: standstill / 2}, newFakeBackend())
	f.backend.lead("a", true)
	release := f.backend.hold("a")
	defer f.backend.hold("b")()
	f.dial().send("WATCH a", "GET b")
	f.delayOfHeld("a")
	time.Sleep(2 * standstill)
	release()
	if delayed := f.delayOfHeld("b"); delayed > 0 {
		t.Errorf("its delay is %v", delayed)
	}
}

// timeOutFirstRound sends commands behind a full pipeline whose first is refused when all its time is up.
func timeOutFirstRound(t *testing.T, library string, commands ...string) (*fixture, *testClient) {
	f := start(t, variants[0], conn.Config{MaxPipeline: 1, RequestTimeout: standstill, ClientMargin: patience}, newFakeBackend())
	c := f.dial()
	for _, key := range []string{"a", "c"} {
		f.backend.lead(key, true)
		f.backend.endWith(key, call.Unknown)
	}
	c.converse("CLIENT SETINFO LIB-NAME "+library, "+OK")
	release := f.backend.hold("a")
	c.send(slices.Concat([]string{"SET a 1"}, commands)...)
	f.delayOfHeld("a")
	time.Sleep(standstill)
	release()
	c.expect("-UNKNOWN")
	return f, c
}

func TestGoRedisWaitsForOneRoundOfAnOutage(t *testing.T) {
	_, c := timeOutFirstRound(t, "go-redis(,go1)", "SET c 1", "SET b 1")
	c.expect("-TRYAGAIN", "-TRYAGAIN")
	c.converse("SET b 1", "+OK")
}

func TestOtherClientsWaitForTwoRoundsOfAnOutage(t *testing.T) {
	_, c := timeOutFirstRound(t, "ioredis", "SET b 1", "SET c 1", "SET b 2")
	c.expect("+OK", "-UNKNOWN", "-TRYAGAIN")
	c.converse("GET b", `"1"`)
}

func TestOpenBugNamelessGoRedisWaitsForASecondRoundOfAnOutage(t *testing.T) {
	f, c := timeOutFirstRound(t, "nameless", "SET b 1")
	c.read()
	var symptom error
	if f.backend.changesOf("b") > 0 {
		symptom = errors.New("a command started when its pipeline's time was up")
	}
	knownbug.Expect(t, "B35", symptom)
}
