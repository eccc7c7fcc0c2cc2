package server

import (
	"bytes"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var refusal = "-" + command.ErrOverloaded.Error()

func TestRunsOfRefusalsKeepEveryReplyInPlace(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		const long = 20_000
		c := f.dial()
		f.backend.full[partitionOf("b")].Store(true)
		for range 3 { // it rests from the second round on
			c.send(once("SET b 1"), once("SET b 2"), once("SET c 1"), "GET b", "PING", "GET b", "GET b", "MULTI", once("SET b 3"), "EXEC", "GET c")
			c.expect(refusal, refusal, "+OK", refusal, "+PONG", refusal, refusal, "+OK", "+QUEUED", refusal, `"1"`)
		}
		release, sent := f.backend.hold("c"), f.Stats().Commands // so that they are one run
		c.send(append([]string{"GET c"}, slices.Repeat([]string{"GET b"}, long)...)...)
		f.eventually("all are refused", func() bool { return f.Stats().Commands > sent+long })
		release()
		c.expect(`"1"`)
		for range long {
			c.expect("-TRYAGAIN")
		}
		f.backend.full[partitionOf("b")].Store(false)
		c.converse("GET b", "_")
	})
}

func TestCommandsThatJoinARunOfRefusalsAreCountedAndHoldBackAPush(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		f.backend.full[partitionOf("b")].Store(true)
		c.converse(once("SET c 0"), "+OK")
		release := f.backend.hold("c") // so that no reply leaves before all have arrived
		c.send("GET c", "GET b", "GET b", once("SET b 1"), "GET b", "GET c", "RPUSH c job")
		f.eventually("they are refused", func() bool { return f.Stats().Commands == 8 })
		release()
		c.expect(`"0"`, refusal, refusal, refusal, refusal, `"0"`, "-"+command.ErrOutOfTurn.Error())
		if stats := f.Stats(); stats.Joined != 3 || stats.Overloaded != 4 {
			t.Errorf("%d of %d refusals have joined the first", stats.Joined, stats.Overloaded)
		}
	})
}

// At a gateway or edge, its refusal must hold back the commands to all its partitions, and the run's is for one.
func TestACommandOfSeveralKeysJoinsNoRunOfRefusals(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		f.backend.full[partitionOf("b")].Store(true)
		for _, several := range []string{"MGET b c", once("RENAME b c"), once("ZUNIONSTORE b 1 c")} {
			c := f.dial()
			c.send(once("SET b 1"), several)
			c.expect(refusal, "-CROSSSLOT")
		}
	})
}

// The client reads slowly, so refusals are always on their way to it, and its resends always follow one.
func TestABacklogThatIsResentOverAFullNetworkIsServed(t *testing.T) {
	t.Parallel()
	const backlog, mostResends = 7000, 40 * 7000
	f := start(t, variants[0], conn.Config{}, newFakeBackend())
	c, command := f.dial(), resp.AppendCommand(nil, strings.Fields(once("SET b 1"))...)
	must(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	must(t, c.SetDeadline(time.Time{}))
	f.backend.OnCore(func() { f.backend.refusesNext = true })
	unsent := make(chan struct{}, backlog)
	defer close(unsent)
	go func() {
		_, _ = c.Write(bytes.Repeat(command, backlog)) // the reader notices a failure
		for range unsent {
			count := 1 + len(unsent)
			for range count - 1 {
				<-unsent
			}
			_, _ = c.Write(bytes.Repeat(command, count))
		}
	}()
	for served, resends := 0, 0; served < backlog; {
		if c.read().String() == "+OK" {
			served++
			continue
		}
		if resends++; resends == mostResends {
			t.Fatalf("%d commands are served after %d resends", served, resends)
		}
		if unsent <- struct{}{}; resends%50 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// A resting connection is not read between visits, so a refusal could otherwise leave while the next write lies unread.
func TestAWriteThatLayUnreadDoesNotPassARefusal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop has connections rest")
	}
	var c *testClient
	for rested := false; !rested; { // a busy machine may delay the client until the rest is over
		f := start(t, variants[0], conn.Config{}, newFakeBackend())
		c = f.dial()
		full, began := &f.backend.full[partitionOf("b")], time.Now()
		full.Store(true)
		c.converse(once("SET b 1"), refusal, once("SET b 1"), refusal)
		release := f.backend.hold("c")
		c.send(once("SET c 1"), once("SET b 1"))
		f.eventually("the write is refused", func() bool { return f.Stats().Overloaded == 3 })
		full.Store(false)
		c.send(once("SET b 2"))
		release()
		rested = time.Since(began) <= 250*time.Millisecond
	}
	c.expect("+OK", refusal, refusal)
	c.converse("GET b", "_")
}

func TestARestingClientThatHangsUpIsClosed(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		f.backend.full[partitionOf("b")].Store(true)
		c.converse(once("SET b 0"), refusal, once("SET b 0"), refusal)
		c.send(once("SET b 1"))
		must(t, c.Close())
		f.eventually("nothing is left of it", func() bool { return f.Stats().Connections == 0 && f.Stats().BufferedBytes == 0 })
	})
}

func TestOverloadDelaysAClientWithoutIDsAndRefusesItNothing(t *testing.T) {
	inEveryVariant(t, conn.Config{PlainWriteTimeout: time.Hour}, func(t *testing.T, f *fixture) {
		full := &f.backend.full[partitionOf("b")]
		full.Store(true)
		clients := map[string]*testClient{}
		for _, first := range []string{"SET b 1", "GET b", "MULTI;SET b 1;EXEC"} {
			clients[first] = f.dial()
			clients[first].send(strings.Split(first+";SET c 1", ";")...)
		}
		f.eventually("the block is queued", func() bool { return f.Stats().Commands == 2 })
		f.dial().converse(once("SET b 2"), refusal, "GET c", "_")
		full.Store(false)
		clients["SET b 1"].expect("+OK", "+OK")
		clients["GET b"].expect("", "+OK")
		clients["MULTI;SET b 1;EXEC"].expect("+OK", "+QUEUED", "*[+OK]", "+OK")
		if refused := f.Stats().Overloaded; refused != 1 {
			t.Errorf("%d commands were refused", refused)
		}
	})
}

func TestCommandThatIsPushedBackJoinsItsQueueInTime(t *testing.T) {
	f := start(t, variants[0], conn.Config{PlainWriteTimeout: shortTimeout}, newFakeBackend())
	f.backend.full[partitionOf("b")].Store(true)
	f.dial().converse("SET b 1", "+OK")
}

func TestAHotReadWaitsForItsWriteOnlyWhileTheCoreIsBehind(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop runs reads speculatively")
	}
	t.Parallel()
	for isBehind, want := range map[bool]int{false: 4, true: 2} {
		f := start(t, variants[0], conn.Config{}, newFakeBackend())
		f.backend.behind.Store(isBehind)
		c, releaseB, releaseC := f.dial(), f.backend.hold("b"), f.backend.hold("c")
		c.send(once("SET b 1"), "GET b", "GET b", "GET c")
		submitted := 0
		f.eventually("the last is submitted", func() (isLast bool) {
			f.backend.OnCore(func() {
				submitted = len(f.backend.queue)
				isLast = submitted > 0 && f.backend.queue[submitted-1].Partition == partitionOf("c")
			})
			return isLast
		})
		if submitted != want {
			t.Errorf("the core has %d requests, not %d", submitted, want)
		}
		releaseB()
		releaseC()
		c.expect("+OK", `"1"`, `"1"`, "_")
	}
}
