package server

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

var outOfTurn = "-" + command.ErrOutOfTurn.Error()

func (b *fakeBackend) refuseNext() { b.OnCore(func() { b.refusesNext = true }) }

// awaitCommands waits until the server has dispatched so many, and submitted those that it means to.
func (f *fixture) awaitCommands(count uint64, submitted int) {
	f.t.Helper()
	f.eventually("the commands have arrived", func() bool { return f.Stats().Commands == count && f.backend.waiting() == submitted })
}

func TestWriteIsNotSubmittedUntilTheReadBeforeItHasItsReply(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c, release := f.dial(), f.backend.hold("b")
		c.send("GET b", "SET b 1", "GET b", "SET b 2", "GET b", "SET c 1")
		f.awaitCommands(6, 1)
		f.dial().awaitReply("GET c", `"1"`)
		release()
		c.expect("_", "+OK", `"1"`, "+OK", `"2"`, "+OK")
		f.backend.refuseNext()
		c.send("GET b", "SET b 3", "GET b", "SET b 4")
		c.expect("-CLUSTERDOWN", outOfTurn, outOfTurn, outOfTurn)
	})
}

func TestPushSharesACommitWithTheWriteBeforeItInItsPartition(t *testing.T) {
	f, c := startPlain(t)
	release := f.backend.hold("b")
	c.send("SET {b}data 1", "LPUSH b job", "SET c 1")
	f.dial().awaitReply("GET c", `"1"`)
	if submitted := f.backend.waiting(); submitted != 2 {
		t.Errorf("%d requests were submitted", submitted)
	}
	release()
	c.expect("+OK", "", "+OK")
}

func TestPushDoesNotPassAWriteThatIsTooLarge(t *testing.T) {
	_, c := startPlain(t)
	c.send("TALLOW PIPELINE 2", "HSET {b}data "+strings.Repeat("x", command.MaxMemberBytes+1)+" 1", "LPUSH b job")
	c.expect("+OK", "-ERR", outOfTurn)
}

func (c *testClient) awaitReply(command, want string) {
	for c.send(command); c.read().String() != want; c.send(command) {
		time.Sleep(time.Millisecond)
	}
}

func TestWriteDoesNotPassAReadThatFindsNoRoom(t *testing.T) {
	inEveryVariant(t, conn.Config{BufferBytes: 128 << 10}, func(_ *testing.T, f *fixture) {
		f.backend.OnCore(func() { f.backend.values["b"] = strings.Repeat("x", 256<<10) })
		plain, tagged := f.dial(), f.dial()
		plain.send("GET b", "SET b 1", "MULTI", "SET b 2", "EXEC")
		plain.expect("-OOM", outOfTurn, "+OK", "+QUEUED", outOfTurn)
		tagged.converse("TALLOW TAGGED", "+OK")
		tagged.send("GET b", "TALLOW AFTER 0", "SET b 3")
		tagged.expect(":0", "-OOM", ":1", outOfTurn)
		tagged.send("TALLOW AFTER 1", "SET b 4")
		tagged.expect(":2", outOfTurn)
		plain.converse("GET b", "-OOM", "SET b 5", "+OK")
	})
}

func TestNothingPassesARefusedCommandThatSpansPartitions(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		c := f.dial()
		f.backend.refuseNext()
		c.send("FLUSHALL", "SET b 1", "SET c 1")
		c.expect("-CLUSTERDOWN", outOfTurn, outOfTurn)
		f.backend.full[partitionOf("b")].Store(true)
		c = f.dial()
		c.converse("SET c 2", "+OK")
		c.send(once("SET b 1"), "FLUSHALL")
		c.expect(refusal, outOfTurn)
		c.converse("GET c", `"2"`)
	})
}

// The connection is paused between two requests, and the rest of the pipeline lies in its socket when the refusals leave.
func TestPipelineBeyondTheLimitDoesNotPassARefusal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop can ask a socket for unread input")
	}
	const depth, rest = 8, 100
	f := start(t, variants[0], conn.Config{MaxPipeline: depth}, newFakeBackend())
	c, release := f.dial(), f.backend.hold("b")
	c.send(slices.Repeat([]string{"SET b 1"}, depth+1)...)
	f.awaitCommands(depth, depth)
	c.send(slices.Repeat([]string{"SET b 2"}, rest)...)
	f.backend.refuseNext()
	release()
	c.expect("-CLUSTERDOWN")
	c.expect(slices.Repeat([]string{outOfTurn}, depth+rest)...)
	c.converse("GET b", "_")
}

// The client has read each refusal, so what it sends next is new, whether or not that repeats the refused command.
func TestCommandSentAfterARefusalWasReadRuns(t *testing.T) {
	for _, pair := range refusedAndNext {
		t.Run(pair[0]+" then "+pair[1], func(t *testing.T) {
			t.Parallel()
			f, c := startPlain(t)
			f.backend.refuseNext()
			if got := c.lastReplyTo(pair[0]); !strings.HasPrefix(got, "-CLUSTERDOWN") {
				t.Fatalf("the first got %s", got)
			}
			if got := c.lastReplyTo(pair[1]); strings.HasPrefix(got, "-") {
				t.Errorf("the second got %s", got)
			}
			c.converse("SET b 3", "+OK")
		})
	}
}

