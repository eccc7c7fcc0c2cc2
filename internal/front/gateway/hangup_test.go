package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// clientTimeout is how long the tests' clients wait before they hang up.
const clientTimeout = 300 * time.Millisecond

func (u *user) awaitValue(key, want string) {
	testcluster.Eventually(u.t, func() error {
		u.send("GET " + key)
		if got := u.read().String(); got != want {
			return fmt.Errorf("%s is %s, want %s", key, got, want)
		}
		return nil
	})
}

// pauseControllers keeps a key's primary from changing, and returns it with the other nodes.
func pauseControllers(t *testing.T, cluster *testcluster.Cluster, key string) (primary *testcluster.Process, backups []*testcluster.Process) {
	testcluster.Eventually(t, func() error {
		primary = cluster.Primary(key)
		for _, controller := range cluster.Controllers {
			controller.Pause()
		}
		u := connect(t, primary.Addr)
		u.send("SET " + key + " 0")
		if reply := u.read().String(); reply != "+OK" {
			resumeControllers(cluster)
			return errors.New(reply)
		}
		return nil
	})
	return primary, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *testcluster.Process) bool { return node == primary })
}

func resumeControllers(cluster *testcluster.Cluster) {
	for _, controller := range cluster.Controllers {
		controller.Resume()
	}
}

// giveUpOnWrites sends one through the gateway and one to a node, and hangs up on both. It returns once the gateway has noticed.
func giveUpOnWrites(viaGateway, direct, observer *user) {
	viaGateway.send("PING", "INCR n")
	viaGateway.read()
	direct.send("INCRBY n 10")
	time.Sleep(clientTimeout)
	_, _ = viaGateway.socket.Close(), direct.socket.Close()
	testcluster.Eventually(observer.t, func() error {
		observer.send("INFO clients")
		if info := observer.read().Text(); !strings.Contains(info, "connected_clients:1\r") {
			return errors.New(info)
		}
		return nil
	})
	time.Sleep(clientTimeout)
}

// Without controllers there is no failover, so a backup holds the writes of a dead primary's partition.
func TestWriteIsDroppedWhenItsClientGivesUp(t *testing.T) {
	for name, outage := range map[string]struct{ begin, end func(*testcluster.Process) }{
		"killed": {(*testcluster.Process).Kill, (*testcluster.Process).Start},
		"paused": {(*testcluster.Process).Pause, (*testcluster.Process).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{})
			// No write times out at this gateway, however long the outage takes. Only a hang-up can drop one.
			address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}})
			viaGateway, retry := connect(t, address), connect(t, address)
			viaGateway.script("SET n 0 => +OK")
			primary, backups := pauseControllers(t, cluster, "n")
			node := primary
			if name == "killed" {
				node = backups[0]
			}
			direct := connect(t, node.Addr)
			direct.script("PING => +PONG")
			outage.begin(primary)

			time.Sleep(clientTimeout) // the backups notice
			giveUpOnWrites(viaGateway, direct, retry)
			retry.send("INCRBY n 100")

			resumeControllers(cluster)
			outage.end(primary)
			if reply := retry.read().String(); reply != ":100" {
				t.Errorf("the write whose client has stayed got %s", reply)
			}
			cluster.WaitHealthy()
			retry.script(`GET n => "100"`)
		})
	}
}

// A write that is in the log can't be dropped, so a primary must not log one that it knows can't commit.
func TestWriteIsDroppedWhileNoBackupWorks(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	viaGateway, retry := connect(t, address), connect(t, address)
	viaGateway.script("SET n 0 => +OK")
	primary, backups := pauseControllers(t, cluster, "n")
	for _, node := range backups {
		node.Kill()
	}
	direct := connect(t, primary.Addr)
	direct.script("GET n => -CLUSTERDOWN...") // by now the primary has noticed

	giveUpOnWrites(viaGateway, direct, retry)

	resumeControllers(cluster)
	for _, node := range backups {
		node.Start()
	}
	cluster.WaitHealthy()
	retry.script("INCRBY n 100 => :100")
}

func TestWriteSentJustBeforeACloseRuns(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for attempt := 0; ; attempt++ { // a client that a busy machine has delayed is not the one to test
		address, n := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}), fmt.Sprint("n", attempt)
		hasty, began := connect(t, address), time.Now() // the gateway has yet to find the nodes
		hasty.send("INCR "+n, "GET "+n, "WATCH "+n, "MULTI", "INCR "+n, "EXEC", "DBSIZE", "INCR "+n)
		_ = hasty.socket.Close()
		if time.Since(began) <= 50*time.Millisecond {
			connect(t, address).awaitValue(n, `"3"`)
			return
		}
	}
}

// sendAndLeave ends its sending at once, and returns all replies. It reports whether a busy machine has delayed it.
func sendAndLeave(t *testing.T, address string, commands ...string) (replies string, wasDelayed bool) {
	u, began := connect(t, address), time.Now()
	u.send(commands...)
	_ = u.socket.(*net.TCPConn).CloseWrite()
	wasDelayed = time.Since(began) > 50*time.Millisecond
	all, _ := io.ReadAll(u.socket)
	return string(all), wasDelayed
}

func TestHangUpBehindACommandThatNeedNotWait(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	u := connect(t, address)
	u.script("XGROUP CREATE s g 0 MKSTREAM => +OK")
	for _, read := range []string{"XREADGROUP GROUP g c STREAMS s >", "XREAD STREAMS s other 0 0"} {
		if replies, wasDelayed := sendAndLeave(t, address, read, "SET end 1"); !wasDelayed && !strings.HasSuffix(replies, "+OK\r\n") {
			t.Errorf("the write behind %s was dropped: %q", read, replies)
		}
	}
	for range 20 {
		u.script("RPUSH q job => :...")
		replies, _ := sendAndLeave(t, cluster.Primary("q").Addr, "INCR {q}n", "BLPOP q 1", "SET {q}end 1")
		if strings.HasSuffix(replies, "+OK\r\n") && !strings.Contains(replies, "job") {
			t.Fatalf("a write ran behind a pop that did not: %q", replies)
		}
	}
}

func TestLargePopReachesItsClientAtSmallBudgets(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries, "TALLOW_MEMORY=192MiB"}})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{BufferBytes: 2 << 20}})
	const elements = 100 // 25 MiB, which is more than a node's buffers too
	gateway, push := connect(t, address), "RPUSH q "+strings.Repeat("x", 256<<10)+" => :..."
	for name, dial := range map[string]func() *user{
		"the gateway": func() *user { return gateway },
		"the primary": func() *user { return connect(t, cluster.Primary("q").Addr) },
	} {
		for range elements {
			gateway.script(push)
		}
		var got resp.Value
		for got.Kind == 0 || strings.HasPrefix(got.Text(), "MOVED") { // so long a command can set off a failover
			u := dial()
			u.send(fmt.Sprint("LPOP q ", elements))
			got = u.read()
		}
		if len(got.Elements) != elements {
			t.Errorf("%s returned %.100s", name, got)
		}
	}
}
