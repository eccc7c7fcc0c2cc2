package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/pubsub"
)

// frozenNews is a newsOnly whose hub answers only once thawed is closed.
type frozenNews struct {
	newsOnly
	thawed chan struct{}
}

func (c frozenNews) Dial(ctx context.Context, address string) (net.Conn, error) {
	select {
	case <-c.thawed:
		return c.newsOnly.Dial(ctx, address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func startWithFrozenHub(t *testing.T, config conn.Config) (f *fixture, thaw func()) {
	cluster := frozenNews{newsOnly{t.Context()}, make(chan struct{})}
	config.Relay = pubsub.NewRelay(t.Context(), cluster)
	f = start(t, variants[0], config, newFakeBackend())
	f.backend.OnCore(func() { f.backend.values["b"] = "old" })
	return f, func() { close(cluster.thawed) }
}

func TestNothingIsTakenWhileItsReplyWouldWaitForAPublish(t *testing.T) {
	f, thaw := startWithFrozenHub(t, conn.Config{})
	c := f.sendBeforeMarker("PUBLISH news 1", "SET b new GET")
	f.dial().converse("GET b", `"old"`)
	thaw()
	c.expect(":0", "+OK", "+OK")
}

func TestPublishKeepsNoClientWaitingThatHasTakenSomething(t *testing.T) {
	f, _ := startWithFrozenHub(t, conn.Config{PlainWriteTimeout: time.Second / 2})
	c := f.dial()
	c.send("SET b new GET", "PUBLISH news 1")
	c.expect("+OK", "-UNKNOWN")
}

func TestNoMessageIsSentBehindARedirectedWrite(t *testing.T) {
	f, thaw := startWithFrozenHub(t, conn.Config{})
	thaw()
	f.backend.endWith("a", call.Moved)
	for pipeline, replies := range map[string]string{
		"SET a 1;PUBLISH news 1":            "-MOVED -MOVED",
		"RPUSH a 1;PUBLISH news 1":          "-MOVED -MOVED",
		"SET a 1;PUBLISH {a}news 1":         "-MOVED -MOVED",
		"SET a 1;SPUBLISH {a}news 1":        "-MOVED -MOVED",
		"GET a;SET a 1;PUBLISH news 1":      "-MOVED -MOVED -MOVED",
		"MULTI;SET a 1;EXEC;PUBLISH news 1": "+OK -MOVED -EXECABORT -MOVED",
		"GET a;PUBLISH news 1":              "-MOVED :0",
	} {
		t.Log(pipeline)
		c := f.dial()
		c.send(strings.Split(pipeline, ";")...)
		c.expect(strings.Fields(replies)...)
		c.converse("PUBLISH news 2", ":0")
	}
}
