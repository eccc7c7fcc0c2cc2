package server

import (
	"bufio"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
)

// refusers have one request to b refused, by the core or before it.
var refusers = map[string]func(*fixture, *testClient){
	"by the core": func(f *fixture, c *testClient) {
		f.backend.refuseNext()
		c.send("SET b 1")
	},
	"for overload": func(f *fixture, c *testClient) {
		full := &f.backend.full[partitionOf("b")]
		full.Store(true)
		c.send(once("SET b 1"))
		f.eventually("the write is refused", func() bool { return f.Stats().Overloaded > 0 })
		full.Store(false)
	},
}

// keepSending writes batch whenever its turn comes, until stop is called.
func keepSending[T any](c *testClient, batch string, turns <-chan T) (stop func()) {
	var sender sync.WaitGroup
	stopped := make(chan struct{})
	sender.Go(func() {
		for err := error(nil); err == nil; {
			select {
			case <-turns:
				_, err = io.WriteString(c, batch)
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		_ = c.Close()
		sender.Wait()
	}
}

// awaitService reads replies until a write has run.
func awaitService(t *testing.T, c *testClient, each func()) {
	for replies := bufio.NewReader(c); ; each() {
		reply, err := replies.ReadString('\n')
		if err != nil {
			t.Fatal("the connection was never served again: ", err)
		}
		if reply == "+OK\r\n" {
			return
		}
	}
}

func TestConnectionThatNeverPausesIsServedAgain(t *testing.T) {
	for name, refuse := range refusers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, variants[0], conn.Config{MaxPipeline: 16}, newFakeBackend())
			c, ticker := f.dial(), time.NewTicker(2*time.Millisecond)
			defer ticker.Stop()
			refuse(f, c)
			defer keepSending(c, strings.Repeat("SET b 1\r\nGET c\r\n", 10), ticker.C)()
			awaitService(t, c, func() {})
		})
	}
}

// They are many more than a pipeline holds, and the server is slower than they, so it never catches up.
func TestCallersThatShareAConnectionAreServedAgain(t *testing.T) {
	const callers = 500
	for name, refuse := range refusers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := newFakeBackend()
			backend.beforeBatch = func() { time.Sleep(time.Millisecond) }
			f := start(t, variants[0], conn.Config{MaxPipeline: 16}, backend)
			c, idle, replies := f.dial(), make(chan bool, 2*callers), 0
			for range callers {
				idle <- true
			}
			refuse(f, c)
			defer keepSending(c, "SET b 1\r\nGET c\r\n", idle)()
			awaitService(t, c, func() {
				if replies++; replies%2 == 0 {
					idle <- true
				}
			})
		})
	}
}

// awaitLargeCallers reads until a write to b has run, or for most replies. Each caller sends another command
// before that write, which runs, and whose reply is withheld with the refusals.
func awaitLargeCallers(t *testing.T, bufferBytes int64, other string, callers, most int) (served bool) {
	backend := newFakeBackend()
	backend.beforeBatch = func() { time.Sleep(5 * time.Millisecond) }
	f := start(t, variants[0], conn.Config{MaxPipelineBytes: 8 << 10, BufferBytes: bufferBytes}, backend)
	c, idle := f.dial(), make(chan bool, 2*callers)
	for range callers {
		idle <- true
	}
	refusers["by the core"](f, c)
	defer keepSending(c, other+"\r\nSET b 1\r\n", idle)()
	replies := resp.NewReader(c)
	for count := range most {
		reply, err := replies.ReadValue()
		switch toB := count%2 == 0; {
		case err != nil:
			t.Fatal("the connection was never served again: ", err)
		case toB && reply.String() == "+OK":
			return true
		case toB && count > 0:
			idle <- true
		}
	}
	return false
}

var largeValue = strings.Repeat("x", 2000)

// Their requests are few, but together larger than a pipeline may be, even while its replies are withheld.
func TestCallersWithLargeRequestsAreServedAgain(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{40, 200} {
		if !awaitLargeCallers(t, 0, "SET c "+largeValue, callers, 1<<20) {
			t.Errorf("%d callers were never served again", callers)
		}
	}
}

