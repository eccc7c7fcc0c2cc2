package driver

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
)

const testBudgetBytes = 1 << 20

// A stall has a client whose budget is small, and whose node has stopped reading until resume is called.
type stall struct {
	client *Client
	budget *budget.Budget
	resume func()
}

func newStall(t *testing.T) stall {
	f := newFakeCluster(t)
	resumed := make(chan struct{})
	s := stall{f.client(Options{QuietAfter: time.Hour, Timeout: time.Hour}), budget.New(testBudgetBytes), sync.OnceFunc(func() { close(resumed) })}
	s.client.ChargeUnsentTo(&UnsentAccount{Budget: s.budget})
	t.Cleanup(s.resume)
	if err := s.client.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.setHandler(func(request call) {
		<-resumed
		request.reply("+OK")
	})
	return s
}

// moreThanSocketTakes is more than the kernel buffers for a reader that has read little.
const moreThanSocketTakes = 24 << 20

// giveUpWrites sends a write of each size on a stream of its own, and gives them all up. The node reads only the first.
func (s stall) giveUpWrites(t *testing.T, sizes ...int) {
	value := strings.Repeat("x", slices.Max(sizes))
	ctx, cancel := context.WithCancel(t.Context())
	for i, size := range sizes {
		s.client.Stream().Send(ctx, make(outcome, 1), "SET", fmt.Sprint("k", i), value[:size])
	}
	cancel()
	inspect(t, s.client, "all are given up", func() bool { return len(s.client.queues) == 0 })
}

func (s stall) conns() (all []*conn) {
	for _, bulk := range []bool{false, true} {
		for _, c := range s.client.connsOfKind(connKind{bulk: bulk}) {
			all = append(all, c)
		}
	}
	return all
}

func TestWritesGivenUpAtAStalledNodeStayWithinTheBudget(t *testing.T) {
	for _, size := range []int{bulkBytes / 2, 4 * bulkBytes} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := newStall(t)
			s.giveUpWrites(t, slices.Repeat([]int{size}, moreThanSocketTakes/size)...)
			s.client.mu.Lock()
			for _, c := range s.conns() {
				held := c.unsent.batchBytes
				if c.out != nil {
					held += len(c.out.bytes)
				}
				if held > testBudgetBytes {
					t.Errorf("a connection holds %d bytes for nobody", held)
				}
			}
			s.client.unlock()

			waiting := send(t, s.client.Stream(), "SET", "k", strings.Repeat("x", size))
			s.resume()
			waiting.wantReply(t, "+OK")
			inspect(t, s.client, "the budget has all back", func() bool { return s.budget.Used() == 0 })
		})
	}
}

func TestSilentNodeDoesNotKeepTheBudgetThoughNobodyWaitsForIt(t *testing.T) {
	s := newStall(t)
	s.giveUpWrites(t, bulkBytes, moreThanSocketTakes)
	inspect(t, s.client, "the copy is paid for, and watched", func() bool {
		for _, c := range s.client.bulkConns {
			return s.budget.Strained() && c.unsent.watched
		}
		return false
	})
	inspect(t, s.client, "the budget has all back", func() bool {
		longAgo := now() - 2*s.client.options.patience()
		s.client.starvedUntil = longAgo
		for _, c := range s.conns() {
			c.heard, c.answeredAt = longAgo, longAgo
		}
		for _, c := range s.client.bulkConns {
			c.watchUnsent()
		}
		return s.budget.Used() == 0
	})
}

func TestLargeWriteWaitsWhileOtherConnectionsHoldHalfTheBudget(t *testing.T) {
	s := newStall(t)
	s.giveUpWrites(t, bulkBytes, moreThanSocketTakes)
	f := newFakeCluster(t)
	node, other := f.nodes[0], quietClient(t, f)
	other.ChargeUnsentTo(s.client.account)

	large := send(t, other.Stream(), "SET", "large", strings.Repeat("x", bulkBytes))
	small := send(t, other.Stream(), "SET", "small", 1)
	node.expect("small 1").reply("+OK")
	small.wantReply(t, "+OK")
	inspect(t, other, "the large write waits", func() bool { return len(other.bulkConns[node.address].window.waiting) == 1 })
	s.resume()
	node.expect("x").reply("+OK")
	large.wantReply(t, "+OK")
}
