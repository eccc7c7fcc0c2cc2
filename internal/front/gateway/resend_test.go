package gateway

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// outlastDeadline is when a client gives up that has waited for longer than a plain write's deadline.
const outlastDeadline = conn.DefaultPlainWriteTimeout + time.Second

// abandonIncrement leaves a pipeline whose INCR has run, at another gateway than the cluster's.
func abandonIncrement(t *testing.T) (*testcluster.Cluster, []string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	stalling := start(t, Config{Cluster: driver.Options{
		Seeds: cluster.Seeds(), Timeout: time.Hour, QuietAfter: time.Hour,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return stall{socket, new(atomic.Bool), []string{"stuck"}}, err
		},
	}})
	auditor := connect(t, cluster.Gateway.Addr)
	auditor.awaitValue("n", "_")
	connect(t, stalling).awaitValue("n", "_")

	first := connect(t, stalling)
	pipeline := []string{"INCR n", "MGET stuck b"} // the read waits for the write
	first.send(pipeline...)
	auditor.awaitValue("n", `"1"`)
	time.Sleep(outlastDeadline)
	_ = first.socket.Close()
	return cluster, pipeline
}

func TestResendToAnotherGatewayCountsOnce(t *testing.T) {
	for source, greeting := range map[string]string{"same source": "SELECT 0", "other source": "CLIENT SETNAME second"} {
		t.Run(source, func(t *testing.T) {
			cluster, pipeline := abandonIncrement(t)
			again := connect(t, cluster.Gateway.Addr)
			again.script(greeting + " => +OK")
			again.send(pipeline...)
			if got := again.read().String(); !strings.HasPrefix(got, "-UNKNOWN the same commands") {
				t.Errorf("the resent write got %s", got)
			}
			connect(t, cluster.Gateway.Addr).script(`GET n => "1"`)
		})
	}
}

func TestResendToAGatewayThatHasJustStartedCountsOnce(t *testing.T) {
	cluster, pipeline := abandonIncrement(t)
	time.Sleep(conn.DefaultPlainWriteTimeout / 3) // the last notice has gone round
	again := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	again.send(pipeline...)
	if got := again.read().String(); !strings.HasPrefix(got, "-UNKNOWN the same commands") {
		t.Errorf("the resent write got %s", got)
	}
}

// incrementWithResend has go-redis send INCR n, and ends the outage when that has hung up to send it again.
// It connects before beginOutage, since a gateway whose nodes hear nobody holds up new connections.
func incrementWithResend(t *testing.T, address string, beginOutage, endOutage func()) (int64, error) {
	var isOut atomic.Bool
	resending := redis.NewClient(&redis.Options{
		Addr: address, ReadTimeout: outlastDeadline, MaxRetries: int(testcluster.Patience / outlastDeadline),
		OnConnect: func(context.Context, *redis.Conn) error {
			if isOut.Swap(false) {
				endOutage()
			}
			return nil
		},
	})
	defer resending.Close()
	testcluster.Eventually(t, func() error { return resending.Ping(t.Context()).Err() })
	beginOutage()
	isOut.Store(true)
	n, err := resending.Incr(t.Context(), "n").Result()
	if isOut.Load() {
		t.Fatalf("the write was not held, and got %d (error: %v)", n, err)
	}
	return n, err
}

// A countingCarrier counts the messages that the hubs have taken.
type countingCarrier struct {
	resends.Carrier
	published atomic.Int32
}

func (c *countingCarrier) PostBulletin(payload []byte, done func(error)) {
	c.Carrier.PostBulletin(payload, func(err error) {
		if done(err); err == nil {
			c.published.Add(1)
		}
	})
}

// The failover waits for the controllers, for longer than a request's usual timeout. The deadline of plain writes is the default.
func TestPlainWritesOutwaitASlowFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	config := Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}, Clients: conn.Config{PlainWriteTimeout: conn.DefaultPlainWriteTimeout}}
	var hubs countingCarrier
	address, _ := startObserved(t, config, func(g *gateway) { hubs.Carrier, g.resends.Exchange = g.model.Relay(), resends.NewExchange(&hubs) })
	staying := connect(t, address)
	staying.awaitValue("n", "_")
	primary, _ := pauseControllers(t, cluster, "n")
	primary.Kill()

	staying.send("INCR {n}stays")
	hubs.published.Store(0)
	testcluster.Eventually(t, func() error {
		if count := hubs.published.Load(); count < 8 { // with the resend, they outlast the first receipt
			return fmt.Errorf("the hubs that are left have taken %d messages", count)
		}
		return nil
	})
	n, err := incrementWithResend(t, address, func() {}, func() { resumeControllers(cluster) })
	if n != 1 && !redis.HasErrorPrefix(err, "UNKNOWN the same commands") {
		t.Errorf("the client that resent got %d (error: %v)", n, err)
	}
	if got := staying.read().String(); got != ":1" {
		t.Errorf("the client that stayed got %s", got)
	}
}

func TestResendOfAWriteThatItsNodeHadOnlyHeldRuns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}}) // two nodes restart meanwhile
	auditor := connect(t, address)
	auditor.awaitValue("n", "_")
	primary, backups := pauseControllers(t, cluster, "n")
	direct := connect(t, primary.Addr)
	direct.script("PING => +PONG")

	n, err := incrementWithResend(t, address, func() {
		for _, node := range backups {
			node.Kill()
		}
		direct.script("GET n => -CLUSTERDOWN...") // by now the primary has noticed
	}, func() {
		resumeControllers(cluster)
		for _, node := range backups {
			node.Start()
		}
		cluster.WaitHealthy()
	})
	if n != 1 {
		t.Errorf("the resend got %d (error: %v)", n, err)
	}
	auditor.script(`GET n => "1"`)
}

// The gateway reaches the partition, but no question for the notices gets through.
func TestGatewayThatLacksTheNoticesRunsNoPlainWrite(t *testing.T) {
	cluster, pipeline := abandonIncrement(t)
	deaf := start(t, Config{Cluster: driver.Options{
		Seeds: cluster.Seeds(),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return stall{socket, new(atomic.Bool), []string{"resends-"}}, err
		},
	}})
	again := connect(t, deaf)
	again.awaitValue("n", `"1"`)
	again.send(pipeline...)
	if got := again.read().String(); !strings.HasPrefix(got, "-CLUSTERDOWN") {
		t.Errorf("the resent write got %s", got)
	}
	connect(t, cluster.Gateway.Addr).script(`GET n => "1"`)
}
