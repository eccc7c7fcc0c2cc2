package queues

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// delivered is the reply of a read that finds one entry.
func delivered(key, id string) string { return "*[" + inStream(key, id) + "]" }

func inStream(key, id string) string { return fmt.Sprintf(`*[%q *[*[%q *["f" "v"]]]]`, key, id) }

func TestBlockingReadsOfStreams(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	check := func(name string, test func(t *testing.T, open func() *plain)) { atEachDoor(t, cluster, name, test) }

	check("an entry goes to every reader, and to the senior member of each group", func(t *testing.T, open func() *plain) {
		open().send("XADD q 1 f v", "XGROUP CREATE q g $", "XGROUP CREATE q h $").expect(`"1-0"`, "+OK", "+OK")
		var waiters []*plain
		for i, read := range []string{
			"XREAD BLOCK 0 STREAMS q $", "XREAD BLOCK 0 STREAMS {q}absent q $ 1", "XREADGROUP GROUP g ann BLOCK 0 STREAMS q >",
			"XREADGROUP GROUP h ann BLOCK 0 STREAMS q >", "XREADGROUP GROUP g bob BLOCK 0 STREAMS q >", "XREAD BLOCK 0 STREAMS q 2",
		} {
			waiters = append(waiters, open().send(read))
			awaitParked(t, cluster, i+1)
		}
		open().send("XADD q 2 f v").expect(`"2-0"`)
		for _, waiter := range waiters[:4] {
			waiter.expect(delivered("q", "2-0"))
		}
		open().send("EVAL return(redis.call('xadd','q',3,'f','v')) 1 {q}").expect(`"3-0"`)
		for _, waiter := range waiters[4:] {
			waiter.expect(delivered("q", "3-0"))
		}
	})
	check("a burst is shared out", func(t *testing.T, open func() *plain) {
		open().send("XGROUP CREATE q g $ MKSTREAM").expect("+OK")
		var waiters []*plain
		for i := range 3 {
			waiters = append(waiters, open().send(fmt.Sprintf("XREADGROUP GROUP g c%d COUNT 1 BLOCK 0 STREAMS q >", i)))
			awaitParked(t, cluster, i+1)
		}
		open().send("XLOAD q ENTRY 1 1 f v ENTRY 2 1 f v ENTRY 3 1 f v").expect("+OK")
		for i, waiter := range waiters {
			waiter.expect(delivered("q", fmt.Sprint(i+1, "-0")))
		}
	})
	check("the end of its stream or group ends a consumer's wait, and no other", func(t *testing.T, open func() *plain) {
		reader := open().send("XREAD BLOCK 0 STREAMS q $")
		for end, want := range map[string]string{"DEL q": "-NOGROUP", "XGROUP DESTROY q g": "-NOGROUP", "SET q 1": "-WRONGTYPE", "FLUSHALL": "-NOGROUP"} {
			consumer := open().send("DEL q", "XGROUP CREATE q g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS q >").expect(":", "+OK")
			awaitParked(t, cluster, 2)
			open().send(end).expect("")
			consumer.expect(want)
		}
		open().send("DEL q", "XADD q 1 f v").expect(":", `"1-0"`)
		reader.expect(delivered("q", "1-0"))
	})
	check("mistakes, blocks, scripts and pending entries do not wait", func(_ *testing.T, open func() *plain) {
		open().send("XREAD BLOCK -1 STREAMS q 0", "XREAD BLOCK 0 STREAMS q x", once("XREAD BLOCK 0 STREAMS q $"), "MULTI", "XREAD BLOCK 0 STREAMS q $", "EXEC",
			"EVAL return(redis.call('xread','block',0,'streams','q',0)) 1 q", "XGROUP CREATE q g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS q 0").
			expect("-ERR timeout is negative", "-ERR Invalid stream ID", "-ERR XREAD with BLOCK", "+OK", "+QUEUED", "*[_]", "_", "+OK", `*[*["q" *[]]]`)
	})
	check("a poll keeps its place in a pipeline", func(_ *testing.T, open func() *plain) {
		p := open()
		for range 20 {
			p.send("XLOAD q ENTRY 1 1 f v GROUP g 0 0", "XREADGROUP GROUP g c STREAMS q >", "XACK q g 1", "DEL q").expect("+OK", delivered("q", "1-0"), ":1", ":1")
		}
	})
	check("an empty poll is not logged", func(t *testing.T, open func() *plain) {
		p := open().send("XLOAD q CONSUMER g c 0 0").expect("+OK")
		expectUnlogged(t, cluster, p, "XREAD STREAMS q 0", "XREAD BLOCK 1 STREAMS q $", "XREADGROUP GROUP g c STREAMS q >", "XREADGROUP GROUP g c BLOCK 1 STREAMS q >")
	})
	check("a request ID gives one delivery to all its attempts", func(t *testing.T, open func() *plain) {
		read := once("XREADGROUP GROUP g c BLOCK 0 STREAMS q >")
		open().send("XGROUP CREATE q g $ MKSTREAM").expect("+OK")
		first, second := open().send(read), open().send(read)
		awaitParked(t, cluster, 2)
		open().send("XADD q 1 f v").expect(`"1-0"`)
		first.expect(delivered("q", "1-0"))
		second.expect(delivered("q", "1-0"))
		open().send("XADD q 2 f v", read, "XPENDING q g").expect(`"2-0"`, delivered("q", "1-0"), "*[:1 ")
	})
}

