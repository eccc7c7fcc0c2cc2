package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// noCluster returns options whose only seed accepts connections and never answers.
func noCluster(t *testing.T) driver.Options {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return driver.Options{Seeds: []string{listener.Addr().String()}, Timeout: 100 * time.Millisecond}
}

func TestPassword(t *testing.T) {
	connect(t, start(t, Config{Cluster: noCluster(t), Clients: conn.Config{Password: "right"}})).script(
		"GET k => -NOAUTH...", "MULTI => -NOAUTH...", "FLUSHALL => -NOAUTH...", "MGET a b => -NOAUTH...", "AUTH wrong => -WRONGPASS...",
		"AUTH right => +OK", "PING => +PONG", "MULTI => +OK", "RESET => +RESET", "EXEC => -NOAUTH...")
}

func TestTLS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	defer lender.Close()
	roots := x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	address := start(t, Config{Cluster: noCluster(t), Clients: conn.Config{TLS: &tls.Config{Certificates: lender.TLS.Certificates}}})
	socket, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
	if err != nil {
		t.Fatal(err)
	}
	newUser(t, socket).script("PING => +PONG")
	plain := connect(t, address)
	if plain.send("PING"); plain.drain() != 0 {
		t.Error("a client without TLS got a reply")
	}
}

func TestWithoutAClusterNothingIsInDoubt(t *testing.T) {
	address := start(t, Config{Cluster: noCluster(t)})
	connect(t, address).script("INCR k => -CLUSTERDOWN...", "INCR k => -TRYAGAIN...")
	connect(t, address).script("MSET a 1 b 2 => -CLUSTERDOWN...", "PING => +PONG")
	connect(t, address).script("FLUSHALL => -CLUSTERDOWN...", "SET k 1 => -TRYAGAIN...")
	connect(t, address).script("WATCH k => -CLUSTERDOWN...", "MULTI => +OK", "INCR k => +QUEUED", "EXEC => -EXECABORT...")
}

func TestBadInputGetsAnErrorAndIsClosed(t *testing.T) {
	address := start(t, Config{Cluster: noCluster(t), Clients: conn.Config{BufferBytes: 128 << 10}})
	for input, want := range map[string]string{
		"*1\r\n$x\r\n":          "ERR Protocol error",
		"*1\r\n$9999999999\r\n": "ERR Protocol error",
		"POST / HTTP/1.1\r\n":   "ERR this port",
	} {
		u := connect(t, address)
		if _, err := u.socket.Write([]byte(input)); err != nil {
			t.Fatal(err)
		}
		if got := u.read().Text(); !strings.HasPrefix(got, want) || u.drain() != 0 {
			t.Errorf("%.30q: got %q, want %s and nothing more", input, got, want)
		}
	}
}

func TestStalledClientsAreClosed(t *testing.T) {
	config := Config{Cluster: noCluster(t), Clients: conn.Config{StallTimeout: 20 * time.Millisecond}}
	unfinished := connect(t, start(t, config))
	_, _ = unfinished.socket.Write([]byte("*2\r\n"))
	config.Clients.Password = "unsaid"
	if replies := unfinished.drain() + connect(t, start(t, config)).drain(); replies != 0 {
		t.Errorf("got %d replies", replies)
	}
}

func TestConnectionLimit(t *testing.T) {
	address := start(t, Config{Cluster: noCluster(t), Clients: conn.Config{MaxConnections: 1}})
	first := connect(t, address)
	first.script("PING => +PONG")
	if got := connect(t, address).read().Text(); !strings.HasPrefix(got, "ERR max number of clients") {
		t.Errorf("the second client got %q", got)
	}
	first.script("PING => +PONG")
}

func TestRepliesSurviveInputThatIsNotRun(t *testing.T) {
	address := start(t, Config{Cluster: noCluster(t), Clients: conn.Config{BufferBytes: 128 << 10}})
	flood := "ECHO " + strings.Repeat("x", 16<<20)
	connect(t, address).script("PING => +PONG", flood+" => -OOM...", "PING => +PONG")

	u := connect(t, address)
	u.send("PING", "QUIT", flood)
	if replies := u.drain(); replies != 2 {
		t.Errorf("got %d replies before the end, want 2", replies)
	}
}

func TestFailedWatchSparesTheConnectionsNextUser(t *testing.T) {
	u := connect(t, start(t, Config{Cluster: noCluster(t)}))
	for _, watch := range []string{"WATCH k => -CLUSTERDOWN...", "WATCH a b => -CLUSTERDOWN...", "WATCH => -ERR..."} {
		u.script(watch, "MULTI => +OK", "INCR k => +QUEUED", "EXEC => -EXECABORT...")
		u.script(watch)
		u.script("MULTI => +OK", "INCR k => +QUEUED", "EXEC => -CLUSTERDOWN...")
	}
}

func TestSocketsAreKeptForEveryNode(t *testing.T) {
	t.Parallel()
	const sockets, loops = 200, 4
	cluster := testcluster.Start(t, testcluster.Options{})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{Loops: loops}, Sockets: sockets}))
	u.script("SET k v => +OK")
	u.send("INFO clients")
	want := fmt.Sprintf("maxclients:%d\r", sockets-loops*2*(4*len(cluster.Seeds())+1))
	if info := u.read().Text(); !strings.Contains(info, want) {
		t.Errorf("INFO lacks %q:\n%s", want, info)
	}
}
