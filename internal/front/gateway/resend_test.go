package gateway

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The pipeline's writes have run when its client gives up on the read behind them, and sends it all to another gateway.
func TestResendOfASlowPipelineCountsOnceUnderAnID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	stalling := start(t, Config{Cluster: driver.Options{
		Seeds: cluster.Seeds(), Timeout: time.Hour, QuietAfter: time.Hour,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return stall{socket, new(atomic.Bool), []string{"stuck"}}, err
		},
	}})
	first, again := connect(t, stalling), connect(t, cluster.Gateway.Addr)
	first.awaitValue("score", "_")
	pipeline := []string{"ONCE " + client.NewRequestID(time.Now(), "event") + " INCR score", "INCR visits", "MGET stuck b"}
	first.send(pipeline...)
	again.awaitValue("visits", `"1"`)
	_ = first.socket.Close()

	again.send(pipeline...)
	for i, want := range []string{":1", ":2", "*[_ _]"} { // the plain write runs again, as it would on Valkey
		if got := again.read().String(); got != want {
			t.Errorf("%s got %s, want %s", pipeline[i], got, want)
		}
	}
}

// The failover waits for the controllers, for longer than the default timeout of a plain write.
func TestPlainWriteOutwaitsASlowFailoverIfItsTimeoutIsRaised(t *testing.T) {
	t.Parallel()
	patience := testcluster.Patience.String()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PLAIN_WRITE_TIMEOUT=" + patience, "TALLOW_REQUEST_TIMEOUT=" + patience}})
	patient := connect(t, cluster.Gateway.Addr)
	hasty := connect(t, startWithDefaults(t, cluster))
	patient.awaitValue("n", "_")
	primary, _ := pauseControllers(t, cluster, "n")
	primary.Kill()

	patient.send("INCR n")
	for range 2 {
		hasty.send("INCR {n}other")
		if got := hasty.read().String(); !strings.HasPrefix(got, "-") {
			t.Fatalf("under the default timeout a write got %s", got)
		}
	}
	resumeControllers(cluster)
	if got := patient.read().String(); got != ":1" {
		t.Errorf("the write that waited got %s", got)
	}
}