// awaitParked is awaitWaiters that also outlasts the first attempt of each waiter for q, which may run before it is parked.
func awaitParked(t *testing.T, cluster *testcluster.Cluster, want int) {
	t.Helper()
	awaitWaiters(t, cluster, want)
	p := connect(t, cluster.Primary("q"))
	for range 2 {
		p.send("INCR {q}commits").expect(":")
	}
}

func expectUnlogged(t *testing.T, cluster *testcluster.Cluster, p *plain, polls ...string) {
	t.Helper()
	const rounds = 100
	for _, poll := range polls {
		before := figure(t, "log_appended_bytes_total", cluster.Primary("q"))
		p.send(slices.Repeat([]string{poll}, rounds)...).expect(slices.Repeat([]string{"_"}, rounds)...)
		if logged := figure(t, "log_appended_bytes_total", cluster.Primary("q")) - before; logged > 10*rounds {
			t.Errorf("%d bytes were logged for %s", logged, poll)
		}
	}
}

func TestStreamsAcrossSlots(t *testing.T) {
	cluster := startCluster(t)
	open := func() *plain { return connect(t, cluster.Gateway) }
	const poll, wait = "XREADGROUP GROUP g c STREAMS q b > >", "XREADGROUP GROUP g c BLOCK 0 STREAMS q b > >"
	both := "*[" + inStream("q", "1-0") + " " + inStream("b", "2-0") + "]"
	p := open().send("XADD q 1 f v", "XADD b 2 f v", "XGROUP CREATE q g 0", "XREAD STREAMS q absent b 0 0 0").expect(`"1-0"`, `"2-0"`, "+OK", both)
	p.send(poll, "XGROUP CREATE b g 0", "XREADGROUP GROUP g other STREAMS q b > >", poll).expect("-NOGROUP", "+OK", both, "_")
	p.send("MULTI", "XREAD STREAMS q b 0 0", "EXEC", once("XREAD STREAMS q b 0 0")).expect("+OK", "+QUEUED", "*["+both+"]", both)
	open().send("HELLO 3", "XREAD STREAMS q b 0 0").expect("%", `%["q" *[*["1-0" *["f" "v"]]] "b" *[*["2-0"`)
	expectUnlogged(t, cluster, p, poll, "XREAD STREAMS q b $ $", "XREADGROUP GROUP g c BLOCK 1 STREAMS q b > >")

	for i, read := range []string{"XREAD BLOCK 0 STREAMS q b $ $", wait, once(strings.Replace(wait, " c ", " new ", 1))} {
		id := fmt.Sprint(3+i, "-0")
		waiter := open().send("XGROUP SETID b g $", read).expect("+OK")
		awaitWaiters(t, cluster, 2)
		p.send("XADD b " + id + " f v").expect(`"` + id)
		waiter.expect(delivered("b", id))
		awaitWaiters(t, cluster, 0)
	}

	ids := p.send("MULTI", "XADD {q}now * f v", "XADD {b}now * f v", "EXEC").expect("+OK", "+QUEUED", "+QUEUED").read()
	for i, id := range strings.Fields(strings.Trim(ids, "*[]")) {
		p.send("XRANGE {" + "qb"[i:i+1] + "}now - +").expect("*[*[" + id)
	}

	whole := p.send("XDEL b 4", "XGROUP CREATE b idle 0", "XINFO STREAM b FULL").expect(":1", "+OK").read()
	_, whole, _ = strings.Cut(whole, "last-generated-id")
	p.send("COPY b copy", "RENAME b renamed", "XLOAD empty", "RENAME empty b", "TYPE b").expect(":1", "+OK", "+OK", "+OK", "+stream")
	for _, key := range []string{"copy", "renamed"} {
		if got := p.send("XINFO STREAM " + key + " FULL").read(); !strings.HasSuffix(got, whole) {
			t.Errorf("%s is %s, not %s", key, got, whole)
		}
	}
}

