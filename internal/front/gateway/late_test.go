package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The link stalls with a write on it, and the node never gets as far as the cancel of that write.
func TestWriteThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	large := strings.Repeat("x", 70<<10)
	for name, scene := range map[string]struct {
		commands []string
		stays    bool
	}{
		"command": {commands: []string{"INCR late{command}"}},
		"block":   {commands: []string{"MULTI", "INCR late{block}", "EXEC"}},
		"split":   {commands: []string{"MSET late{split} 1 other 1"}},
		"large":   {commands: []string{"SET late{large} " + large}},
		"stays":   {commands: []string{"APPEND late{stays} a"}, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxies, key := proxy.Start(t, cluster.Seeds()), "late{"+name+"}"
			address := start(t, Config{
				Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
				Clients: conn.Config{PlainWriteTimeout: time.Hour},
			})
			u := connect(t, address)
			u.script("DEL "+key+" => :0", "SET {"+name+"}warm "+large+" => +OK")
			resume, cancel := make(chan struct{}), &proxy.Fault{Marker: "CANCEL", Garbles: true, Times: 1}
			proxies.Inject(proxy.Fault{Marker: key, Stalls: call.LateWrite + 200*time.Millisecond, Until: resume, Times: 1, Next: cancel})
			u.send(scene.commands...)
			awaitStruck(t, proxies, 1)
			if scene.stays {
				time.Sleep(call.LateWrite + 200*time.Millisecond)
				u.send("APPEND " + key + " bc") // it is read in time, but must not pass the first
				time.Sleep(100 * time.Millisecond)
				close(resume)
				if got := u.read().String() + u.read().String(); got != ":1:3" {
					t.Errorf("got %s, want :1:3", got)
				}
				return
			}
			_ = u.socket.(*net.TCPConn).CloseWrite()
			_, _ = io.ReadAll(u.socket) // the gateway has given the write up
			close(resume)
			awaitStruck(t, proxies, 2)
			time.Sleep(300 * time.Millisecond) // a write that has started has time to show
			connect(t, address).script("EXISTS " + key + " => :0")
		})
	}
}

// The round is parked in time, or read late. It is then fed while its cancel is stuck on the link.
func TestBlockingMoveOnAStalledLinkRunsOnlyIfItsClientHasStayed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const move, push, length = "BLMOVE @jobs @done LEFT LEFT 0", "RPUSH @jobs job => :1", "LLEN @jobs => :1"
	for name, scene := range map[string]struct {
		prepare, wait, feed, check string
		isParked, stays            bool
	}{
		"parked": {wait: move, feed: push, check: length, isParked: true},
		"late":   {wait: move, feed: push, check: length},
		"stays":  {wait: move, feed: push, check: "LLEN @done => :1", isParked: true, stays: true},
		"group": {
			prepare: "XGROUP CREATE @jobs g $ MKSTREAM => +OK", wait: "XREADGROUP GROUP g c BLOCK 0 STREAMS @jobs >",
			feed: `XADD @jobs 1-1 f v => "1-1"`, check: "XACK @jobs g 1-1 => :0", isParked: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxies, tagged := proxy.Start(t, cluster.Seeds()), strings.NewReplacer("@", "{"+name+"}").Replace
			u := connect(t, start(t, Config{
				Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
			}))
			other := connect(t, start(t, Config{
				Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Hour}, Clients: conn.Config{PlainWriteTimeout: time.Hour},
			}))
			other.script(tagged(cmp.Or(scene.prepare, "DEL @jobs => :0")))
			resume := make(chan struct{})
			stall := proxy.Fault{Marker: "PARK", Stalls: time.Millisecond, Until: resume, Times: 1, Next: &proxy.Fault{Marker: "CANCEL", Garbles: true, Times: 1}}
			strikes := int64(1)
			if scene.isParked { // the round passes, and the next ping does not
				ping := stall
				ping.Marker = "PING"
				stall, strikes = proxy.Fault{Marker: "PARK", Stalls: time.Millisecond, Times: 1, Next: &ping}, 2
			}
			proxies.Inject(stall)
			u.send(tagged(scene.wait))
			awaitStruck(t, proxies, strikes)
			if !scene.stays {
				_ = u.socket.(*net.TCPConn).CloseWrite()
			}
			time.Sleep(3 * call.LateWrite)
			other.script(tagged(scene.feed))
			if scene.isParked && !scene.stays {
				other.script(tagged(scene.check))
			}
			close(resume)
			if scene.stays {
				u.read()
			} else {
				_, _ = io.ReadAll(u.socket)
			}
			other.script(tagged(scene.check))
		})
	}
}

// The same for FLUSHALL, which reaches each partition by another path.
func TestFlushThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	for _, stays := range []bool{false, true} {
		proxies := proxy.Start(t, cluster.Seeds())
		address := start(t, Config{
			Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
			Clients: conn.Config{PlainWriteTimeout: time.Hour},
		})
		u := connect(t, address)
		u.script("SET k v => +OK")
		resume, cancel := make(chan struct{}), &proxy.Fault{Marker: "CANCEL", Garbles: true, Times: 1}
		proxies.Inject(proxy.Fault{Marker: "FLUSHALL", Stalls: call.LateWrite + 200*time.Millisecond, Until: resume, Times: 1, Next: cancel})
		u.send("FLUSHALL")
		awaitStruck(t, proxies, 1)
		if stays {
			close(resume)
			if got := u.read().String(); got != "+OK" {
				t.Errorf("got %s, want +OK", got)
			}
			u.script("EXISTS k => :0")
			continue
		}
		_ = u.socket.(*net.TCPConn).CloseWrite()
		_, _ = io.ReadAll(u.socket) // the gateway has given the write up
		close(resume)
		awaitStruck(t, proxies, 2)
		connect(t, address).script("APPEND k w => :2") // a write is logged behind a flush that has started
	}
}