func TestCallersWithLargeRepliesAreServedAgain(t *testing.T) {
	t.Parallel()
	if !awaitLargeCallers(t, 0, "ECHO "+largeValue, 200, 6000) {
		t.Error("200 callers were refused 15 times each after one refusal")
	}
}

// Their requests take more than the connection may read ahead.
func TestCallersWithVeryMuchOutstandingAreServedAgain(t *testing.T) {
	t.Parallel()
	if !awaitLargeCallers(t, 256<<10, "ECHO "+largeValue[:400], 2000, 60_000) {
		t.Error("2,000 callers were refused 15 times each after one refusal")
	}
}

func TestPipelineBeyondTheBuffersDoesNotPassARefusal(t *testing.T) {
	t.Parallel()
	const pairs = 4000
	f := start(t, variants[0], conn.Config{MaxPipelineBytes: 8 << 10, BufferBytes: 256 << 10}, newFakeBackend())
	c := f.dial()
	var pipeline strings.Builder
	for i := range pairs {
		fmt.Fprintf(&pipeline, "SET c %0400d\r\nSET b 1\r\n", i)
	}
	f.backend.refuseNext()
	c.sendRaw(fmt.Sprintf("TALLOW PIPELINE %d\r\nSET b 0\r\n%s", 2*pairs+1, &pipeline))
	c.expect("+OK", "-")
	ran := 0
	for i := range pairs {
		if c.read().String() == "+OK" {
			if ran++; ran != i+1 {
				t.Fatalf("write %d to c passed a refused one", i)
			}
		}
		c.expect(outOfTurn)
	}
	c.converse("GET b", "_")
	c.converse("GET c", fmt.Sprintf(`"%0400d`, ran-1))
}

// The server keeps up with this client, but never finds it between two commands.
func TestPipelineThatIsStillBeingWrittenDoesNotPassARefusal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop can ask a socket for unsent output")
	}
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 16}, newFakeBackend())
	c, sent := f.dial(), 0
	f.backend.refuseNext()
	c.sendRaw("SET b 0\r\nSET")
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(2 * time.Millisecond) {
		c.sendRaw(strings.Repeat(" b 1\r\nSET", 20))
		sent += 20
	}
	c.sendRaw(" b 1\r\n")
	c.expect("-CLUSTERDOWN")
	for range sent + 1 {
		c.expect(outOfTurn)
	}
	c.converse("GET b", "_")
}

// The refusal has left the server's own buffers, but the kernel can't send it while the reply before it is unread.
func TestPauseDoesNotLetAWritePassARefusalThatIsUndelivered(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only an event loop can ask a socket for unsent output")
	}
	f, c := startPlain(t)
	long := strings.Repeat("x", 1<<20)
	f.backend.OnCore(func() { f.backend.values["c"] = long })
	c.send("GET c")
	f.eventually("the reply has begun", func() bool { return f.Stats().BytesOut > 0 })
	f.backend.refuseNext()
	c.send("SET b 1")
	time.Sleep(longWait)
	c.send("SET b 2")
	f.awaitCommands(3, 0)
	c.expect(`"`+long, "-CLUSTERDOWN", outOfTurn)
	c.converse("SET b 1", "+OK")
}

// The client stops while its replies flow, so nothing but the last of them can show it that its retry will be taken for one.
func TestRetryRightAfterALongPipelineIsServed(t *testing.T) {
	for name, refuse := range refusers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, variants[0], conn.Config{MaxPipeline: 16}, newFakeBackend())
			c, sent := f.dial(), 1
			refuse(f, c)
			for began := time.Now(); time.Since(began) < 1500*time.Millisecond; time.Sleep(2 * time.Millisecond) {
				c.send("SET b 1")
				sent++
			}
			for range sent {
				c.read()
			}
			c.converse("SET b 1", "+OK")
		})
	}
}
