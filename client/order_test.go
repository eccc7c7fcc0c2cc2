package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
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

// The block passes the limit on one call only as it is applied, when the write behind it is in the log too.
func TestOpenBugDeclaredWriteRunsBehindALimitThatIsMetInTheLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=192MiB"}})
	var replies map[string]string
	testcluster.Eventually(t, func() error {
		socket, reader := dialPlain(t, cluster.Primary("{k}").Addr)
		write(t, socket, "TALLOW TAGGED\r\nMULTI\r\nSETRANGE {k}a 20000000 x\r\nSETRANGE {k}b 20000000 x\r\nEXEC\r\nTALLOW AFTER 0\r\nINCR {k}n\r\n")
		read(t, reader)
		for replies = map[string]string{}; len(replies) < 5; {
			tag := read(t, reader)
			replies[tag] = read(t, reader)
		}
		if !strings.HasPrefix(replies[":3"], "-OOM") {
			return errors.New(replies[":3"])
		}
		return nil
	})
	var symptom error
	if strings.HasPrefix(replies[":4"], ":") {
		symptom = errors.New("a write under TALLOW AFTER ran behind a block that got OOM")
	}
	knownbug.ExpectSometimes(t, "B26", symptom)
}
