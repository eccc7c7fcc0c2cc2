package queues

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestBlockingPops(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	check := func(name string, test func(t *testing.T, open func() *plain)) { atEachDoor(t, cluster, name, test) }

	check("waiters are served in order, before a later pop", func(t *testing.T, open func() *plain) {
		var waiters []*plain
		for i := range 3 {
			waiters = append(waiters, open().send("BLPOP {q}other q 0"))
			awaitWaiters(t, cluster, i+1)
		}
		open().send("RPUSH q 0 1 2 3", "LPOP q").expect(":4", `"3"`)
		for i, waiter := range waiters {
			waiter.expect(fmt.Sprintf(`*["q" "%d"]`, i))
		}
	})
	check("any write that fills a key wakes its waiter", func(t *testing.T, open func() *plain) {
		for _, c := range [][]string{
			{"BRPOP q 0", `*["q" "a"]`, "RPUSH {q}x a", "RENAME {q}x q"},
			{"BLMPOP 0 1 q LEFT COUNT 5", `*["q" *["1" "2"]]`, "RPUSH {q}x 2 1", "SORT {q}x STORE q"},
			{"BZPOPMIN q 0", `*["q" "m" "2"]`, "ZADD {q}z 2 m", "ZUNIONSTORE q 1 {q}z"},
			{"BLPOP q 0", `*["q" "b"]`, "SET q text", "RPUSH q a", "DEL q", "MULTI", "RPUSH q a", "DEL q", "EXEC", "RPUSH q b"},
			{"BZMPOP 0 1 q MAX", `*["q" *[*["m" "1"]]]`, "EVAL redis.call('zadd','q',1,'m') 1 {q}"},
		} {
			waiter := open().send(c[0])
			awaitWaiters(t, cluster, 1)
			open().send(c[2:]...).expect(make([]string, len(c)-2)...)
			waiter.expect(c[1])
		}
	})
	check("a block that fills two lists serves them in the order of its pushes", func(t *testing.T, open func() *plain) {
		for _, c := range [][]string{
			{"q", "{q}b", "BLPOP q 0", "BLPOP q {q}b 0"},
			{"{q}b", "q", "BLPOP {q}b q 0", "BLPOP {q}b q 0"},
			{"q", "{q}b", "BLPOP q {q}b 0", "BLPOP {q}b 0", "BLPOP {q}b q 0"},
		} {
			var waiters []*plain
			for i, pop := range c[2:] {
				waiters = append(waiters, open().send(pop))
				awaitWaiters(t, cluster, i+1)
			}
			open().send("MULTI", "RPUSH q x", "RPUSH {q}b x", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "*[:1 :1]")
			for i, key := range c[:2] {
				waiters[i].expect(`*["` + key + `" "x"]`)
			}
		}
	})
	check("a reader gets an entry that the next write removes", func(t *testing.T, open func() *plain) {
		for _, next := range []string{"XADD q MAXLEN 1 1-2 f v", "XDEL q 1-1", "DEL q"} {
			open().send("DEL q").expect(":")
			reader := open().send("XREAD BLOCK 0 STREAMS q $")
			awaitWaiters(t, cluster, 1)
			open().send("EXISTS q").expect(":0") // by now its first look has been confirmed too
			open().send("XADD q 1-1 f v", next, "XADD q 1-3 f v").expect(`"1-1"`, "", `"1-3"`)
			reader.expect(`*[*["q" *[*["1-1"`)
		}
	})
	check("a script wakes only the waiters of what it has pushed", func(t *testing.T, open func() *plain) {
		first := open().send("BLPOP q 0")
		awaitWaiters(t, cluster, 1)
		second := open().send("BLPOP q {q}b 0")
		awaitWaiters(t, cluster, 2)
		open().send("EVAL redis.call('set','{q}b',1);redis.call('rpush','q','x') 2 q {q}b").expect("_")
		first.expect(`*["q" "x"]`)
		open().send("DEL {q}b", "RPUSH q y").expect(":1", ":1")
		second.expect(`*["q" "y"]`)
	})
	check("moves follow each other", func(t *testing.T, open func() *plain) {
		first, second := open().send("BLMOVE q {q}b LEFT RIGHT 0"), open().send("BRPOPLPUSH {q}b {q}c 0")
		awaitWaiters(t, cluster, 2)
		open().send("RPUSH q job", "LRANGE {q}c 0 -1").expect(":1", `*["job"]`)
		first.expect(`"job"`)
		second.expect(`"job"`)
	})
	check("a wait outlasts the deadline of a pipeline, and holds up the rest", func(_ *testing.T, open func() *plain) {
		open().send("INCR {q}n", "BLPOP q 2", "RPUSH q a", "BLPOP q 2").expect(":1", "_", ":1", `*["q" "a"]`)
	})
	check("mistakes, blocks and scripts do not wait", func(_ *testing.T, open func() *plain) {
		open().send("BLPOP q -1", "BLMOVE q q UP DOWN 0", "MULTI", "BLPOP q 0", "EXEC", "EVAL return(redis.call('blpop','q',0)) 1 q", "SET q 1", "BLPOP q 0").
			expect("-ERR timeout is negative", "-ERR syntax", "+OK", "+QUEUED", "*[_]", "_", "+OK", "-WRONGTYPE")
		open().send("BLPOP " + strings.Repeat("q ", 1025) + "0").expect("-ERR a blocking command may wait for 1024")
	})
	check("an empty poll is not logged", func(t *testing.T, open func() *plain) {
		p, before := open(), figure(t, "log_appended_bytes_total", cluster.Primary("q"))
		const rounds = 100
		polls := slices.Repeat([]string{"RPOP q", "LPOP q 5", "LMOVE q {q}b LEFT LEFT", "ZMPOP 1 q MIN", "BRPOP q 0.001"}, rounds)
		p.send(polls...).expect(slices.Repeat([]string{"_"}, len(polls))...)
		if logged := figure(t, "log_appended_bytes_total", cluster.Primary("q")) - before; logged > 10*rounds {
			t.Errorf("%d bytes were logged", logged)
		}
	})
	check("a request ID gives one element to all its attempts, or none", func(t *testing.T, open func() *plain) {
		pop, late := once("BLPOP q 0"), once("BLPOP q 0.01")
		open().send(late).expect("_")
		first, second := open().send(pop), open().send(pop)
		awaitWaiters(t, cluster, 2)
		open().send("RPUSH q a").expect(":1")
		first.expect(`*["q" "a"]`)
		second.expect(`*["q" "a"]`)
		open().send(pop, "RPUSH q b", pop, late, "LLEN q").expect(`*["q" "a"]`, ":1", `*["q" "a"]`, "_", ":1")
	})
	check("a client that has hung up takes nothing", func(t *testing.T, open func() *plain) {
		gone := open().send("BLPOP q 0", "DEL q")
		awaitWaiters(t, cluster, 1)
		_ = gone.Close()
		awaitWaiters(t, cluster, 0)
		open().send("RPUSH q a", "LLEN q").expect(":1", ":1")
	})
}

