package driver

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// patience bounds every wait. Only a hang should reach it.
const patience = 30 * time.Second

// A fakeCluster is three nodes that share one partition. They answer the handshake and
// requests for routes by themselves, and pass every other command to the test.
type fakeCluster struct {
	t      testing.TB
	nodes  [3]*fakeNode
	probes chan call
	// clockLead is how far the cluster's time is ahead of this machine's. Set it before any client connects.
	clockLead time.Duration
	// partitions all have the same replicas. Set it likewise.
	partitions int
	// cancels and watches have the TALLOW CANCELs and WATCHes that found room.
	cancels, watches chan call

	// showsPreflights passes on the reads that a gateway sends before its pops.
	showsPreflights atomic.Bool

	mu      sync.Mutex
	version clustermap.Version
	primary int
	// edges is the answer to TALLOW EDGES.
	edges string
	// handle, if set, takes the calls and probes instead of the channels.
	handle func(call)
}

type fakeNode struct {
	muted    sync.Map // has the sockets on which it has fallen silent
	cluster  *fakeCluster
	index    int
	address  string
	listener net.Listener
	calls    chan call
	// foreign makes the node claim to be of another cluster, and denies makes it refuse every password.
	foreign, denies atomic.Bool
}

// A call is one command that a fake node has yet to answer.
type call struct {
	node   *fakeNode
	socket net.Conn
	tag    string // the reply's prefix
	args   []string
	after  string // the tag in a TALLOW AFTER just before it
	again  bool   // it follows TALLOW AGAIN
}

func newFakeCluster(t testing.TB) *fakeCluster {
	t.Helper()
	f := &fakeCluster{t: t, version: 1, partitions: 1, probes: make(chan call, 1024), cancels: make(chan call, 16), watches: make(chan call, 16)}
	for i := range f.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		f.nodes[i] = &fakeNode{cluster: f, index: i, address: listener.Addr().String(), listener: listener, calls: make(chan call, 1024)}
	}
	for _, node := range f.nodes {
		go node.accept()
	}
	return f
}

func (f *fakeCluster) client(options Options) *Client {
	f.t.Helper()
	for _, node := range f.nodes {
		options.Seeds = append(options.Seeds, node.address)
	}
	if options.Timeout == 0 {
		options.Timeout = patience
	}
	c, err := New(options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

// awaitHandshakes waits until every connection of a client is open.
func awaitHandshakes(t testing.TB, c *Client) {
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		for address, conn := range c.conns {
			if conn.socket == nil {
				return fmt.Errorf("%s is still opening", address)
			}
		}
		return nil
	})
}

func (f *fakeCluster) promote(node int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.version++
	f.primary = node
}

func (f *fakeCluster) setHandler(handle func(call)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.handle = handle
}

func (f *fakeCluster) routes(cluster clustermap.ClusterID, have clustermap.Version) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	partition := clustermap.Partition{Changed: f.version}
	m := clustermap.Map{Cluster: cluster, Version: f.version}
	for i, node := range f.nodes {
		m.Nodes = append(m.Nodes, &clustermap.Node{ID: clustermap.NodeID(i + 1), Changed: 1, ClientAddr: node.address})
		partition.InSync = append(partition.InSync, clustermap.Member{Node: clustermap.NodeID((f.primary+i)%len(f.nodes) + 1)})
	}
	for id := range clustermap.PartitionID(f.partitions) {
		numbered := partition
		numbered.ID = id
		m.Partitions = append(m.Partitions, &numbered)
	}
	return string(resp.AppendArgument(nil, m.AppendRoutes(nil, have, 1)))
}

func (n *fakeNode) accept() {
	for {
		socket, err := n.listener.Accept()
		if err != nil {
			return
		}
		go n.serve(socket)
	}
}

func (n *fakeNode) serve(socket net.Conn) {
	defer socket.Close()
	requests, tagged, tag := resp.NewReader(socket), false, 0
	after, again := "", false
	for {
		request, err := requests.ReadValue()
		if err != nil {
			return
		}
		c := call{node: n, socket: socket}
		for _, arg := range request.Elements {
			c.args = append(c.args, arg.Text())
		}
		if strings.HasPrefix(c.String(), "TALLOW AFTER") {
			after = c.args[2]
			continue
		}
		c.after, c.again, after, again = after, again, "", c.String() == "TALLOW AGAIN"
		if tagged {
			c.tag = fmt.Sprintf(":%d\r\n", tag)
			tag++
		}
		tagged = tagged || c.String() == "TALLOW TAGGED"
		n.dispatch(c)
	}
}