func TestNoCommandOfADeclaredPipelinePassesARefusalThatWasRead(t *testing.T) {
	for _, pair := range append(refusedAndNext, [2]string{"SET b 1", "PUBLISH c ready"}) {
		t.Run(pair[0]+" then "+pair[1], func(t *testing.T) {
			t.Parallel()
			f, c := startPlain(t)
			c.converse(fmt.Sprint("TALLOW PIPELINE ", 2+strings.Count(pair[0]+pair[1], ";")), "+OK")
			f.backend.refuseNext()
			for i, want := range []string{"-CLUSTERDOWN", outOfTurn} {
				if got := c.lastReplyTo(pair[i]); !strings.HasPrefix(got, want) {
					t.Fatalf("%s got %s", pair[i], got)
				}
			}
			c.converse("GET b", "_", "SET b 3", "+OK")
		})
	}
}

var refusedAndNext = [][2]string{
	{"SET b 1", "SET b 1"}, {"SET b 1", "SET b 2"}, {"GET b", "SET b 2"}, {"SET {b}data 1", "SET b 2"}, {"FLUSHALL", "SET b 2"}, {"SET b 1", "FLUSHALL"},
	{"SET b 1", "ZINCRBY b 1 x"}, {"ZINCRBY b 1 x", "SET b 2"}, {"SET b 1", "MULTI;SET b 2;EXEC"}, {"MULTI;SET b 1;EXEC", "MULTI;SET b 2;EXEC"},
}

// lastReplyTo sends commands that are separated by semicolons, and reads all their replies.
func (c *testClient) lastReplyTo(pipeline string) (reply string) {
	commands := strings.Split(pipeline, ";")
	c.send(commands...)
	for range commands {
		reply = c.read().String()
	}
	return reply
}

func TestDeclaredPipelineFollowsARefusalThatHasLeft(t *testing.T) {
	f, c := startPlain(t)
	c.converse("TALLOW PIPELINE 3", "+OK")
	f.backend.refuseNext()
	c.send("SET b 1")
	c.expect("-CLUSTERDOWN")
	c.converse("SET b 2", "-TRYAGAIN")
	c.converse("SET b 3", "-TRYAGAIN")
	f.dial().converse("GET b", "_")
	c.converse("SET b 4", "+OK")
	c.converse("TALLOW PIPELINE many", "-ERR")
}

func (c *testClient) runUnrelatedBlock() {
	c.t.Helper()
	c.send("MULTI", "SET c unrelated", "EXEC")
	c.expect("+OK", "+QUEUED", "*[+OK]")
}

// go-redis resends a refused block on the same connection, without its WATCH.
func TestResentBlockKeepsItsWatchesPastOtherBlocks(t *testing.T) {
	f, c := startPlain(t)
	block := func(value, reply string) {
		t.Helper()
		c.send("MULTI", "SET b "+value, "EXEC")
		c.expect("+OK", "+QUEUED", reply)
	}
	for _, value := range []string{"first", "second"} {
		c.converse("WATCH b", "+OK")
		f.backend.refuseNext()
		block(value, "-TRYAGAIN the partition has no")
	}
	f.dial().converse("SET b newer", "+OK")
	c.runUnrelatedBlock()
	block("second", "_")
	block("first", "_")
	block("first", "*[+OK]")
}

func TestBlockResentAfterManyOtherRefusalsDoesNotRunUnguarded(t *testing.T) {
	f, c := startPlain(t)
	block := func(number int) string {
		c.send("MULTI", fmt.Sprint("SET b ", number), "EXEC")
		c.expect("+OK", "+QUEUED")
		return c.read().String()
	}
	for number := range 17 {
		c.converse("WATCH b", "+OK")
		f.backend.refuseNext()
		if reply := block(number); !strings.HasPrefix(reply, "-TRYAGAIN the partition has no") {
			t.Fatal(reply)
		}
	}
	c.converse("WATCH b", "+OK")
	for _, step := range []struct {
		number int
		reply  string
	}{{17, "*[+OK]"}, {0, "-EXECABORT"}, {0, "-EXECABORT"}, {1, "_"}, {18, "*[+OK]"}} {
		if reply := block(step.number); !strings.HasPrefix(reply, step.reply) {
			t.Errorf("block %d got %s, want %s", step.number, reply, step.reply)
		}
	}
	c.converse("WATCH b", "+OK")
	if reply := block(0); reply != "*[+OK]" {
		t.Errorf("with a new WATCH, the first block got %s", reply)
	}
}

func TestResentBlockKeepsItsWatches(t *testing.T) {
	f, c := startPlain(t)
	block := func(value, reply string) {
		t.Helper()
		c.send("MULTI", "SET b "+value, "EXEC")
		c.expect("+OK", "+QUEUED", reply)
	}
	c.converse("WATCH b", "+OK")
	f.backend.refuseNext()
	block("stale", "-TRYAGAIN the partition has no")
	f.backend.endWith("b", call.Overloaded)
	block("stale", refusal)
	f.backend.change(func() { clear(f.backend.outcomes) })
	f.dial().converse("SET b newer", "+OK")
	block("stale", "_")

	c.converse("WATCH b", "+OK")
	f.backend.refuseNext()
	block("stale", "-TRYAGAIN the partition has no")
	f.dial().converse("SET b newest", "+OK")
	c.runUnrelatedBlock()
}