func TestAnElementStaysIfItsClientLeavesBeforeTheCommit(t *testing.T) {
	cluster := startCluster(t)
	primary := cluster.Primary("q")
	others := slices.DeleteFunc(slices.Concat(cluster.Controllers, cluster.Nodes), func(p *testcluster.Process) bool { return p == primary })
	leavers := []*plain{connect(t, primary).send("BLPOP q 0"), connect(t, cluster.Gateway).send("HELLO 3").expect("%").send("BZPOPMIN {q}z 0")}
	awaitWaiters(t, cluster, 2)
	for _, other := range others {
		other.Pause()
	}
	pusher := connect(t, primary).send("MULTI", once("RPUSH q a"), "ZADD {q}z 1.5 m", "EXEC")
	figure(t, "blocked_clients", primary) // the core has had a turn
	for _, leaver := range leavers {
		_ = leaver.Close()
	}
	figure(t, "blocked_clients", primary, cluster.Gateway)
	for _, other := range slices.Backward(others) {
		other.Resume()
	}
	pusher.expect("+OK")
	connect(t, cluster.Gateway).send("BLPOP q 0", "BZPOPMIN {q}z 0").expect(`*["q" "a"]`, `*["{q}z" "m" "1.5"]`)
}

func TestAHangUpNeitherRevivesAListNorDropsItsExpiry(t *testing.T) {
	cluster := startCluster(t)
	primary := cluster.Primary("q")
	var leavers []*plain
	var writes []string
	for i, door := range []*testcluster.Process{primary, cluster.Gateway} {
		deleted, expiring := fmt.Sprint("{q}deleted", i), fmt.Sprint("{q}expiring", i)
		leavers = append(leavers, connect(t, door).send("BLPOP "+deleted+" 0"), connect(t, door).send("BLPOP "+expiring+" 0"))
		writes = append(writes, "RPUSH "+deleted+" a", "RPUSH "+expiring+" a", "EXPIREAT "+expiring+" 9999999999")
	}
	awaitWaiters(t, cluster, len(leavers))
	pusher := connect(t, primary)
	withoutCommits(cluster, primary, func() {
		pusher.send(slices.Concat([]string{"MULTI", once("SET q 1")}, writes, []string{"EXEC", once("DEL {q}deleted0 {q}deleted1")})...)
		figure(t, "blocked_clients", primary) // the core has had a turn
		for _, leaver := range leavers {
			_ = leaver.Close()
		}
	})
	pusher.expect(make([]string, len(writes)+2)...).expect("*[", ":")
	awaitWaiters(t, cluster, 0)
	connect(t, cluster.Gateway).send("BLPOP {q}deleted0 {q}deleted1 0.2", "EXPIRETIME {q}expiring0", "EXPIRETIME {q}expiring1").
		expect("_", ":9999999999", ":9999999999")
}