func (n *fakeNode) dispatch(c call) {
	if _, muted := n.muted.Load(c.socket); muted {
		return
	}
	n.cluster.mu.Lock()
	handle, edges := n.cluster.handle, n.cluster.edges
	n.cluster.mu.Unlock()
	switch text := c.String(); {
	case text == "TALLOW TIME":
		c.reply(fmt.Sprintf(":%d", time.Now().Add(n.cluster.clockLead).UnixMilli()))
	case text == "TALLOW TAGGED" || text == "TALLOW PIECES" || text == "TALLOW RUNS" || text == "TALLOW AGAIN" || text == "TALLOW CONCURRENT" ||
		text == "TALLOW EDGE" || text == "AUTH right" && !n.denies.Load() || text == "PING":
		c.reply("+OK")
	case c.args[0] == "EXISTS" && !n.cluster.showsPreflights.Load():
		c.reply(":1")
	case c.args[0] == "AUTH":
		c.reply("-WRONGPASS invalid password")
	case strings.HasPrefix(text, "READ") && c.tag == "":
		c.reply("+OK")
	case text == "CLUSTER SLOTS":
		_, port, _ := net.SplitHostPort(n.cluster.nodes[0].address)
		c.reply("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$0\r\n\r\n:" + port)
	case strings.HasPrefix(text, "TALLOW ROUTES"):
		have, _ := strconv.Atoi(c.args[2])
		cluster := clustermap.ClusterID(1)
		if n.foreign.Load() {
			cluster++
		}
		c.reply(strings.TrimSuffix(n.cluster.routes(cluster, clustermap.Version(have)), "\r\n"))
	case strings.HasPrefix(text, "TALLOW EDGES"):
		c.reply(edges)
	case text == "TALLOW PROBE":
		c.reply("+OK")
	case strings.HasPrefix(text, "TALLOW WATCH"):
		select {
		case n.cluster.watches <- c:
		default:
		}
	case strings.HasPrefix(text, "TALLOW CANCEL"), strings.HasPrefix(text, "TALLOW EXPIRE"):
		c.reply("+OK")
		select {
		case n.cluster.cancels <- c:
		default:
		}
	case handle != nil:
		handle(c)
	case c.args[0] == "TALLOW":
		n.cluster.probes <- c
	default:
		n.calls <- c
	}
}

// expect returns the node's next command, which must end with the given words.
func (n *fakeNode) expect(words string) call {
	n.cluster.t.Helper()
	c := receive(n.cluster.t, n.calls)
	if !strings.HasSuffix(c.String(), words) {
		n.cluster.t.Fatalf("node %d got %q, want %q", n.index, c, words)
	}
	return c
}

// nextAtBackup returns the next command that either backup of node 0 gets.
func (f *fakeCluster) nextAtBackup() call {
	f.t.Helper()
	select {
	case c := <-f.nodes[1].calls:
		return c
	case c := <-f.nodes[2].calls:
		return c
	case <-time.After(patience):
		f.t.Fatal("no backup was asked")
		return call{}
	}
}

func (c call) String() string { return strings.Join(c.args, " ") }

func (c call) reply(wire string) { _, _ = c.socket.Write([]byte(c.tag + wire + "\r\n")) }

func (c call) redirect(to int) { c.reply("-MOVED 0 " + c.node.cluster.nodes[to].address) }

func (c call) hangUp() { _ = c.socket.Close() }

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func idNow(name string) string { return fmt.Sprintf("%d-%s", time.Now().UnixMilli(), name) }

// A Result is the outcome of a request.
type Result struct {
	Reply Reply
	Err   error
}

func (r *Result) Receive(reply Reply, err error) { *r = Result{reply.Clone(), err} }

type testBatch struct {
	commands []Command
	results  []Result
}

func (b testBatch) Len() int                     { return len(b.commands) }
func (b testBatch) At(i int) (Command, Receiver) { return b.commands[i], &b.results[i] }
func (b testBatch) Succeeded() bool              { return b.results[b.Len()-1].Err == nil }

func pipeline(t testing.TB, c *Client, commands ...Command) []Result {
	batch := testBatch{commands, make([]Result, len(commands))}
	c.Pipeline(t.Context(), batch)
	return batch.results
}

// An outcome is a Result that is still to come.
type outcome chan Result

func (o outcome) Receive(reply Reply, err error) { o <- Result{reply.Clone(), err} }

func send(t testing.TB, c Caller, args ...any) outcome {
	o := make(outcome, 1)
	c.Send(t.Context(), o, args...)
	return o
}

func (o outcome) wantReply(t testing.TB, want string) {
	t.Helper()
	if got := receive(t, o); got.Err != nil || got.Reply.String() != want {
		t.Fatalf("got %v, %v; want %s", got.Reply, got.Err, want)
	}
}

// wantError checks how the error's text starts, and returns the error.
func (o outcome) wantError(t testing.TB, want string) error {
	t.Helper()
	got := receive(t, o)
	if got.Err == nil || !strings.HasPrefix(got.Err.Error(), want) {
		t.Fatalf("got %v, %v; want the error %s", got.Reply, got.Err, want)
	}
	return got.Err
}
