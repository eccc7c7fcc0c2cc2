package server

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// startInDoubt returns a client that has logged in at a server with no lease on its users, and what grants one.
func startInDoubt(t *testing.T, config conn.Config) (f *fixture, c *testClient, endDoubt func()) {
	directory := users.NewDirectory("pw")
	must(t, directory.Presume("default"))
	config.Users = directory
	f = start(t, variants[0], config, newFakeBackend())
	c = f.dial()
	c.converse("AUTH pw", "+OK")
	return f, c, func() {
		_, err := directory.Adopt(users.Edition{Era: 1}, true)
		must(t, err)
		directory.Renew(time.Now().Add(time.Hour))
	}
}

// sendAndLinger sends a pipeline, and returns once its plain writes are too old to start without their client.
func (c *testClient) sendAndLinger(commands ...string) {
	c.send(append([]string{"PING"}, commands...)...)
	c.expect("+PONG")
	time.Sleep(call.LateWrite)
}

func TestOnlyPlainWritesAreRefusedEarlyInDoubt(t *testing.T) {
	const once = "ONCE 1700000000000-a "
	for name, test := range map[string]struct {
		commands, replies []string
		value             string
	}{
		"read":                      {[]string{"GET b"}, []string{"_"}, "_"},
		"write with an ID":          {[]string{once + "SET b 1"}, []string{"+OK"}, `"1"`},
		"plain write":               {[]string{"SET b 1"}, []string{"-CLUSTERDOWN"}, "_"},
		"plain write behind a read": {[]string{"GET b", "SET b 1", once + "SET b 2"}, []string{"_", "-CLUSTERDOWN", "-"}, "_"},
		"plain block behind a read": {[]string{"GET b", "MULTI", "SET b 1", "EXEC"}, []string{"_", "+OK", "+QUEUED", "-CLUSTERDOWN"}, "_"},
	} {
		t.Run(name, func(t *testing.T) {
			f, c, endDoubt := startInDoubt(t, conn.Config{PlainWriteTimeout: longWait / 3, RequestTimeout: patience})
			c.sendAndLinger(test.commands...)
			endDoubt()
			c.expect(test.replies...)
			f.dial().converse("AUTH pw", "+OK", "GET b", test.value)
		})
	}
}

func TestLapseWithoutAPasswordHoldsUpANewConnection(t *testing.T) {
	directory := users.NewDirectory("")
	directory.Forward = func(context.Context, *clustermap.Stamp, []string) ([]byte, error) { return nil, nil }
	_, err := directory.Adopt(users.Edition{Era: 1}, true)
	must(t, err)
	c := start(t, variants[0], conn.Config{Users: directory, PlainWriteTimeout: longWait}, newFakeBackend()).dial()
	c.converse("SET b 1", "-CLUSTERDOWN", "HELLO 3", "%")
	directory.Renew(time.Now().Add(time.Hour))
	c.converse("ACL WHOAMI", `"default"`)
}

func TestWriteHeldInDoubtIsDroppedIfItsClientGivesUp(t *testing.T) {
	f, c, endDoubt := startInDoubt(t, conn.Config{Loops: 1, PlainWriteTimeout: time.Hour})
	c.sendAndLinger("SET b 1")
	must(t, c.Close())
	f.awaitHangUps()
	endDoubt()
	f.eventually("the connection is gone", func() bool { return f.Stats().Connections == 0 })
	f.dial().converse("AUTH pw", "+OK", "GET b", "_")
}

func TestPipelineThatWaitsForItsScriptIsDroppedIfItsClientGivesUp(t *testing.T) {
	answer := make(chan struct{})
	scripts := &library.Library{Cache: new(script.Cache), Do: func(context.Context, ...[]byte) (resp.Value, error) {
		<-answer
		return resp.Value{}, nil
	}}
	f := start(t, variants[0], conn.Config{Scripts: scripts, Loops: 1, PlainWriteTimeout: time.Hour}, newFakeBackend())
	c, other := f.dial(), f.dial()
	c.sendAndLinger("EVALSHA "+strings.Repeat("0", 40)+" 1 b", "SET b 1")
	must(t, c.Close())
	f.awaitHangUps()
	close(answer)
	f.eventually("the connection is gone", func() bool { return f.Stats().Connections == 1 })
	other.converse("GET b", "_")
}

// Clients ask again only on a new connection. After an error, ioredis forgets the topic and redis-py stops listening.
func TestSubscriberRefusedInDoubtIsMadeToAskAgain(t *testing.T) {
	for _, name := range []string{"SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE"} {
		_, c, _ := startInDoubt(t, conn.Config{RequestTimeout: time.Millisecond})
		c.send(name + " news")
		if rest, err := io.ReadAll(c); err != nil || len(rest) > 0 {
			t.Fatalf("%s got %q, and then %v", name, rest, err)
		}
	}
}

func TestWaitForAScriptEndsWithItsPipelinesTimeout(t *testing.T) {
	t.Parallel()
	ended := make(chan error, 1)
	scripts := &library.Library{Cache: new(script.Cache), Do: func(ctx context.Context, _ ...[]byte) (resp.Value, error) {
		<-ctx.Done()
		ended <- ctx.Err()
		return resp.Value{}, ctx.Err()
	}}
	c := start(t, variants[0], conn.Config{Scripts: scripts, PlainWriteTimeout: shortTimeout}, newFakeBackend()).dial()
	for _, commands := range [][]string{{"SET b 1"}, nil} {
		c.send(append(commands, "EVALSHA "+strings.Repeat("0", 40)+" 1 b")...)
		for range commands {
			c.expect("+OK")
		}
		if c.expect("-TRYAGAIN"); !errors.Is(<-ended, context.Canceled) {
			t.Errorf("behind %q, only the library's own timeout ended the wait", commands)
		}
	}
}
