package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A pagesConn reads pages a little at a time, and tells of each such read.
type pagesConn struct {
	net.Conn
	isForPages atomic.Bool
	afterRead  func(size int)
}

func (c *pagesConn) Write(data []byte) (int, error) {
	c.isForPages.CompareAndSwap(false, bytes.Contains(data, []byte("zpage")))
	return c.Conn.Write(data)
}

func (c *pagesConn) Read(into []byte) (int, error) {
	size, err := c.Conn.Read(into[:min(len(into), 16<<10)])
	if c.isForPages.Load() {
		c.afterRead(size)
	}
	return size, err
}

// startFilling starts a gateway that copies the key b, and knows of some peers.
func startFilling(t *testing.T, cluster *testcluster.Cluster, afterRead func(g *copier, address string, size int), peers ...string) *copyingGateway {
	g := &copyingGateway{t: t}
	var room atomic.Int64 // no fill begins before g is set
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return &pagesConn{Conn: socket, afterRead: func(size int) { afterRead(g.copier, address, size) }}, err
	}
	g.address, _ = startObserved(t, Config{
		Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Dial: dial}, CopyKeys: []string{"b"},
		Copies: keeper.Config{
			Memory: room.Load,
			Peers:  func(string) []string { return peers },
		},
	}, func(started *gateway) { g.copier = started.copies })
	room.Store(1 << 30)
	return g
}

func (c *copyingGateway) await(isThere func(keeper.Status) bool) {
	c.t.Helper()
	testcluster.Eventually(c.t, func() error {
		if status := c.Status()[0]; !isThere(status) {
			return fmt.Errorf("the copy is %+v", status)
		}
		return nil
	})
}

func TestACopyPassesOnItsFirstPagesAndHoldsUpNobodyWhenItStops(t *testing.T) {
	const members = 40_000
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary := connect(t, startCopying(t, cluster, 0, "").address)
	primary.fillBoard("b", members)
	freed := make(chan struct{})
	free := sync.OnceFunc(func() { close(freed) })
	defer free()
	first := startFilling(t, cluster, func(g *copier, _ string, _ int) {
		if g.Status()[0].Loaded > 0 {
			<-freed
		}
	})
	first.await(func(s keeper.Status) bool { return s.Loaded > 0 })

	var second *copyingGateway
	var passedOn atomic.Int64
	for tries := 0; passedOn.Load() < 16<<10; tries++ { // a starved gateway may not answer in time
		if tries == 5 {
			t.Fatal("a copy that is being filled gives out no page")
		}
		second = startFilling(t, cluster, func(_ *copier, address string, size int) {
			if address == first.address {
				passedOn.Add(int64(size))
			}
		}, first.address)
		second.await(func(s keeper.Status) bool { return s.Ready })
	}
	if loaded := first.Status()[0].Loaded; loaded >= members {
		t.Fatalf("the first copy has not stopped, and has %d members", loaded)
	}

	primary.script("ZADD b 1000 p0 -1 p976 => :0", "ZREM b p1 p975 => :2") // these cross the end of its pages both ways
	free()
	for _, g := range []*copyingGateway{first, second} {
		u := connect(t, g.address)
		for rank := 0; rank < members; rank += 1000 {
			read := fmt.Sprintf("ZRANGE b %d %d WITHSCORES", rank, rank+999)
			if got, want := g.fromCopy(u, read), primary.raw(read); !bytes.Equal(got, want) {
				t.Fatalf("%s gave %.200q, want %.200q", read, got, want)
			}
		}
		if wrong := g.count("copy_mismatches_total"); wrong > 0 {
			t.Errorf("a copy has differed %d times", wrong)
		}
	}
}
