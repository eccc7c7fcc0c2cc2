package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestLostConnectionIsDialledAgainOnceDue(t *testing.T) {
	f := newFakeCluster(t)
	c, backup := f.client(Options{}), f.nodes[1].address
	if _, err := c.topology(t.Context()); err != nil {
		t.Fatal(err)
	}
	answered := make(outcome, 1)
	c.mu.Lock()
	c.connTo(backup).ask([]byte("*1\r\n$4\r\nPING\r\n"), answered.Receive)
	c.unlock()

	answered.wantReply(t, "+OK")

	c.mu.Lock()
	defer c.unlock()
	failedAt := now()
	c.conns[backup].fail(errors.New("it restarted"))
	c.lost.add("127.0.0.1:1", failedAt) // a node that has left the cluster
	if c.reconnect(failedAt); c.conns[backup] != nil {
		t.Fatal("it was dialled at once")
	}
	if c.reconnect(now() + reconnectPause); c.conns[backup] == nil || len(c.lost.addresses) != 1 {
		t.Fatalf("the connection is %v, and the lost ones are %v", c.conns[backup], c.lost.addresses)
	}
}

func TestOldRoutesOfALargeClusterAreRefreshed(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: patience})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	refreshes := func(age time.Duration) bool {
		c.mu.Lock()
		defer c.unlock()
		c.router.refresh(c.router.fetchedAt + age)
		return c.router.fetching
	}
	if refreshes(2 * refreshAfter) {
		t.Fatal("a client of three nodes refreshes its routes")
	}
	c.mu.Lock()
	for i := range manyNodes {
		address := fmt.Sprint("opening:", i)
		c.conns[address] = &conn{client: c, address: address, stop: func() {}}
	}
	c.unlock()
	f.promote(1)
	if refreshes(refreshAfter/2) || !refreshes(2*refreshAfter) {
		t.Fatal("young routes were refreshed, or old ones were not")
	}
	for deadline := time.Now().Add(patience); c.Primary("k") != f.nodes[1].address; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the client never learnt of the new primary")
		}
	}
}

func TestNodeThatRefusesIsNotDialledForEachRetry(t *testing.T) {
	began := time.Now()
	c, err := New(Options{Seeds: []string{"127.0.0.1:1"}, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	}})
	if err != nil {
		t.Fatal(err)
	}
	for attempts := 0; attempts < 100 || c.Stats().Dials < 2; attempts++ {
		answered := make(outcome, 1)
		c.mu.Lock()
		c.connTo("127.0.0.1:1").ask([]byte("*1\r\n$4\r\nPING\r\n"), answered.Receive)
		c.unlock()
		if got := receive(t, answered); !errors.Is(got.Err, syscall.ECONNREFUSED) || time.Since(began) > patience {
			t.Fatalf("attempt %d got %v, after %d dials", attempts, got.Err, c.Stats().Dials)
		}
	}
	if dials, most := c.Stats().Dials, uint64(time.Since(began)/redialPause)+1; dials > most {
		t.Errorf("it was dialled %d times, not %d at most", dials, most)
	}
}

// forgottenConn is a connection whose node has restarted unseen: once the request
// has gone out nothing arrives, until the next write draws a reset.
type forgottenConn struct {
	net.Conn
	forgotten bool
}

func (c *forgottenConn) Write(data []byte) (int, error) {
	if c.forgotten {
		return 0, errors.Join(syscall.ECONNRESET, c.Close())
	}
	if c.forgotten = bytes.Contains(data, []byte("INCR")); c.forgotten {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestConnectionThatItsNodeHasForgottenIsFoundOut(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: 5 * time.Millisecond, Timeout: time.Hour,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil && address == f.nodes[0].address {
				socket = &forgottenConn{Conn: socket}
			}
			return socket, err
		},
	})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	result := send(t, c.Caller, "INCR", "k")
	go func() {
		for {
			select {
			case probe := <-f.probes:
				probe.redirect(0) // it is the primary again, at the same address
			case <-t.Context().Done():
				return
			}
		}
	}()
	f.nextAtBackup().reply(":1")
	result.wantReply(t, ":1")
}
