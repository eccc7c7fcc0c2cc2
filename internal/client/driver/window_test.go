package driver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// inspect waits until a condition holds under the client's mutex.
func inspect(t *testing.T, c *Client, what string, holds func() bool) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if !holds() {
			return fmt.Errorf("not yet: %s", what)
		}
		return nil
	})
}

// quietClient has its routes, and asks nothing on its own account.
func quietClient(t *testing.T, f *fakeCluster) *Client {
	c := f.client(Options{QuietAfter: time.Hour})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

var halfWindow = strings.Repeat("x", windowBytes/2)

func TestLargeWritesTakeTurnsApartFromSmallRequests(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], quietClient(t, f)
	var writes []outcome
	for i := range 3 {
		writes = append(writes, send(t, c.Stream(), "RPUSH", "k", halfWindow, i))
	}
	for i, written := range writes {
		write := node.expect(fmt.Sprint(" ", i))
		popped := send(t, c.Stream(), "LPOP", "k")
		pop := node.expect("LPOP k")
		if pop.socket == write.socket {
			t.Fatal("the pop was sent behind the large write")
		}
		pop.reply("+job")
		popped.wantReply(t, "+job")
		write.reply(":1")
		written.wantReply(t, ":1")
	}
}

func TestWriteThatWaitsForTheWindowIsNotInDoubt(t *testing.T) {
	f := newFakeCluster(t)
	c := quietClient(t, f)
	sent, kept := send(t, c.Stream(), "SET", "k", halfWindow), send(t, c.Stream(), "SET", "k", halfWindow)
	f.nodes[0].expect("x")
	age(c, 2*patience)
	_ = sent.wantError(t, "UNKNOWN")
	_ = kept.wantError(t, "CLUSTERDOWN")
}

// Only a write that was given up holds the window, so no queue has anything in flight.
func TestWriteThatWaitsForTheWindowFollowsAFailover(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	f.setHandler(func(request call) {
		if request.node.index == 1 {
			request.reply("+OK")
		}
	})
	abandoned := send(t, c.Stream(), "SET", "k", halfWindow)
	inspect(t, c, "it is sent", func() bool { return len(c.bulkConns) == 1 })
	age(c, 2*patience)
	receive(t, abandoned)
	f.promote(1)
	send(t, c.Stream(), "SET", "k", halfWindow).wantReply(t, "+OK")
}

func TestHeldPartitionLeavesRoomInTheWindow(t *testing.T) {
	const size = 1 << 20
	w := window{byPartition: map[int]int{}}
	for partition := range 20 {
		if !w.admits(partition) {
			t.Fatalf("%d held partitions leave no room for another", partition)
		}
		for w.admits(partition) {
			w.add(partition, size)
		}
	}
	if w.bytes > windowBytes+20*size {
		t.Errorf("%d bytes are in flight", w.bytes)
	}
}

func TestDeepPipelineMovesOffTheMainConnectionInOrder(t *testing.T) {
	const depth, size = 100, 4 << 10
	f := newFakeCluster(t)
	node, c := f.nodes[0], quietClient(t, f)
	stream, value := c.Stream(), strings.Repeat("x", size)
	var writes []outcome
	for i := range depth {
		writes = append(writes, send(t, stream, "RPUSH", "k", value, i))
	}
	var calls []call
	for i, written := range writes {
		calls = append(calls, node.expect(fmt.Sprint(" ", i)))
		calls[i].reply(":1")
		written.wantReply(t, ":1")
	}
	onMain := slices.IndexFunc(calls, func(c call) bool { return c.socket != calls[0].socket })
	if onMain < 0 || onMain*size > bulkBytes {
		t.Errorf("the first write on another connection is number %d", onMain)
	}
	send(t, stream, "LPOP", "k")
	if node.expect("LPOP k").socket != calls[0].socket || len(c.unfinished) > 0 {
		t.Error("the stream still counts as bulk")
	}
}

func TestOnlyCallersThatWaitMayPassEachOther(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], quietClient(t, f)
	do := func(name string) { _, _ = c.Do(t.Context(), "RPUSH", "k", halfWindow, name) }
	go do("first")
	first := node.expect("first")
	go do("second")
	inspect(t, c, "the second waits", func() bool { return c.unfinished[noStream] > windowBytes })

	send(t, c.Caller, "INCR", "k")
	send(t, c.Caller, "RPUSH", "k", halfWindow, "third")
	send(t, c.Caller, "DECR", "k")
	node.expect("INCR k").reply(":1")
	first.reply(":1")
	var order []string
	for range 3 {
		next := receive(t, node.calls)
		next.reply(":1")
		order = append(order, next.args[len(next.args)-1])
	}
	if slices.Index(order, "k") < slices.Index(order, "third") {
		t.Errorf("the calls of Send left in the order %q", order)
	}
}

func TestBusyBulkConnectionIsNotTakenForASilentNode(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], quietClient(t, f)
	send(t, c.Stream(), "SET", "k", halfWindow)
	node.muted.Store(node.expect("x").socket, true)

	c.mu.Lock()
	main, bulk, patience := c.conns[node.address], c.bulkConns[node.address], c.options.patience()
	main.answeredAt, bulk.heard = main.answeredAt-2*patience, now()-patience-1
	if !bulk.isSilent(now()) {
		t.Error("the node was heard on neither connection, and does not count as silent")
	}
	bulk.ping()
	c.unlock()
	inspect(t, c, "the node is heard", func() bool { return !bulk.isSilent(bulk.heard + patience + 1) })
	inspect(t, c, "the connection is given up in the end", func() bool { return bulk.isSilent(now() + bulkPatience) })
}

func TestGatewaysStreamOfScriptsStartsSlowly(t *testing.T) {
	const depth = 100
	f := newFakeCluster(t)
	arrived := make(chan call, depth+1)
	f.setHandler(func(c call) { arrived <- c })
	c := quietClient(t, f)
	stream := c.Stream().InTurn(firstTurn())
	var last outcome
	for range depth {
		last = send(t, stream, "EVAL", "return 1", 1, "deep")
	}
	send(t, c.Stream(), "INCR", "light")
	var ahead []call
	for next := receive(t, arrived); !strings.HasSuffix(next.String(), "light"); next = receive(t, arrived) {
		ahead = append(ahead, next)
	}
	if len(ahead) > firstScripts {
		t.Fatalf("%d scripts stand before the light request", len(ahead))
	}
	for served := range depth {
		if served < len(ahead) {
			ahead[served].reply(":1")
		} else {
			receive(t, arrived).reply(":1")
		}
	}
	last.wantReply(t, ":1")
}

func TestWindowOfScriptsShrinksForAQueueAndNotForSlowCommits(t *testing.T) {
	var w scriptWindow
	var now instant
	serveAll := func(eachTakes time.Duration) {
		sentAt := now
		now += time.Second
		for range w.size() {
			now += eachTakes
			w.noteReply(sentAt, now)
		}
	}
	for range 3 {
		serveAll(time.Microsecond)
	}
	if w.size() != 8*firstScripts {
		t.Errorf("after three slow commits it is %d", w.size())
	}
	if serveAll(scriptBurst); w.size() != leastScripts {
		t.Errorf("behind slow scripts it is %d", w.size())
	}
}