// The same for the decision of a block across slots. Other blocks of the gateway keep the sweeps from giving it up first.
func TestDecisionThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	for name, command := range map[string]string{"trade": "SADD", "match": "ZADD", "stays": "ZADD", "rider": "SADD", "doubt": "SADD"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var elsewhere []string
			pivot := "pivot:" + name
			for i := 0; len(elsewhere) < 3; i++ {
				if key := fmt.Sprint(name, i); cluster.Primary(key) != cluster.Primary(pivot) && (elsewhere == nil || cluster.Primary(key) == cluster.Primary(elsewhere[0])) {
					elsewhere = append(elsewhere, key)
				}
			}
			proxies := proxy.Start(t, cluster.Seeds())
			timeout := time.Hour
			if name == "doubt" { // the client leaves only once it has been told UNKNOWN
				timeout = conn.DefaultPlainWriteTimeout
			}
			address, totals := startObserved(t, Config{
				Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
				Clients: conn.Config{PlainWriteTimeout: timeout, Loops: 1},
			})
			u, other := connect(t, address), connect(t, address)
			connect(t, address).script("ONCE " + client.NewRequestID(time.Now(), name) + " DEL " + pivot + " => :0") // its ID spares it the short timeout
			resume, giveUp := make(chan struct{}), &proxy.Fault{Marker: pivot, Garbles: name != "stays", Stalls: time.Nanosecond, Times: 1}
			stall := proxy.Fault{Marker: "decisive", Stalls: time.Millisecond, Until: resume, Times: 1, Next: giveUp}
			block := inBlock(command+" "+pivot+" 1 decisive", "INCR "+elsewhere[0])
			awaitDoubt := func() {}
			if name == "rider" { // it waits in the line that another connection's block has begun
				goOn := make(chan struct{})
				proxies.Inject(proxy.Fault{Marker: "foremost", Stalls: time.Millisecond, Until: goOn, Times: 1, Next: &stall})
				lockUntilSwept(t, cluster, elsewhere[0])
				connect(t, address).send(inBlock("SREM "+pivot+" foremost", "DEL "+elsewhere[0])...)
				awaitStruck(t, proxies, 1)
				parsed := totals().Commands
				u.send(block...)
				testcluster.Eventually(t, func() error {
					if int(totals().Commands-parsed) < len(block) {
						return errors.New("the block has not begun")
					}
					return nil
				})
				close(goOn)
				awaitStruck(t, proxies, 2)
			} else {
				proxies.Inject(stall)
				if u.send(block...); name == "doubt" {
					awaitDoubt = resendUntilInDoubt(u, block)
				}
				awaitStruck(t, proxies, 1)
			}
			var isAwaited atomic.Bool // until the gateway has given the block up
			if name != "stays" {
				isAwaited.Store(true)
				go func() {
					awaitDoubt()
					_ = u.socket.(*net.TCPConn).CloseWrite()
					_, _ = io.ReadAll(u.socket)
					isAwaited.Store(false)
				}()
			}
			for began := time.Now(); isAwaited.Load() || time.Since(began) < call.LateWrite+200*time.Millisecond; {
				block := inBlock("INCR "+elsewhere[1], "INCR "+elsewhere[2])
				other.send(block...)
				for range block {
					other.read()
				}
			}
			if close(resume); name == "stays" {
				if got := u.read().String() + u.read().String() + u.read().String() + u.read().String(); !strings.HasSuffix(got, "*[:1 :1]") {
					t.Errorf("got %s", got)
				}
				return
			}
			other.script("EXISTS "+elsewhere[0]+" => :0", "EXISTS "+pivot+" => :0") // the first waits for the lock, and so for the pivot's word
		})
	}
}

// resendUntilInDoubt reads a block's replies in the background, and returns a wait for UNKNOWN.
// A block that times out before its decision has left is refused instead, and is sent again.
func resendUntilInDoubt(u *user, block []string) (await func()) {
	var reading sync.WaitGroup
	reading.Go(func() {
		for replies := bufio.NewScanner(u.socket); replies.Scan() && !strings.HasPrefix(replies.Text(), "-UNKNOWN"); {
			if strings.HasPrefix(replies.Text(), "-") {
				u.send(block...)
			}
		}
	})
	return reading.Wait
}

func awaitStruck(t *testing.T, proxies *proxy.Set, times int64) {
	testcluster.Eventually(t, func() error {
		if proxies.Spoiled.Load() < times {
			return errors.New("the fault has not struck")
		}
		return nil
	})
}

// The client's hang-up waits behind the input that the paused gateway's socket had no room for.
func TestPausedGatewayStartsNoOldWriteBehindAFullSocket(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	gateway := cluster.AddGateway()
	u := connect(t, gateway.Addr)
	u.script("SET state new => +OK")
	gateway.Pause()
	u.send(append([]string{"SET state old"}, slices.Repeat([]string{"SET other " + strings.Repeat("x", 1000)}, 300)...)...)
	_ = u.socket.(*net.TCPConn).CloseWrite()
	time.Sleep(call.LateWrite + 200*time.Millisecond)
	gateway.Resume()
	u.drain()
	connect(t, gateway.Addr).script(`GET state => "new"`, "EXISTS other => :0")
}