func TestBlockingAcrossSlots(t *testing.T) {
	cluster := startCluster(t)
	open := func() *plain { return connect(t, cluster.Gateway) }
	open().send("RPUSH b 1", "RPUSH {a}c 2", "BLPOP a b {a}c 0", "BLMPOP 0 2 b {a}c LEFT", "BRPOP a b 0.01", "BRPOP a b soon").
		expect(":1", ":1", `*["b" "1"]`, `*["{a}c" *["2"]]`, "_", "-ERR timeout is not")

	first := open().send("BRPOP a b 0")
	awaitWaiters(t, cluster, 2)
	pop := once("BRPOP a b 0")
	second := open().send(pop)
	awaitWaiters(t, cluster, 4)
	open().send("LPUSH b 1").expect(":1")
	first.expect(`*["b" "1"]`)
	open().send("MULTI", "SADD queues b", "LPUSH b 2", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "*[:1 :1]")
	second.expect(`*["b" "2"]`)
	late := once("BRPOP a b 0.01")
	open().send(pop, late, "LPUSH a 3", pop, late, "RPOP a").expect(`*["b" "2"]`, "_", ":1", `*["b" "2"]`, "_", `"3"`)

	awaitWaiters(t, cluster, 0)
	mover := open().send("BLMOVE a b LEFT RIGHT 0")
	awaitWaiters(t, cluster, 1)
	open().send("LPUSH a 4").expect(":1")
	mover.expect(`"4"`).send("LRANGE b 0 -1", "EXISTS a").expect(`*["4"]`, ":0")
}

func TestWaiterAcrossSlotsPrefersItsEarlierKeys(t *testing.T) {
	cluster := startCluster(t)
	for _, normal := range slices.Repeat([]string{"b", "{a}c"}, 3) {
		waiter := connect(t, cluster.Gateway).send("BLPOP a b {a}c 0")
		awaitWaiters(t, cluster, 3)
		connect(t, cluster.Gateway).send("MULTI", once("RPUSH "+normal+" normal"), "RPUSH a urgent", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "*[:1 :1]")
		waiter.expect(`*["a" "urgent"]`).send(once("DEL " + normal)).expect(":1")
		awaitWaiters(t, cluster, 0)
	}
}

