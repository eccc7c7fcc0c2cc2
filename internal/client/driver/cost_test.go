package driver

import (
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

func TestIdleConnectionHoldsNothing(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	large := strings.Repeat("x", 1<<20)
	result := send(t, c.Caller, "GETSET", "k", large)
	f.nodes[0].expect(large).reply("$" + strconv.Itoa(len(large)) + "\r\n" + large)
	result.wantReply(t, strconv.Quote(large))
	drop := receive(t, f.nodes[0].calls)
	if !strings.HasPrefix(drop.String(), "DROPREPLY k ") {
		t.Fatalf("after a long reply to a write the client sent %.80q", drop)
	}
	drop.reply("+OK")
	busy := func() bool {
		c.mu.Lock()
		defer c.unlock()
		conn := c.conns[f.nodes[0].address]
		return conn.reading || conn.writing || conn.out != nil || len(c.queues) > 0 || c.reviewer.Stop()
	}
	for deadline := time.Now().Add(patience); busy(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the connection still has a goroutine or a buffer, or the client a queue or a timer")
		}
	}
}

// answerEverything takes over a connection from its first call on, and answers without allocating.
func answerEverything(first call) {
	tag, _ := strconv.ParseInt(strings.Trim(first.tag, ":\r\n"), 10, 64)
	first.reply(":1")
	var out []byte
	for requests := resp.NewReader(first.socket); ; {
		if _, err := requests.ReadRaw(); err != nil {
			return
		}
		tag++
		if out = append(resp.AppendWireInt(out, tag), ":1\r\n"...); requests.Buffered() == 0 {
			_, _ = first.socket.Write(out)
			out = out[:0]
		}
	}
}

func newBenchmarkClient(b *testing.B) *Client {
	f := newFakeCluster(b)
	f.setHandler(answerEverything)
	c := f.client(Options{QuietAfter: patience})
	if _, err := c.Do(b.Context(), "GET", "k"); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	return c
}

func BenchmarkSend(b *testing.B) {
	c, ctx, key := newBenchmarkClient(b), b.Context(), strconv.Itoa(b.N)
	var pending sync.WaitGroup
	done := Callback(func(Reply, error) { pending.Done() })
	for i := 0; b.Loop(); i++ {
		pending.Add(1)
		if c.Send(ctx, done, "ZINCRBY", key, i, "alice"); i%256 == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}

func BenchmarkDo(b *testing.B) {
	c, ctx := newBenchmarkClient(b), b.Context()
	for b.Loop() {
		if _, err := c.Do(ctx, "ZINCRBY", "season:7", 25, "alice"); err != nil {
			b.Fatal(err)
		}
	}
}
