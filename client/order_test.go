package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A lossyConn drops what a node sends while losing is set, and reports each loss. It spares
// a connection that has carried no RPUSH, such as the one that a client opens for news.
type lossyConn struct {
	net.Conn
	losing *atomic.Bool
	lost   chan<- net.Conn
	pushes atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("RPUSH")) {
		c.pushes.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *lossyConn) Read(buffer []byte) (int, error) {
	for {
		size, err := c.Conn.Read(buffer)
		if err != nil || !c.pushes.Load() || !c.losing.Load() {
			return size, err
		}
		c.lost <- c.Conn
	}
}

// lead makes a node the key's primary, and waits until every node knows.
func lead(t *testing.T, cluster *testcluster.Cluster, key string, node *testcluster.Process) {
	testcluster.Eventually(t, func() error {
		if _, err := cluster.Run("move", "--key", key, "--to", node.Name); err != nil {
			return err
		}
		return checkLeader(t, cluster, key, node)
	})
}

// leadFirmly is lead that leaves the controllers paused, so that a busy machine causes no failover.
func leadFirmly(t *testing.T, cluster *testcluster.Cluster, key string, node *testcluster.Process) {
	testcluster.Eventually(t, func() error {
		for _, controller := range cluster.Controllers {
			controller.Resume()
		}
		lead(t, cluster, key, node)
		for _, controller := range cluster.Controllers {
			controller.Pause()
		}
		return checkLeader(t, cluster, key, node)
	})
}

// checkLeader asks every node who the key's primary is.
func checkLeader(t *testing.T, cluster *testcluster.Cluster, key string, node *testcluster.Process) error {
	for _, other := range cluster.Nodes {
		socket, replies := dialPlain(t, other.Addr)
		write(t, socket, "LLEN "+key+"\r\n")
		reply := read(t, replies)
		_ = socket.Close()
		if (other != node || reply[0] != ':') && !strings.HasSuffix(reply, " "+node.Addr) {
			return errors.New(reply)
		}
	}
	return nil
}

func dialPlain(t *testing.T, address string) (net.Conn, *resp.Reader) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testcluster.Patience))
	return socket, resp.NewReader(socket)
}

func write(t *testing.T, socket net.Conn, text string) {
	if _, err := socket.Write([]byte(text)); err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, replies *resp.Reader) string {
	reply, err := replies.ReadValue()
	if err != nil {
		t.Fatal(err)
	}
	return reply.String()
}

// A node redirects the first write, is the primary again for the second, and both its replies are lost.
func TestStreamKeepsItsOrderWhenARefusalIsLost(t *testing.T) {
	const key = "list"
	cluster := testcluster.Start(t, testcluster.Options{})
	home, away := cluster.Primary(key), cluster.Node(cluster.Locate(key).Backups[0])
	var losing atomic.Bool
	lost := make(chan net.Conn, 16)
	c := dial(t, cluster, client.Options{
		QuietAfter: time.Hour,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return &lossyConn{Conn: socket, losing: &losing, lost: lost}, err
		},
	})
	check, stream, outcomes := checker(t), c.Stream(), make(chan error, 2)
	push := func(element string) {
		stream.Send(t.Context(), func(_ client.Reply, err error) { outcomes <- err }, "RPUSH", key, element)
	}
	check(c.Connect(t.Context()))("<nil>")

	losing.Store(true)
	lead(t, cluster, key, away)
	push("first")
	<-lost
	lead(t, cluster, key, home)
	push("second")
	socket := <-lost
	losing.Store(false)
	_ = socket.Close()

	check(<-outcomes, <-outcomes)("<nil> <nil>")
	check(c.LRange(t.Context(), key, 0, -1))("[first second] <nil>")
}

// The second write had begun to arrive before the first was refused, so its sender can't have known.
func TestPlainPipelineIsRefusedBehindARefusal(t *testing.T) {
	const key = "list"
	cluster := testcluster.Start(t, testcluster.Options{})
	primary, backup := cluster.Primary(key), cluster.Node(cluster.Locate(key).Backups[0])
	leadFirmly(t, cluster, key, primary)
	socket, replies := dialPlain(t, backup.Addr)
	write(t, socket, "RPUSH list first\r\nRPUSH list sec")
	refusal := read(t, replies)
	leadFirmly(t, cluster, key, backup)
	write(t, socket, "ond\r\n")
	if second := read(t, replies); !strings.HasPrefix(refusal, "-MOVED") || second != refusal {
		t.Fatalf("got %s and %s, want MOVED twice", refusal, second)
	}
	write(t, socket, "RPUSH list first\r\nRPUSH list second\r\n")
	checker(t)(read(t, replies), read(t, replies))(":1 :2")
}

// Each limit is met only as an entry is applied, when the write behind it could be in the log too.
func TestDeclaredWriteDoesNotRunBehindALimitThatIsMetInTheLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=160MiB"}})
	primary := cluster.Primary("{k}")
	leadFirmly(t, cluster, "{k}", primary)
	// chain returns the reply to each command, and declares that each but the first follows the one before.
	chain := func(commands ...[]string) []string {
		socket, reader := dialPlain(t, primary.Addr)
		wire := []byte("TALLOW TAGGED\r\n")
		for i, words := range commands {
			if i > 0 {
				wire = fmt.Appendf(wire, "TALLOW AFTER %d\r\n", i-1)
			}
			wire = resp.AppendCommand(wire, words...)
		}
		write(t, socket, string(wire))
		read(t, reader)
		replies := make([]string, len(commands))
		for range commands {
			tag, _ := strconv.Atoi(read(t, reader)[1:])
			replies[tag] = read(t, reader)
		}
		return replies
	}
	requireHeld := func(replies []string) {
		t.Helper()
		refused := slices.IndexFunc(replies, func(reply string) bool { return reply[0] == '-' })
		if refused < 0 || slices.ContainsFunc(replies[refused+1:], func(reply string) bool { return !strings.HasPrefix(reply, "-TRYAGAIN") }) {
			t.Errorf("the first refusal is at %d of %.30q", refused, replies)
		}
	}
	incr := []string{"INCR", "{k}n"}
	chain([]string{"RPUSH", "{k}list", strings.Repeat("x", 8<<20)})
	requireHeld(chain([]string{"SORT", "{k}list", "BY", "none", "GET", "#", "GET", "#", "GET", "#", "GET", "#", "STORE", "{k}copy"}, incr))

	// The board fills in the middle of a chain, by entries that have yet to be applied.
	for added := 0; ; {
		var commands [][]string
		for len(commands) < 100 {
			add := []string{"ZADD", "{k}board"}
			for ; len(add) < 500; added++ {
				add = append(add, "1", fmt.Sprintf("%0400d", added))
			}
			commands = append(commands, add, incr)
		}
		if replies := chain(commands...); slices.ContainsFunc(replies, func(reply string) bool { return strings.HasPrefix(reply, "-OOM") }) {
			requireHeld(replies)
			return
		}
	}
}
