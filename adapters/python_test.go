package adapters

import (
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// These scenes mostly wait for a silent server, so all play at once.
func TestRedisPyEndsItsCalls(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	for _, s := range endings {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.playAll(t, cluster)
		})
	}
}

// greeting is in what redis-py sends on each new connection.
const greeting = "SETINFO"

// defaultTimeouts are those of redis-py 7, or else 8, with its number of retries.
const defaultTimeouts = `None None None 3|5 5 (?:5.0|None) 10`

var endings = []scene{
	{name: "a silent handshake", only: "redis-py.*/gateway", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: greeting, Mutes: true}, b.order("calls", "INCR @"), "1")
		b.expect(b.order("timeouts"), defaultTimeouts)
	}},
	{name: "a handshake on a crowded event loop", only: "asyncio/gateway", play: func(b bench) {
		b.expect(b.order("crowded"), "1 1")
	}},
	{name: "many first calls at once", only: "asyncio", play: func(b bench) {
		b.expect(b.order("burst"), "50")
		if count := strings.Count(b.proxies.TakeRequests(), "*1\r\n$7\r\nCOMMAND\r\n"); count > 2 { // a cluster client asks too
			b.Errorf("the table of commands was fetched %d times", count)
		}
	}},
	{name: "a live server that stops reading", only: "redis-py/gateway", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "APPEND", Stalls: 8 * time.Second}, b.order("calls", "APPEND @ "+strings.Repeat("v", 16<<20)), "16777216")
		hasTimeout := !strings.HasPrefix(b.obey(b.order("timeouts"))[0], "None") // which bounds each attempt
		if count := strings.Count(b.proxies.TakeRequests(), "APPEND"); count != 1 && !hasTimeout {
			b.Errorf("it was sent %d times", count)
		}
	}},
	{name: "a reply that stops halfway", only: "redis-py/gateway", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "INCR", Reply: ":"}, b.order("calls", "INCR @"), "1")
		b.expect(b.order("timeouts"), defaultTimeouts)
	}},
	{name: "a signal in a command without keys", only: "redis-py/", play: func(b bench) {
		for i, signal := range []syscall.Signal{syscall.SIGALRM, syscall.SIGUSR1} {
			again := b.order("pipeline", "INCR @", "KEYS nothing*")
			again.ID = b.interrupt(signal, proxy.Fault{Marker: "nothing*", Mutes: true, Times: always}, 1, again)
			b.expect(again, strconv.Itoa(i+1)+" ")
		}
	}},
	{name: "a signal in the handshake of a repeat", only: "redis-py/gateway", play: func(b bench) {
		again, silence := b.order("calls", "INCR @"), proxy.Fault{Marker: greeting, Mutes: true, Times: always}
		again.ID = b.interrupt(syscall.SIGALRM, proxy.Fault{Marker: "INCR", Times: 1, Next: &silence}, 2, again)
		b.expect(again, "1")
	}},
	{name: "a signal in the check of a wait's server", only: "redis-py/gateway", play: func(b bench) {
		b.interrupt(syscall.SIGALRM, proxy.Fault{Marker: "PING", Mutes: true, Times: always}, 1, b.order("calls", "BLPOP @ 0"))
	}},
}

// interrupt has a signal's handler raise an exception once a fault has struck so many times, and returns its request ID.
func (b bench) interrupt(signal syscall.Signal, fault proxy.Fault, strikes int64, o order) string {
	b.Helper()
	pid, err := strconv.Atoi(b.expect(b.order("pid"), `([1-9]\d*)`))
	if err != nil {
		b.Fatal(err)
	}
	strikes += b.proxies.Spoiled.Load()
	b.proxies.Inject(fault)
	replies := make(chan []string, 1)
	go func() { replies <- b.obey(o) }()
	testcluster.Eventually(b.T, func() error {
		if b.proxies.Spoiled.Load() < strikes {
			return errors.New("the fault has not struck yet")
		}
		return nil
	})
	if err := syscall.Kill(pid, signal); err != nil {
		b.Fatal(err)
	}
	b.proxies.Inject(proxy.Fault{})
	b.proxies.Cut() // Python runs no handler during a read that begins just after the signal
	ended := b
	ended.obey = func(order) []string { return <-replies }
	return ended.expect(o, `interrupted (\d.*)`)
}
