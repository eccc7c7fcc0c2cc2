package queues

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func startCluster(t *testing.T, env ...string) *testcluster.Cluster {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{Partitions: 8, Gateway: true, Env: env})
}

func dialClient(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	c, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// A plain is a connection of a stock client.
type plain struct {
	net.Conn
	t       *testing.T
	replies *resp.Reader
}

func connect(t *testing.T, to *testcluster.Process) *plain {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", to.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return &plain{socket, t, resp.NewReader(socket)}
}

// send writes some commands at once.
func (p *plain) send(commands ...string) *plain {
	p.t.Helper()
	var wire []byte
	for _, command := range commands {
		wire = resp.AppendCommand(wire, strings.Fields(command)...)
	}
	if _, err := p.Write(wire); err != nil {
		p.t.Fatal(err)
	}
	return p
}

func (p *plain) read() string {
	p.t.Helper()
	_ = p.SetReadDeadline(time.Now().Add(time.Minute))
	raw, err := p.replies.ReadRaw()
	if err != nil {
		p.t.Fatal(err)
	}
	return client.Reply(raw).String()
}

// expect reads a reply for each of some beginnings.
func (p *plain) expect(wanted ...string) *plain {
	p.t.Helper()
	for _, want := range wanted {
		if got := p.read(); !strings.HasPrefix(got, want) {
			p.t.Fatalf("got %.300s, want %s", got, want)
		}
	}
	return p
}

// figure adds up a field of INFO over the processes that are running.
func figure(t *testing.T, name string, processes ...*testcluster.Process) (total int) {
	t.Helper()
	for _, process := range processes {
		if process.Running() {
			p := connect(t, process)
			number, _ := strconv.Atoi(regexp.MustCompile(`\\n` + name + `:(\d+)`).FindStringSubmatch(p.send("INFO ALL").read())[1])
			total += number
			_ = p.Close()
		}
	}
	return total
}

func awaitWaiters(t *testing.T, cluster *testcluster.Cluster, want int) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if got := figure(t, "blocked_clients", cluster.Nodes...); got != want {
			return fmt.Errorf("%d calls wait at the nodes, not %d", got, want)
		}
		return nil
	})
}

var lastID atomic.Int64

// once puts a command under a new request ID.
func once(command string) string {
	return fmt.Sprintf("ONCE %d-%d %s", time.Now().UnixMilli(), lastID.Add(1), command)
}

// atEachDoor runs a test at the primary of {q}, and at the gateway.
func atEachDoor(t *testing.T, cluster *testcluster.Cluster, name string, test func(t *testing.T, open func() *plain)) {
	for door, process := range map[string]*testcluster.Process{"node": cluster.Primary("q"), "gateway": cluster.Gateway} {
		t.Run(name+" at the "+door, func(t *testing.T) {
			awaitWaiters(t, cluster, 0)
			connect(t, cluster.Gateway).send("FLUSHALL").expect("+OK")
			test(t, func() *plain { return connect(t, process) })
		})
	}
}
