package gateway

import (
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The connection's commands for a copy wait in its pipeline for longer than a lane is remembered.
func TestReadAtACopySeesAnUpdateThatHasWaitedLong(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	profile, other := "profile", "other"
	for cluster.Primary(other) != cluster.Primary("board") || cluster.Locate(other).Partition == cluster.Locate("board").Partition {
		other += "x"
	}
	for cluster.Primary(profile) == cluster.Primary("board") {
		profile += "x"
	}
	proxies, g := proxy.Start(t, cluster.Seeds()), &copyingGateway{t: t}
	g.address, _ = startObserved(t, Config{
		Cluster:  driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
		Clients:  conn.Config{PlainWriteTimeout: time.Hour},
		CopyKeys: []string{"board", other}, Copies: keeper.Config{Memory: func() int64 { return 1 << 30 }},
	}, func(running *gateway) { g.copier = running.copies })
	u, resume := connect(t, g.address), make(chan struct{})
	fill := "ZADD board 1 alice"
	for i := range 2000 { // a copy takes no updates of a small board
		fill += " 0 m" + strconv.Itoa(i)
	}
	u.script(fill+" => :2001", "ZADD "+other+" 1 bob => :1")
	g.fromCopy(connect(t, g.address), "ZCARD "+other)
	g.fromCopy(u, "ZSCORE board alice")

	proxies.Inject(proxy.Fault{Marker: "HSET", Stalls: time.Millisecond, Until: resume, Times: 1})
	once := func(name string) string { return "ONCE " + strconv.FormatInt(time.Now().UnixMilli(), 10) + "-" + name }
	u.send(once("a")+" HSET "+profile+" f v", once("b")+" ZADD board 0 newcomer", "ZSCORE board alice", once("c")+" ZINCRBY board 1 alice")
	awaitStruck(t, proxies, 1)
	time.Sleep(laneMemory + 100*time.Millisecond)
	u.send("ZCARD "+other, "ZSCORE board alice")
	time.Sleep(100 * time.Millisecond)
	close(resume)
	var replies []string
	for range 6 {
		replies = append(replies, u.read().String())
	}
	if replies[3] != `"2"` || replies[5] != `"2"` {
		t.Errorf("got %q, want the score 2 from the update and from the read behind it", replies)
	}
}
