package server

import (
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

const page, increment, anyScore = "ZREVRANGE b 0 9 WITHSCORES", "ZINCRBY b 1 m", `"25"`

// sendHeld sends commands for a partition that is held, and returns all the requests that are then at the backend.
func (f *fixture) sendHeld(c *testClient, commands ...string) (arrived []*call.Request) {
	var before int64
	f.backend.OnCore(func() { before = f.backend.changes["c"] })
	c.send(append(commands, "SET c 1")...)
	f.eventually("all have been dispatched", func() (done bool) {
		f.backend.OnCore(func() { done, arrived = f.backend.changes["c"] > before, slices.Clone(f.backend.queue) })
		return done
	})
	return arrived
}

func TestOnlyIncrementsPassAndOnlyPagesThatHaveMemory(t *testing.T) {
	const roomForTwoPages = 24 << 20
	for name, test := range map[string]struct {
		commands []string
		started  int
	}{
		"a burst":        {[]string{page, increment, "ZREVRANK b m", page, increment, increment, page}, 7},
		"too many pages": {[]string{page, increment, page, increment, page, increment}, 5},
		"a removal":      {[]string{page, increment, "ZREM b m", increment}, 2},
		"an overwrite":   {[]string{page, "ZADD b 0 m"}, 1},
		"a long range":   {[]string{"ZREVRANGE b 0 -1", page, increment}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, variants[0], conn.Config{BufferBytes: roomForTwoPages}, newFakeBackend())
			c := f.dial()
			for range 2 {
				release := f.backend.hold("b")
				if got := len(f.sendHeld(c, test.commands...)); got != test.started {
					t.Errorf("%d commands have started, want %d", got, test.started)
				}
				release()
				c.expect(append(slices.Repeat([]string{anyScore}, len(test.commands)), "+OK")...)
			}
		})
	}
}

func TestIncrementWaitsForAPageThatMayYetBeRefused(t *testing.T) {
	for kept, started := range map[bool]int{false: 1, true: 2} {
		f, c := startPlain(t)
		release := f.backend.hold("b")
		read := f.sendHeld(c, page)[0]
		f.backend.OnCore(func() {
			if read.BeginReply(); kept {
				read.KeepReply()
			}
		})
		if got := len(f.sendHeld(c, increment)); got != started {
			t.Errorf("kept is %t, and %d commands have started", kept, got)
		}
		release()
		c.expect(anyScore, "+OK", anyScore, "+OK")
	}
}

func TestPageThatHasBeenPassedIsDeliveredFromFullBuffers(t *testing.T) {
	f, c := startPlain(t)
	release := f.backend.hold("b")
	read := f.sendHeld(c, page, increment)[0]
	f.Budget().Add(f.Budget().Limit())
	defer f.Budget().Add(-f.Budget().Limit())
	for range 1000 { // which leaves each connection a small share
		account := f.Budget().Open()
		defer account.Close()
	}
	f.backend.OnCore(func() { f.backend.queue = f.backend.queue[1:] })
	read.Outcome, read.Reply.Body = call.Done, resp.AppendBulk(nil, strings.Repeat("m", 2<<20))
	calls.Finish([]*call.Request{read})
	release()
	c.expect(`"mmm`, anyScore, "+OK")
}
