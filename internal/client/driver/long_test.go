package driver

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func bulk(text string) string { return fmt.Sprintf("$%d\r\n%s", len(text), text) }

func TestPopIsAwaitedBeyondTheTimeoutWhileItsNodeHasIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	c := f.client(Options{})
	first := send(t, c.Caller, "GET", "k")
	f.nodes[0].expect("GET k").reply("_")
	first.wantReply(t, "_")
	popped := send(t, c.Caller, "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	counted := send(t, c.Caller, "INCR", "k")
	f.nodes[0].expect("INCR k")

	c.mu.Lock()
	for _, q := range c.queues {
		q.expire(now() + c.options.Timeout + time.Second)
	}
	c.unlock()
	_ = counted.wantError(t, "UNKNOWN")
	pop.reply(bulk("job"))
	popped.wantReply(t, `"job"`)
}

func TestLongReplyOfAWriteGoesOnAtAnotherNode(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var whole strings.Builder
	for whole.Len() < 3*gatheredBytes {
		fmt.Fprint(&whole, whole.Len(), " ")
	}
	sent, ids := map[int]int{}, make(chan string, 100)
	f.setHandler(func(c call) {
		f.mu.Lock()
		defer f.mu.Unlock()
		from := sent[c.node.index]
		to := min(from+700_000+c.node.index*1000, whole.Len()) // nodes need not cut it alike
		switch {
		case c.node.index != f.primary:
			c.redirect(f.primary)
		case c.args[0] == "ONCE":
			ids <- c.args[1]
			c.reply("-LONG fetch it")
		case c.args[1] != "MORE":
			c.reply("+OK")
		case c.node.index == 0 && from > 2*gatheredBytes:
			f.version, f.primary = f.version+1, 1
			c.hangUp()
		case from == to:
			c.reply("$-1")
		default:
			sent[c.node.index] = to
			c.reply(bulk(whole.String()[from:to]))
		}
	})
	got, err := readToEnd(t, send(t, f.client(Options{}).InPieces(), "LPOP", "k", 9).wantLong(t))
	if err != nil {
		t.Error(err)
	}
	if first, second := receive(t, ids), receive(t, ids); string(got) != whole.String() || first != second {
		t.Errorf("got %d bytes of %d, under the IDs %s and %s", len(got), whole.Len(), first, second)
	}
}

func TestLongReplyOfAWriteLeavesASilentConnection(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	start := strings.Repeat("x", gatheredBytes)
	var attempts, pieces atomic.Int32
	f.setHandler(func(c call) {
		switch {
		case c.args[0] == "ONCE":
			attempts.Add(1)
			pieces.Store(0)
			c.reply("-LONG fetch it")
		case c.args[1] != "MORE":
			c.reply("+OK")
		case attempts.Load() == 1 && pieces.Load() == 1:
			c.node.muted.Store(c.socket, true)
		default:
			c.reply([]string{bulk(start), bulk("end"), "$-1"}[pieces.Add(1)-1])
		}
	})
	got, err := readToEnd(t, send(t, f.client(Options{QuietAfter: time.Hour}).InPieces(), "LPOP", "k", 9).wantLong(t))
	if err != nil || string(got) != start+"end" || attempts.Load() < 2 {
		t.Errorf("got %d bytes in %d attempts, and %v", len(got), attempts.Load(), err)
	}
}

func TestLongReplyThatWaitsForItsCallerIsKeptAlive(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	f.setHandler(func(c call) {
		if c.args[0] == "LRANGE" {
			c.reply("-LONG fetch it")
		} else {
			c.reply(bulk(strings.Repeat("x", gatheredBytes)))
		}
	})
	c := f.client(Options{})
	long := send(t, c.InPieces(), "LRANGE", "k", 0, -1).wantLong(t)
	defer long.Close()
	c.mu.Lock()
	sent := long.conn.owed.next()
	c.unlock()
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if long.conn.owed.next() > sent {
			return nil
		}
		long.conn.heard -= heartbeatInterval
		long.heartbeat.Reset(0)
		return errors.New("nothing has been sent")
	})
}
