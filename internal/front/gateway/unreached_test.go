package gateway

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// reportCounter counts the gateway's reports of nodes that it cannot reach.
type reportCounter struct {
	net.Conn
	reports *atomic.Int32
}

func (r reportCounter) Write(request []byte) (int, error) {
	r.reports.Add(int32(strings.Count(string(request), "UNREACHED")))
	return r.Conn.Write(request)
}

// startReachingOnly runs a gateway that reaches one node until knowsAll is set, and waits until it has told that node so.
func startReachingOnly(t *testing.T, cluster *testcluster.Cluster, primary *testcluster.Process, knowsAll *atomic.Bool) string {
	var reports atomic.Int32
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != primary.Addr && !knowsAll.Load() {
			return nil, errors.New("the name has its old address")
		}
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && reports.Load() == 0 {
			socket = reportCounter{socket, &reports}
		}
		return socket, err
	}
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: dial}})
	testcluster.Eventually(t, func() error {
		if reports.Load() < 2 { // the second shows that the first has been answered
			return errors.New("the gateway reports nothing")
		}
		return nil
	})
	return address
}

func TestNodeHandsOverOnlyOnceItsGatewaysReachItsBackups(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary := cluster.Primary("score")
	var knowsAll atomic.Bool
	address := startReachingOnly(t, cluster, primary, &knowsAll)
	stopped := make(chan struct{})
	go func() { primary.Stop(); close(stopped) }()
	testcluster.Eventually(t, func() error {
		if !strings.Contains(primary.Log(), "a gateway cannot reach") {
			return errors.New("the node does not wait")
		}
		return nil
	})
	player := connect(t, address)
	player.script("GET score => _")
	knowsAll.Store(true)
	<-stopped
	player.script("INCR score => :1")
}

func TestOpenBugMoveHandsOverToANodeThatAGatewayCannotReach(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary, unreached := cluster.Primary("score"), cluster.Nodes[0]
	if unreached == primary {
		unreached = cluster.Nodes[1]
	}
	startReachingOnly(t, cluster, primary, new(atomic.Bool))
	var symptom error
	if _, err := cluster.Run("move", "--key", "score", "--to", unreached.Name); err != nil {
		t.Log(err)
	} else {
		symptom = errors.New("the partition went to a node that its gateway had reported as out of reach")
	}
	knownbug.Expect(t, "V7", symptom)
}
