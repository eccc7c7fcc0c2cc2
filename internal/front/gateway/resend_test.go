package gateway

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// outlastDeadline is when a client gives up that has waited for longer than a plain write's deadline.
const outlastDeadline = conn.DefaultPlainWriteTimeout + time.Second

func TestResendToAnotherGatewayCountsOnce(t *testing.T) {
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

	again := connect(t, cluster.Gateway.Addr)
	again.send(pipeline...)
	if got := again.read().String(); !strings.HasPrefix(got, "-UNKNOWN the same commands") {
		t.Errorf("the resent write got %s", got)
	}
	auditor.script(`GET n => "1"`)
}

// incrementWithResend has go-redis send INCR n, and ends the outage when that has hung up to send it again.
func incrementWithResend(t *testing.T, address string, timeout time.Duration, endOutage func()) (int64, error) {
	var dials atomic.Int32
	resending := redis.NewClient(&redis.Options{
		Addr: address, ReadTimeout: timeout, MaxRetries: int(testcluster.Patience / timeout),
		OnConnect: func(context.Context, *redis.Conn) error {
			if dials.Add(1) == 2 {
				endOutage()
			}
			return nil
		},
	})
	defer resending.Close()
	n, err := resending.Incr(t.Context(), "n").Result()
	if dials.Load() < 2 {
		t.Fatalf("the write was not held, and got %d (error: %v)", n, err)
	}
	return n, err
}

// The failover waits for the controllers. The deadline outlasts the first receipt, so it takes the later notices to lift it.
func TestPlainWritesOutwaitASlowFailover(t *testing.T) {
	const deadline = 6 * time.Second
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{PlainWriteTimeout: deadline}})
	staying := connect(t, address)
	staying.awaitValue("n", "_")
	primary, _ := pauseControllers(t, cluster, "n")
	primary.Kill()

	staying.send("INCR {n}stays")
	n, err := incrementWithResend(t, address, deadline+time.Second, func() { resumeControllers(cluster) })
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
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	auditor := connect(t, address)
	auditor.awaitValue("n", "_")
	primary, backups := pauseControllers(t, cluster, "n")
	for _, node := range backups {
		node.Kill()
	}
	connect(t, primary.Addr).script("GET n => -CLUSTERDOWN...") // by now the primary has noticed

	n, err := incrementWithResend(t, address, outlastDeadline, func() {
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
