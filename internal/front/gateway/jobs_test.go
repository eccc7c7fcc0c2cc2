package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestJobIsNotPushedBehindAWriteThatTimedOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 16})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Second}}))
	job := "job"
	for i := 0; cluster.Primary(job) == cluster.Primary("queue"); i++ {
		job = fmt.Sprint("job", i)
	}
	u.awaitValue("queue", "_")
	primary, _ := pauseControllers(t, cluster, job)
	primary.Kill()
	u.send("HSET "+job+" body x", "LPUSH queue "+job)
	if write, push := u.read().String(), u.read().String(); !strings.HasPrefix(write, "-") || !strings.HasPrefix(push, "-TRYAGAIN an earlier") {
		t.Errorf("the write got %s, and the push %s", write, push)
	}
	resumeControllers(cluster)
	u.awaitValue("queue", "_")
}

// The waiter's rounds are slow to leave, so the push and the pop are at the new primary first.
func TestPopDoesNotPassAWaiterOfItsGatewayAfterAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConn{socket, time.Second, []string{"PARK"}}, err
	}
	address := start(t, Config{
		Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: dial, Timeout: time.Minute},
		Clients: conn.Config{PlainWriteTimeout: time.Minute},
	})
	waiter, other, primary := connect(t, address), connect(t, address), cluster.Primary("q")
	waiter.send("BLPOP q 0")
	observer := connect(t, primary.Addr)
	testcluster.Eventually(t, func() error {
		observer.send("INFO clients")
		if info := observer.read().Text(); !strings.Contains(info, "blocked_clients:1\r") {
			return errors.New(info)
		}
		return nil
	})
	primary.Kill()
	other.send("RPUSH q first second", "LPOP q")
	if other.read(); other.read().Text() != "second" {
		t.Fatal("the pop has passed the waiter")
	}
	if got := waiter.read().String(); !strings.Contains(got, "first") {
		t.Errorf("the waiter got %s", got)
	}
}
