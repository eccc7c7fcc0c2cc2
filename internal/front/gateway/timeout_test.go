package gateway

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A slowConn delays each write that holds one of some words. It is no *net.TCPConn, so no event loop writes to it.
type slowConn struct {
	net.Conn
	delay time.Duration
	words []string
}

func (c slowConn) Write(data []byte) (int, error) {
	for _, word := range c.words {
		if bytes.Contains(data, []byte(word)) {
			time.Sleep(c.delay)
			break
		}
	}
	return c.Conn.Write(data)
}

// Each of the two steps would end within the timeout, and together they can't.
func TestWriteOfTwoStepsHasOneTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConn{socket, timeout * 6 / 10, []string{"ECHO", "mset", "DBSIZE", "FLUSHALL"}}, err
	}
	for _, command := range []string{"FLUSHALL", "ONCE " + client.NewRequestID(time.Now(), "event") + " MSET a 1 b 2"} {
		u := connect(t, start(t, Config{Cluster: client.Options{Seeds: cluster.Seeds(), Timeout: timeout, QuietAfter: time.Hour, Dial: dial}}))
		u.send(command)
		if got := u.read().String(); !strings.HasPrefix(got, "-UNKNOWN") && !strings.HasPrefix(got, "-CLUSTERDOWN") {
			t.Errorf("%s outlasted the timeout, and got %s", command, got)
		}
	}
}

// A brittleConn breaks at the first TTL that any of its kind is given.
type brittleConn struct {
	net.Conn
	broken *atomic.Bool
}

func (c brittleConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("TTL")) && !c.broken.Swap(true) {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// writeInAnOutage returns a connection on which the first attempt of an INCR breaks, and it and some reads each take most of the timeout.
func writeInAnOutage(t *testing.T, cluster *testcluster.Cluster, library string) *user {
	const timeout = 3 * time.Second
	var broken atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return brittleConn{slowConn{socket, timeout * 8 / 10, []string{"INCR", "mget", "DBSIZE", "SCAN", "STRLEN"}}, &broken}, err
	}
	u := connect(t, start(t, Config{
		Cluster: client.Options{Seeds: cluster.Seeds(), Timeout: timeout, QuietAfter: time.Hour, Dial: dial},
		Clients: conn.Config{ClientMargin: testcluster.Patience},
	}))
	u.awaitValue("a", "_")
	u.script("CLIENT SETINFO LIB-NAME "+library+" => +OK", "TTL a => :-2")
	return u
}

// A node has just been lost. The write and the last command would each end within the timeout, and together they can't.
func TestCommandBehindAWriteInAnOutageSharesItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	var pipelines sync.WaitGroup
	for _, last := range [][]string{{"MGET a b"}, {"DBSIZE"}, {"KEYS *"}, {"WATCH n", "STRLEN a"}} {
		u := writeInAnOutage(t, cluster, "go-redis(,go)")
		u.send(append([]string{"INCR n"}, last...)...)
		pipelines.Go(func() {
			for range len(last) + 1 {
				if reply, err := u.replies.ReadValue(); err == nil && strings.HasPrefix(reply.String(), "-") {
					return
				}
			}
			t.Errorf("%s outlasted the timeout", last)
		})
	}
	pipelines.Wait()
}

func TestClientWithNoDeadlineForItsPipelineKeepsEachCommandsTime(t *testing.T) {
	t.Parallel()
	u := writeInAnOutage(t, testcluster.Start(t, testcluster.Options{Partitions: 1}), "redis-py")
	began := time.Now()
	u.send("INCR n", "MGET a b")
	write, read := u.read().String(), u.read().String()
	// A busy machine may use up a command's own time, but that of both is over 5 s.
	if write == ":1" && strings.HasPrefix(read, "-") && time.Since(began) < 5*time.Second {
		t.Errorf("the read got %s", read)
	}
}

func TestDelayIsNotChargedWithoutAnOutage(t *testing.T) {
	c, err := client.New(client.Options{Seeds: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if charged := (&handler{client: c}).charged(time.Second); charged > 0 {
		t.Errorf("%v was charged", charged)
	}
}