func TestWaitersKeepTheirOrderThroughAMoveAndAFailover(t *testing.T) {
	cluster := startCluster(t)
	var waiters []*plain
	for i := range 4 {
		waiters = append(waiters, connect(t, cluster.Gateway).send("BLPOP q 0"))
		awaitWaiters(t, cluster, i+1)
	}
	direct := connect(t, cluster.Primary("q")).send("BLPOP q 0")
	awaitWaiters(t, cluster, 5)
	cluster.MustRun("move", "--key", "q", "--to", cluster.Locate("q").Backups[0])
	direct.expect("-MOVED")

	dead := cluster.Primary("q")
	dead.Kill()
	next, pusher := cluster.Primary("q", dead), dialClient(t, cluster)
	testcluster.Eventually(t, func() error {
		if _, err := pusher.Exists(t.Context(), "q"); err != nil || figure(t, "blocked_clients", next) != len(waiters) {
			return errors.Join(err, errors.New("the waiters have not come to the new primary"))
		}
		return nil
	})
	if _, err := pusher.RPush(t.Context(), "q", "0", "1", "2", "3"); err != nil {
		t.Fatal(err)
	}
	for i, waiter := range waiters {
		waiter.expect(fmt.Sprintf(`*["q" "%d"]`, i))
	}
}

func TestEachJobIsTakenOnceWhileContextsEndAndThePrimaryDies(t *testing.T) {
	cluster := startCluster(t)
	c := dialClient(t, cluster)
	const jobs = 600
	taken := make(chan string, 2*jobs)
	working, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, pop := range slices.Repeat([]client.Command{{"BRPOP", "q", 0}, {"BRPOP", "q", 0.002}, {"BRPOP", "other", "q", 0}}, 3) {
		workers.Go(func() {
			for working.Err() == nil {
				ctx, cancel := context.WithTimeout(working, rand.N(10*time.Millisecond))
				reply, err := c.Do(ctx, pop...)
				cancel()
				for unknown := new(client.UnknownError); errors.As(err, &unknown) && working.Err() == nil; {
					reply, err = c.Once(unknown.RequestID).Do(working, "BRPOP", "q", pop[len(pop)-1])
				}
				if popped, _ := reply.Strings(); len(popped) == 2 {
					taken <- popped[1]
				}
			}
		})
	}
	primary := cluster.Primary("q")
	for job := range jobs {
		if job == jobs/2 {
			workers.Go(primary.Kill)
		}
		push := strings.Fields(once("LPUSH q " + strconv.Itoa(job)))
		testcluster.Eventually(t, func() error {
			_, err := c.Do(t.Context(), push)
			return err
		})
	}
	testcluster.Eventually(t, func() error {
		if len(taken) < jobs {
			return fmt.Errorf("only %d jobs have been taken", len(taken))
		}
		return nil
	})
	stop()
	workers.Wait()
	for seen := map[string]bool{}; len(taken) > 0; {
		job := <-taken
		if seen[job] {
			t.Errorf("job %s was taken twice", job)
		}
		seen[job] = true
	}
}

func TestAWaitOutlastsTheRetentionOfRequestIDs(t *testing.T) {
	cluster := startCluster(t, "TALLOW_ID_RETENTION=3s")
	waiter := connect(t, cluster.Gateway).send("BLPOP q 0")
	connect(t, cluster.Gateway).send("BLPOP {q}other 5", "RPUSH q a").expect("_", ":1")
	waiter.expect(`*["q" "a"]`)
}

func TestAWaiterLeavesAPrimaryThatHasHung(t *testing.T) {
	cluster := startCluster(t)
	waiter := connect(t, cluster.Gateway).send("BLPOP q 0")
	awaitWaiters(t, cluster, 1)
	hung := cluster.Primary("q")
	hung.Pause()
	connect(t, cluster.Gateway).eventually(once("RPUSH q a b"), ":2")
	waiter.expect(`*["q" "a"]`)
	hung.Resume()
	awaitWaiters(t, cluster, 0)
	waiter.eventually("LRANGE q 0 -1", `*["b"]`)
}
