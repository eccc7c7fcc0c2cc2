package adapters

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A bench is one adapted client behind proxies. In commands, @ stands for a hash tag of the test's own.
type bench struct {
	*testing.T
	to      target
	obey    driver
	proxies *proxy.Set
	witness *client.Client
}

func (b bench) expand(text string) string { return strings.ReplaceAll(text, "@", "{"+b.Name()+"}") }

func (b bench) order(kind string, commands ...string) order {
	for i := range commands {
		commands[i] = b.expand(commands[i])
	}
	o := newOrder(kind, commands...)
	o.Key = b.expand("@")
	return o
}

// expect matches the replies, joined by spaces, against a pattern, and returns its first group.
func (b bench) expect(o order, pattern string) string {
	b.Helper()
	got := strings.Join(b.obey(o), " ")
	match := regexp.MustCompile("^" + pattern + "()$").FindStringSubmatch(got)
	if match == nil {
		b.Fatalf("%.300s gave %.300q, want %q", fmt.Sprint(o), got, pattern)
	}
	return match[1]
}

// expectDespite has a fault strike the order's first attempt.
func (b bench) expectDespite(fault proxy.Fault, o order, pattern string) {
	b.Helper()
	before := b.proxies.Spoiled.Load()
	fault.Times = 1
	b.proxies.Inject(fault)
	if b.expect(o, pattern); b.proxies.Spoiled.Load() != before+1 {
		b.Fatalf("no request held %q", fault.Marker)
	}
}

func (b bench) expectStored(key, want string) {
	b.Helper()
	if got, err := b.witness.Get(b.Context(), b.expand(key)); got != want || err != nil {
		b.Fatalf("%s holds %q, %v; want %q", key, got, err, want)
	}
}

// impatient returns the bench with another client, which soon gives up.
func (b bench) impatient() bench {
	b.to.timeout = 2 * time.Second
	b.obey = b.to.connect(b.T)
	testcluster.Eventually(b.T, func() error { // on a busy machine even this may outlast that timeout
		if replies := b.obey(b.order("calls", "STRLEN @absent")); replies[0] != "0" {
			return fmt.Errorf("STRLEN gave %q", replies)
		}
		return nil
	})
	return b
}

// asUser returns the bench with another client, which logs in as gameUser.
func (b bench) asUser() bench {
	b.to.user = gameUser
	b.obey = b.to.connect(b.T)
	b.expect(b.order("calls", "STRLEN @absent"), "0")
	return b
}

