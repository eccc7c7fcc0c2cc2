package movetest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// The client asks for nothing while the node hands over, so it gets no redirect.
// Whether its retries then get through depends on the nodes that it picks at random, so the test watches its dials.
func TestOpenBugIdleClusterClientMeetsAClosedPort(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 4)
	var refused atomic.Pointer[error]
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: r.Seeds(),
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if errors.Is(err, syscall.ECONNREFUSED) {
				refused.Store(&err)
			}
			return conn, err
		},
	})
	defer client.Close()
	if err := client.Incr(t.Context(), "k").Err(); err != nil {
		t.Fatal(err)
	}
	known, err := client.MasterForKey(t.Context(), "k") // a stall may have brought another primary since
	if err != nil {
		t.Fatal(err)
	}
	r.Nodes[slices.Index(r.Seeds(), known.Options().Addr)].Stop()
	count, err := client.Incr(t.Context(), "k").Result()
	if (err == nil && count != 2) || (err != nil && !errors.Is(err, syscall.ECONNREFUSED)) {
		t.Fatalf("the second INCR gave %d, %v", count, err)
	}
	var symptom error
	if err := refused.Load(); err != nil {
		symptom = *err
	}
	knownbug.Expect(t, "U40", symptom)
}
