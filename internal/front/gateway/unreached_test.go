package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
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

// A primary's heartbeat has the list by which it holds its handovers back.
func TestPrimaryKnowsWhomItsGatewayCannotReach(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary := cluster.Primary("score")
	controllers := admin.NewClient(strings.Split(cluster.ControllerList(), ","), peer.Credentials{})
	defer controllers.Close()
	var knowsAll atomic.Bool
	startReachingOnly(t, cluster, primary, &knowsAll)
	for _, want := range []int{2, 0} {
		testcluster.Eventually(t, func() error {
			c, err := controllers.Fetch(t.Context())
			if err != nil {
				return err
			}
			if unreached := c.View.Health[c.NodeNamed(primary.Name).ID-1].Unreached; len(unreached) != want {
				return fmt.Errorf("the primary takes %v to be out of reach", unreached)
			}
			return nil
		})
		knowsAll.Store(true)
	}
}
