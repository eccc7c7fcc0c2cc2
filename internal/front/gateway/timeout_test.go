package gateway

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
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
		return slowConn{socket, timeout * 9 / 10, []string{"ECHO", "mset", "DBSIZE", "FLUSHALL"}}, err
	}
	for _, command := range []string{"FLUSHALL", "ONCE " + client.NewRequestID(time.Now(), "event") + " MSET a 1 b 2"} {
		u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: timeout, QuietAfter: time.Hour, Dial: dial}}))
		u.send(command)
		if got := u.read().String(); !strings.HasPrefix(got, "-UNKNOWN") && !strings.HasPrefix(got, "-CLUSTERDOWN") {
			t.Errorf("%s outlasted the timeout, and got %s", command, got)
		}
	}
}

// stall is a connection to a node that loses every write which holds one of some words, and all that follows it.
type stall struct {
	net.Conn
	stuck *atomic.Bool
	words []string
}

func (c stall) Write(data []byte) (int, error) {
	if slices.ContainsFunc(c.words, func(word string) bool { return bytes.Contains(data, []byte(word)) }) {
		c.stuck.Store(true)
	}
	if c.stuck.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// The gateway's own timeout is an hour, so only the pipeline's deadline can end these.
func TestPipelineWithAPlainWriteEndsWhileItsNodeIsSilent(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return stall{socket, new(atomic.Bool), []string{"stuck"}}, err
	}
	id := client.NewRequestID(time.Now(), "event")
	var pipelines sync.WaitGroup
	for _, commands := range [][]string{
		{"INCR stuck"}, {"LPOP stuck"}, {"MSET stuck 1 b 2"}, {"MULTI", "INCR stuck", "EXEC"},
		{"INCR n", "GET stuck"}, {"INCR n", "MGET stuck b"}, {"INCR n", "WATCH stuck"}, {"INCR n", "ONCE " + id + " LPOP stuck"},
		{"INCR n", "XREADGROUP GROUP g c STREAMS stuck >"},
	} {
		u := connect(t, start(t, Config{
			Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour, QuietAfter: time.Hour, Dial: dial},
			Clients: conn.Config{PlainWriteTimeout: 200 * time.Millisecond},
		}))
		u.awaitValue("a", "_")
		u.send(commands...)
		pipelines.Go(func() {
			var last resp.Value
			var err error
			for range commands {
				last, err = u.replies.ReadValue()
			}
			if err != nil || !strings.HasPrefix(last.String(), "-") {
				t.Errorf("%s ended with %s and %v", commands, last, err)
			}
		})
	}
	pipelines.Wait()
}

func TestPlainWriteIsRefusedWhileTheGatewayHasNoRoutes(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connect(t, start(t, Config{
		Cluster: driver.Options{Seeds: []string{listener.Addr().String()}, Timeout: time.Hour},
		Clients: conn.Config{PlainWriteTimeout: 50 * time.Millisecond},
	})).script("INCR n => -CLUSTERDOWN...")
}

func TestReadOfStreamsAcrossSlotsTimesOutWithItsPipeline(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour}, Clients: conn.Config{PlainWriteTimeout: time.Second}}))
	u.script("EXISTS a => :0")
	for _, node := range cluster.Nodes {
		node.Pause()
		defer node.Resume()
	}
	u.send("XREAD STREAMS a b 0 0", "INCR n")
	if read, write := u.read().String(), u.read().String(); !strings.HasPrefix(read, "-CLUSTERDOWN") || !strings.HasPrefix(write, "-TRYAGAIN") {
		t.Errorf("got %s and %s, want two refusals", read, write)
	}
}

func TestReadOfAGroupTimesOutWithThePlainWriteBehindIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return stall{socket, new(atomic.Bool), []string{"stuck"}}, err
	}
	u := connect(t, start(t, Config{
		Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour, QuietAfter: time.Hour, Dial: dial},
		Clients: conn.Config{PlainWriteTimeout: 200 * time.Millisecond},
	}))
	u.awaitValue("a", "_")
	u.script("XREADGROUP GROUP g c STREAMS stuck > => -UNKNOWN...", "INCR n => -TRYAGAIN...")
}

func TestPartitionCountsAsDownUntilItAnswersAProbe(t *testing.T) {
	t.Parallel()
	var p probes
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	client, err := driver.New(driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Do(t.Context(), "EXISTS", "a"); err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	for began := time.Now(); time.Since(began) < probeMemory; time.Sleep(probeMemory / 10) {
		if !p.isDown(client, 0) {
			t.Fatal("a partition whose nodes are paused counts as up")
		}
	}
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	testcluster.Eventually(t, func() error {
		if p.isDown(client, 0) {
			return driver.ErrUnavailable
		}
		return nil
	})
}