func dialWitness(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	c, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestAdapters(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	witness := dialWitness(t, cluster)
	for _, to := range targets(cluster, cluster.Nodes[0].Addr) {
		t.Run(to.String(), func(t *testing.T) {
			proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
			to.proxies = proxies.Addresses
			obey := to.connect(t)
			for _, name := range slices.Sorted(maps.Keys(checks)) {
				t.Run(name, func(t *testing.T) { checks[name](bench{t, to, obey, proxies, witness}) })
			}
		})
	}
}

var lostWrite = proxy.Fault{Marker: "INCR"}

// refusalOfDate is the reply of a server whose time is now.
func refusalOfDate(now time.Time) string {
	return fmt.Sprintf("-IDEXPIRED this request ID's date is forgotten; this attempt changed nothing, but an earlier one may have run (time %d, era 0)\r\n", now.UnixMilli())
}

var checks = map[string]func(bench){
	"replies are the bare library's": func(b bench) {
		tours := b.obey(b.order("compare"))
		if len(tours) < 4 {
			b.Fatalf("the tours gave %q", tours)
		}
		for i := 0; i < len(tours); i += 2 {
			if tours[i] != tours[i+1] {
				b.Errorf("the bare library gave\n%s\nand the adapted one\n%s", tours[i], tours[i+1])
			}
		}
	},
	"commands go straight to their node": func(b bench) {
		before := b.proxies.Redirects.Load()
		for i := range 10 {
			key := fmt.Sprint(b.Name(), i)
			b.expect(b.order("calls", "RPUSH "+key+" a", "IFVERSION 0 LMPOP 1 "+key+" LEFT", "ZINTERCARD 1 {"+key+"}z"), "1 -CONFLICT.* 0")
			b.expect(b.order("block", "LLEN "+key, "DEL "+key), "1 1")
		}
		if redirects := b.proxies.Redirects.Load() - before; redirects != 0 {
			b.Errorf("%d commands went to the wrong node first", redirects)
		}
	},
	"a command whose reply is lost": func(b bench) {
		b.expectDespite(lostWrite, b.order("calls", "INCR @n"), "1")
		b.expectDespite(proxy.Fault{Marker: "INCR", Reply: "-UNKNOWN it may have run\r\n"}, b.order("calls", "INCR @n"), "2")
		b.expectStored("@n", "2")
	},
	"a pop whose reply is lost": func(b bench) {
		b.expect(b.order("calls", "RPUSH @jobs a b c"), "3")
		b.expectDespite(proxy.Fault{Marker: "LPOP"}, b.order("calls", "LPOP @jobs", "LRANGE @jobs 0 -1"), "a b,c")
	},
	"a blocking pop whose reply is lost": func(b bench) {
		keys := "@none @jobs"
		if b.to.mode == "gateway" {
			keys = "none @jobs"
		}
		b.expect(b.order("calls", "BLPOP "+keys+" 0.01"), "(-redis: nil|null|None)")
		pushed := make(chan error)
		time.AfterFunc(50*time.Millisecond, func() { // it may come before the pop or after
			_, err := b.witness.RPush(b.Context(), b.expand("@jobs"), "a", "b", "c")
			pushed <- err
		})
		b.expectDespite(proxy.Fault{Marker: "BLPOP"}, b.order("calls", "BLPOP "+keys+" 0", "LRANGE @jobs 0 -1"), ".*jobs.*a.* b,c")
		if err := <-pushed; err != nil {
			b.Fatal(err)
		}
		b.expect(b.order("calls", "BLMPOP 0 2 "+keys+" LEFT", "BLMOVE @jobs @taken LEFT LEFT 0"), ".*jobs.*b.* c")
	},
	"an entry and a delivery whose replies are lost": func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "XADD"}, b.order("calls", "XADD @s 1-* job a", "XADD @s 1-* job b"), "1-0 1-1")
		b.expect(b.order("calls", "XLOAD @s GROUP streams 0 0", "XLEN @s"), "OK 2")
		b.expectDespite(proxy.Fault{Marker: "XREADGROUP"}, b.order("calls", "XREADGROUP GROUP streams c COUNT 1 BLOCK 0 STREAMS @s >"), `(.*1-0.*|\[object Object\])`)
		b.expect(b.order("calls", "XACK @s streams 1-0", "XACK @s streams 1-1"), "1 0")
	},
	"a pipeline whose replies are lost": func(b bench) {
		b.expectDespite(lostWrite, b.order("pipeline", "INCR @n", "INCR @n", "INCR "+b.Name(), "INCR @n"), "1 2 1 3")
		b.expectStored("@n", "3")
	},
	"a repeated read sees no later write": func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "LLEN"}, b.order("pipeline", "LLEN @l", "RPUSH @l a", "LLEN @l", "RPUSH @l b"), "0 1 1 2")
		b.expectDespite(proxy.Fault{Marker: "LRANGE"}, b.order("pipeline", "LRANGE @l 0 -1", "DEL @l"), "a,b 1")
	},
	"no write runs behind a read that was too large": func(b bench) {
		b.expect(b.order("calls", "SET @n 1"), "OK")
		b.expectDespite(proxy.Fault{Marker: "GET", Reply: "-OOM the reply does not fit\r\n"}, b.order("pipeline", "GET @n", "DEL @n"), "-OOM .*")
		b.expectStored("@n", "1")
	},
	"a pipeline is declared": func(b bench) {
		b.expect(b.order("calls", "INCR @n"), "1")
		b.proxies.TakeRequests()
		b.expect(b.order("pipeline", "INCR @n", "INCR @n", "STRLEN @n"), "2 3 1")
		if sent := b.proxies.TakeRequests(); !strings.Contains(sent, "PIPELINE\r\n$1\r\n3\r\n*4\r\n$4\r\nONCE") {
			b.Errorf("the client sent %q", sent)
		}
	},
	"a pipeline of several rounds": func(b bench) {
		const length = 9000
		commands := make([]string, length)
		for i := range commands {
			commands[i] = "INCR @n"
		}
		replies := b.obey(b.order("pipeline", commands...))
		for i := range length {
			if len(replies) != length || replies[i] != fmt.Sprint(i+1) {
				b.Fatalf("reply %d of %d is %q", i+1, len(replies), replies[i])
			}
		}
	},
	"a block whose reply is lost": func(b bench) {
		b.expectDespite(lostWrite, b.order("block", "INCR @n", "INCR @n"), "1 2")
		b.expectDespite(lostWrite, b.order("block", "ECHO first", "INCR @n"), "first 3")
		b.expectStored("@n", "3")
	},
	"a block across slots runs once at a gateway, and fails at once at nodes": func(b bench) {
		if b.to.mode == "gateway" {
			a, c := b.Name()+"a", b.Name()+"c"
			b.expectDespite(lostWrite, b.order("block", "INCR "+a, "STRICT INCR "+c, "INCR @"), "1 1 1")
			b.expectDespite(lostWrite, b.order("watched", "EXISTS @", "INCR "+a, "INCR "+c), "2 2")
			b.expectDespite(lostWrite, b.order("watched", "SET @ 10", "INCR "+a, "INCR "+c), "conflict")
			b.expect(b.order("block", "INCR "+a, "STRICT RPUSH "+c+" x"), "-.*WRONGTYPE.*")
			b.expectStored(a, "2")
			b.expect(b.order("calls", "RPUSH @jobs x y"), "2")
			b.expectDespite(proxy.Fault{Marker: "RPOPLPUSH"}, b.order("calls", "RPOPLPUSH @jobs taken"+a, "LRANGE @jobs 0 -1"), "y x")
			return
		}
		b.proxies.TakeRequests()
		b.expect(b.order("block", "INCR a", "INCR b", "INCR c"), "-.*(CROSSSLOT|EXECABORT|one slot).*")
		if attempts := strings.Count(b.proxies.TakeRequests(), "MULTI"); attempts > 1 {
			b.Errorf("it was sent %d times", attempts)
		}
	},
	"a watched block whose reply is lost": func(b bench) {
		b.expectDespite(lostWrite, b.order("watched", "EXISTS @", "INCR @"), "1")
		b.expectDespite(lostWrite, b.order("watched", "SET @ 10", "INCR @"), "conflict")
		b.expect(b.order("block", "INCR @"), "11")
		if b.to.String() == "node-redis/cluster" {
			b.expectDespite(lostWrite, b.order("watchedAtNode", "EXISTS @", "INCR @"), "12")
			b.expect(b.order("watchedAtNode", "SET @ 20", "INCR @"), "conflict")
		}
	},
	"another caller's block does not end a watch": func(b bench) {
		if to := b.to.String(); to == "ioredis/cluster" || to == "node-redis/cluster" {
			b.expect(b.order("calls", "WATCH @", "SET @ 10"), "OK OK")
			b.expect(b.order("block", "INCR elsewhere"), "-.*CROSSSLOT.*")
			b.expect(b.order("block", "INCR @"), "conflict|-.*watched keys has been changed")
			b.expect(b.order("block", "INCR @"), "11")

			b.expect(b.order("calls", "WATCH @", "WATCH elsewhere", "SET @ 15"), "OK OK OK")
			b.expect(b.order("block", "INCR elsewhere"), "-.*CROSSSLOT.*")
			b.expect(b.order("block", "EXISTS nowhere"), "0")
			b.expect(b.order("block", "INCR @"), "conflict|-.*watched keys has been changed")
		}
		if b.to.String() == "node-redis/cluster" {
			b.expect(b.order("blocksAtNode", "SET @ 20", "INCR elsewhere", "INCR @", "INCR @"), "-.*CROSSSLOT.* conflict 21")
		}
	},
	"an event that is delivered twice": func(b bench) {
		for _, o := range []order{b.order("calls", "INCR @a"), b.order("pipeline", "INCR @b", "INCR @c"), b.order("block", "INCR @d", "INCR @e")} {
			o.ID = client.NewRequestID(time.Now(), "match")
			b.expect(o, "1( 1)?")
			b.expect(o, "1( 1)?")
		}
		spelled := "ONCE " + client.NewRequestID(time.Now(), "match") + " INCR @f"
		b.expect(b.order("calls", spelled, spelled, "INCR @f"), "1 1 2")
		expired := b.order("calls", "INCR @a")
		expired.ID = client.NewRequestID(time.Now().Add(-time.Hour), "old")
		b.expect(expired, "-IDEXPIRED.*")
	},
	"events that are queued under their own IDs": func(b bench) {
		first, second := client.NewRequestID(time.Now(), "first"), client.NewRequestID(time.Now(), "second")
		batch, block := b.order("pipeline", "INCR @n", "INCRBY @n 10", "INCRBY @n 100"), b.order("block", "INCR @m", "INCR @m")
		batch.IDs, block.IDs = []string{first, second}, []string{first}
		b.expect(batch, "1 11 111")
		b.expect(batch, "1 11 211")
		b.expect(block, "1 2")
		b.expect(block, "1 2")
		block.IDs = batch.IDs
		b.expect(block, "-.*a block has one request ID.*")
		b.expectStored("@m", "2")
	},
	"a library's own scripts run once under their IDs": func(b bench) {
		scripts := b.order("scripts", "DEFINE return(redis.call('INCR',KEYS[1]))--@")
		scripts.IDs = []string{client.NewRequestID(time.Now(), "queued"), ""}
		b.expectDespite(lostWrite, scripts, "1 2 3")
		b.expect(scripts, "4 2 5")
		b.expectStored("@", "5")
	},
	"a walk in a pipeline sees no later write": func(b bench) {
		for i := range 8 {
			key := fmt.Sprintf("walked:%s:%d", b.to, i)
			b.expect(b.order("pipeline", "INCR "+key, "KEYS "+key, "DEL "+key), "1 "+key+" 1")
		}
	},
	"an ID that is refused for its date is replaced": func(b bench) {
		refusal := refusalOfDate(time.Now())
		b.expectDespite(proxy.Fault{Marker: "EXPIRE", Reply: refusal}, b.order("calls", "EXPIRE @absent 10"), "(0|False)")
	},
	"a write whose date is refused never runs behind a later one": func(b bench) {
		misleading := refusalOfDate(time.Now().Add(-time.Hour))
		misled, pushes := b.order("calls", "EXPIRE @absent 10"), b.order("pipeline", "RPUSH @l a", "RPUSH @l b")
		misled.ID = client.NewRequestID(time.Now(), "misled")
		pushes.IDs = []string{"", misled.ID}
		b.expectDespite(proxy.Fault{Marker: "EXPIRE", Reply: misleading}, misled, "-IDEXPIRED.*")
		b.expect(pushes, "(1 2|-IDEXPIRED.*)") // the first if it has just asked for the time again
	},
	"a write that stays in doubt names its ID": func(b bench) {
		impatient := b.impatient()
		b.proxies.Inject(proxy.Fault{Marker: "INCR", Times: 1000})
		again := b.order("calls", "INCR @n")
		again.ID = impatient.expect(again, "unknown (.*)")
		impatient.expect(b.order("pipeline", "STRLEN @m", "INCR @m"), "(.* )?unknown .*") // the read's error must not hide it
		b.proxies.Inject(proxy.Fault{})
		b.expect(again, "1")
		b.expectStored("@n", "1")
	},
}
