package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

const stranded = "-TRYAGAIN this command was not run, since an earlier one"

// The server can't tell these clients from ones that have yet to read the refusal.
func TestWriteDoesNotPassARefusalThatHasLeft(t *testing.T) {
	for _, pair := range [][2]string{
		{"SET b 1", "SET b 2"}, {"GET b", "SET b 2"}, {"SET {b}data 1", "SET b 2"}, {"FLUSHALL", "SET b 2"}, {"SET b 1", "FLUSHALL"},
		{"SET b 1", "ZINCRBY b 1 x"}, {"ZINCRBY b 1 x", "SET b 2"}, {"SET b 1", "PUBLISH c ready"},
		{"SET b 1", "MULTI;SET b 2;EXEC"}, {"MULTI;SET b 1;EXEC", "MULTI;SET b 2;EXEC"},
	} {
		t.Run(pair[0]+" then "+pair[1], func(t *testing.T) {
			t.Parallel()
			f, c := startPlain(t)
			f.backend.refuseNext()
			for i, reply := range []string{"-CLUSTERDOWN", stranded} {
				commands := strings.Split(pair[i], ";")
				if c.send(commands...); len(commands) > 1 {
					c.expect("+OK", "+QUEUED")
				}
				c.expect(reply)
			}
			c.expectEnd()
			f.dial().converse("GET b", "_", "SET b 3", "+OK")
		})
	}
}

func TestWriteDoesNotPassAnOverloadOrADoubtThatHasLeft(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		shed, doubting := f.dial(), f.dial()
		refusers["for overload"](f, shed)
		shed.expect(refusal)
		f.backend.endWith("c", call.Unknown)
		doubting.converse("SET a 1", "+OK", "SET c 1", "-UNKNOWN", "SET c 2", stranded)
		shed.converse("SET b 2", stranded)
		shed.expectEnd()
		doubting.expectEnd()
	})
}

func TestClientThatResendsInOrderKeepsItsConnection(t *testing.T) {
	f, c := startPlain(t)
	for range 2 {
		f.backend.refuseNext()
		c.send("SET b 1", "SET b 1", "SET b 2")
		c.expect("-CLUSTERDOWN", outOfTurn, outOfTurn)
	}
	c.converse("GET b", "_", "SET c 1", "+OK")
	f.backend.refuseNext()
	c.converse("SET b 1", "-CLUSTERDOWN", "SET b 1", "+OK")
	c.send("SET b 1", "SET b 2", "SET b 3")
	c.expect("+OK", "+OK", "+OK")
}

func TestIncrementsPassRefusedIncrementsAndReads(t *testing.T) {
	f, c := startPlain(t)
	full := &f.backend.full[partitionOf("b")]
	full.Store(true)
	c.converse("ZINCRBY b 1 x", refusal, "ZRANK b x", refusal)
	full.Store(false)
	release := f.backend.hold("b")
	defer release()
	c.send("ZINCRBY b 1 y")
	f.awaitCommands(3, 1)
}

// A client that lost its connection there would send the write to c again.
func TestStrandedConnectionDoesNotEndWithinARequest(t *testing.T) {
	f, c := startPlain(t)
	c.converse("SET c 1", "+OK")
	f.backend.refuseNext()
	c.converse("SET b 1", "-CLUSTERDOWN")
	c.sendRaw("SET b 2\r\nSET")
	c.expect("-")
	for i := range 3 {
		c.sendRaw(fmt.Sprintf(" c 2%d\r\nSET", i))
		c.expect("-")
	}
	c.sendRaw(" c 3\r\n")
	c.expect("-")
	c.expectEnd()
	f.dial().converse("GET c", `"1"`)
}

// The client has read nothing, and will send the refused write again.
func TestOpenBugRepeatOfARefusedCommandPassesForItsRetry(t *testing.T) {
	f, c := startPlain(t)
	f.backend.refuseNext()
	c.send("SET b 1")
	f.eventually("the refusal has left", func() bool { return f.Stats().BytesOut > 0 })
	c.send("SET b 1", "SET b 2")
	c.expect("-CLUSTERDOWN", "")
	var symptom error
	if c.read().String() == "+OK" {
		symptom = errors.New("a pipeline that paused, and repeated its refused write, went on")
	}
	knownbug.Expect(t, "F1", symptom)
}

func TestPipelineThatStallsUntilItsConnectionEndsCountsOnce(t *testing.T) {
	f, c := startPlain(t)
	f.backend.endWith("c", call.Unavailable)
	pieces := [][]string{append(piece, "SET c 1"), {"SET c " + strings.Repeat("x", 6000)}, {"SET c 3"}}
	c.send(pieces[0]...)
	c.expect("+OK", "+OK", "-CLUSTERDOWN")
	c.send(pieces[1]...)
	c.expect(stranded)
	c.expectEnd()
	again := f.dial()
	again.send(slices.Concat(pieces...)...)
	again.expect(resentReply, resentReply)
}

func TestPoolIsNotLeftWithAConnectionThatOwes(t *testing.T) {
	f, unnamed := startPlain(t)
	f.backend.endWith("c", call.Unavailable)
	watching, pooled := f.dialAs("redis-py"), f.dialAs("redis-py")
	watching.converse("WATCH b", "+OK")
	for _, c := range []*testClient{unnamed, watching, pooled} {
		c.converse("GET c", "-CLUSTERDOWN")
	}
	pooled.expectEnd()
	unnamed.converse("PING", "+PONG")
	watching.converse("PING", "+PONG")
}

// BullMQ stamps its commands with the time, so it never repeats one.
func TestOpenBugWriteAfterARefusalThatWasReadIsRefused(t *testing.T) {
	f, _ := startPlain(t)
	c := f.dialAs("ioredis")
	f.backend.refuseNext()
	c.converse("SET b 1", "-CLUSTERDOWN")
	c.send("SET b 2")
	var symptom error
	if got := c.read().String(); got != "+OK" {
		symptom = fmt.Errorf("after the outage a write got %s", got)
	}
	knownbug.Expect(t, "L62", symptom)
}
