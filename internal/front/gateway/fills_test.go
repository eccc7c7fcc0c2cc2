package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A pagesConn reads pages a little at a time, and tells of each such read. An error in return fails it.
type pagesConn struct {
	net.Conn
	isForPages atomic.Bool
	afterRead  func(size int) error
}

func (c *pagesConn) Write(data []byte) (int, error) {
	c.isForPages.CompareAndSwap(false, bytes.Contains(data, []byte("zpage")))
	return c.Conn.Write(data)
}

func (c *pagesConn) Read(into []byte) (int, error) {
	size, err := c.Conn.Read(into[:min(len(into), 16<<10)])
	if c.isForPages.Load() {
		if broken := c.afterRead(size); broken != nil {
			return 0, broken
		}
	}
	return size, err
}

// startFilling starts a gateway that copies the key b, and knows of some peers.
func startFilling(t *testing.T, cluster *testcluster.Cluster, afterRead func(g *copier, address string, size int) error, peers ...string) *copyingGateway {
	g := &copyingGateway{t: t}
	var room atomic.Int64 // no fill begins before g is set
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return &pagesConn{Conn: socket, afterRead: func(size int) error { return afterRead(g.copier, address, size) }}, err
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

// startStuckFill returns a gateway whose fill stops after its first pages, until it is freed.
func startStuckFill(t *testing.T, cluster *testcluster.Cluster) (_ *copyingGateway, free func()) {
	stuck, free := context.WithCancel(t.Context())
	g := startFilling(t, cluster, func(g *copier, _ string, _ int) error {
		if g.Status()[0].Loaded > 0 {
			<-stuck.Done()
		}
		return nil
	})
	g.await(func(s keeper.Status) bool { return s.Loaded > 0 })
	return g, free
}

func TestAFillBehindAStuckCopyTurnsToThePrimaryIfNoBackupAnswers(t *testing.T) {
	t.Parallel()
	const members = 40_000
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	connect(t, startCopying(t, cluster, 0, "").address).fillBoard("b", members)
	first, _ := startStuckFill(t, cluster)
	primary := cluster.Primary("b").Addr
	second := startFilling(t, cluster, func(_ *copier, address string, _ int) error {
		if address != first.address && address != primary {
			return net.ErrClosed
		}
		return nil
	}, first.address)
	second.await(func(s keeper.Status) bool { return s.Ready && s.Loaded == members })
}

func TestACopyPassesOnItsFirstPagesAndHoldsUpNobodyWhenItStops(t *testing.T) {
	const members = 40_000
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary := connect(t, startCopying(t, cluster, 0, "").address)
	primary.fillBoard("b", members)
	first, free := startStuckFill(t, cluster)

	var second *copyingGateway
	var passedOn atomic.Int64
	for tries := 0; passedOn.Load() < 16<<10; tries++ { // a starved gateway may not answer in time
		if tries == 5 {
			t.Fatal("a copy that is being filled gives out no page")
		}
		second = startFilling(t, cluster, func(_ *copier, address string, size int) error {
			if address == first.address {
				passedOn.Add(int64(size))
			}
			return nil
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