// readNumbers runs a read of streams, and returns the ID and the value of each entry.
func readNumbers(ctx context.Context, c *client.Client, read ...any) (ids, numbers []string, err error) {
	reply, err := c.Do(ctx, read...)
	if err != nil {
		return nil, nil, err
	}
	var collect func(resp.Value)
	collect = func(v resp.Value) {
		if len(v.Elements) == 2 && v.Elements[1].Field("n").Kind == resp.Bulk {
			ids, numbers = append(ids, v.Elements[0].Text()), append(numbers, v.Elements[1].Field("n").Text())
		}
		for _, element := range v.Elements {
			collect(element)
		}
	}
	value, err := resp.ParseValue(reply)
	collect(value)
	return ids, numbers, err
}

func TestEachEntryIsAddedAndDeliveredOnceWhileThePrimaryDies(t *testing.T) {
	const producers, each = 8, 150
	cluster := startCluster(t)
	c := dialClient(t, cluster)
	connect(t, cluster.Gateway).send("XLOAD q GROUP g 0 0", "XLOAD b GROUP g 0 0").expect("+OK", "+OK")
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()

	var running sync.WaitGroup
	consumed, followed := make(chan string, 2*producers*each), make(chan string, 2*producers*each)
	read := func(into chan<- string, command func(last string) []any) {
		for last := "$"; ctx.Err() == nil; {
			ids, numbers, err := readNumbers(ctx, c, command(last)...)
			if err != nil && ctx.Err() == nil {
				t.Error(err)
				stop()
			}
			for i := range ids {
				last = ids[i]
				into <- numbers[i]
			}
		}
	}
	running.Go(func() {
		read(followed, func(last string) []any { return []any{"XREAD", "BLOCK", 0, "STREAMS", "q", last} })
	})
	awaitWaiters(t, cluster, 1)
	for i, streams := range []string{"q >", "q >", "q >", "b q > >"} {
		running.Go(func() {
			read(consumed, func(string) []any {
				return []any{"XREADGROUP", "GROUP", "g", i, "COUNT", 2, "BLOCK", 0, "STREAMS", strings.Fields(streams)}
			})
		})
	}
	for producer := range producers {
		running.Go(func() {
			for i := range each {
				if _, err := c.Do(ctx, "XADD", "q", "*", "n", producer*each+i); err != nil && ctx.Err() == nil {
					t.Error(err)
					stop()
				}
			}
		})
	}

	primary := cluster.Primary("q")
	for _, numbers := range []chan string{consumed, followed} {
		for seen := map[string]bool{}; len(seen) < producers*each && !t.Failed(); {
			select {
			case number := <-numbers:
				if seen[number] {
					t.Errorf("%s came twice", number)
				}
				seen[number] = true
			case <-ctx.Done():
				t.Errorf("only %d entries came", len(seen))
			}
			if len(seen) == each && primary.Running() {
				primary.Kill()
			}
		}
	}
	stop()
	running.Wait()
	total := fmt.Sprint(":", producers*each)
	connect(t, cluster.Gateway).send("XLEN q", "XPENDING q g").expect(total, "*["+total+" ")
}

func TestAStreamOutlastsAMoveAndARestore(t *testing.T) {
	cluster := startCluster(t)
	const fill = "for i = 1, 3000 do redis.call('xadd', 'q', i, 'f', ('v'):rep(i % 700)) end return 1"
	if _, err := dialClient(t, cluster).Do(t.Context(), "EVAL", fill, 1, "q"); err != nil {
		t.Fatal(err)
	}
	p := connect(t, cluster.Gateway).send("XGROUP CREATE q g 0", "XREADGROUP GROUP g c COUNT 2000 STREAMS q >", "XDEL q 7").expect("+OK", "*[", ":1")
	reader := connect(t, cluster.Gateway).send("XREAD BLOCK 0 STREAMS q $")
	awaitWaiters(t, cluster, 1)
	cluster.MustRun("move", "--key", "q", "--to", cluster.Locate("q").Backups[0])
	p.eventually(once("XADD q 3001 f v"), `"3001-0"`)
	reader.expect(delivered("q", "3001-0"))

	const describe = "XINFO STREAM q FULL COUNT 0"
	whole, dir := p.send(describe).read(), t.TempDir()
	cluster.MustRun("backup", dir)
	for _, restore := range [][]string{{"restore", dir}, {"restore", dir, "--match", "q", "--yes"}} {
		p.send("FLUSHALL").expect("+OK")
		cluster.MustRun(restore...)
		p.eventually("XLEN q", ":3000")
		p.send(describe).expect(whole)
	}
}
