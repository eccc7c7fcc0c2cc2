package adapters

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A scene shows one of the rules that the Go client and all the adapters share.
type scene struct {
	name string
	// only and except are patterns for the targets, where some lack what the scene needs.
	only, except string
	play         func(bench)
}

func (s scene) suits(to target) bool {
	matches := func(pattern string) bool { return regexp.MustCompile(pattern).MatchString(to.String()) }
	return matches(s.only) && (s.except == "" || !matches(s.except))
}

// playAll plays a scene with all targets at once, since many of them mostly wait.
func (s scene) playAll(t *testing.T, cluster *testcluster.Cluster) {
	seed, witness := cluster.Nodes[0].Addr, dialWitness(t, cluster)
	var running sync.WaitGroup
	defer running.Wait()
	for _, to := range append(targets(cluster, seed), newTarget("go-client", "cluster", seed)) {
		if !s.suits(to) {
			continue
		}
		running.Go(func() {
			t.Run(to.String(), func(t *testing.T) {
				proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
				to.proxies = proxies.Addresses
				s.play(bench{t, to, to.connect(t), proxies, witness})
			})
		})
	}
}

func TestRules(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	if _, err := dialWitness(t, cluster).Do(t.Context(), "ACL", "SETUSER", gameUser, "on", ">"+userPassword, "~*", "&*", "+@all", "-exists", "-set"); err != nil {
		t.Fatal(err)
	}
	for rule, scenes := range map[string][]scene{"one ID": oneID, "true errors": trueErrors, "as bare": asBare, "waits": waits} {
		for _, s := range scenes {
			t.Run(rule+"/"+s.name, func(t *testing.T) { s.playAll(t, cluster) })
		}
	}
}

const (
	countKey      = "return(redis.call('INCR',KEYS[1]))--@"
	countArgument = "EVAL return(redis.call('INCR',ARGV[1])) 0 "
	// gameUser may send anything but EXISTS and SET.
	gameUser = "game"
	always   = 1 << 30
)

// oneID: a call has one request ID for its whole life, and what has none is never repeated.
var oneID = []scene{
	{name: "a script whose first attempt comes late", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: b.expand("@"), Holds: true}, b.order("script", "DEFINE "+countKey), "1")
		b.proxies.Release(b.T)
		b.expectStored("@", "1")
	}},
	{name: "a script that is reported missing never runs", except: "go-client", play: func(b bench) {
		digest := command.DigestOf([]byte(b.expand(countKey)))
		b.expectDespite(proxy.Fault{Marker: "EVALSHA", Holds: true}, b.order("calls", "EVALSHA "+string(digest[:])+" 1 @"), "-NOSCRIPT.*")
		b.expect(b.order("calls", "EVAL "+countKey+" 1 @"), "1")
		b.proxies.Release(b.T)
		b.expectStored("@", "1")
	}},
	{name: "a script without keys", except: "go-client", play: func(b bench) {
		b.expectDespite(lostWrite, b.order("block", "STRLEN @absent", countArgument+"@keyed"), "0 1")
		b.expectStored("@keyed", "1")
		for _, kind := range []string{"calls", "pipeline", "block"} {
			b.expect(b.order(kind, countArgument+"@"+kind), "1")
			b.expectSentOnce("INCR", b.order(kind, countArgument+"@"+kind))
		}
	}},
	{name: "a message", play: func(b bench) {
		b.expectSentOnce("PUBLISH", b.order("calls", "PUBLISH @ news"))
		if b.to.library != "go-client" {
			b.expectSentOnce("PUBLISH", b.order("block", "PUBLISH @ news"))
		}
	}},
	{name: "a flush", play: func(b bench) {
		b.expectSentOnce("FLUSH", b.order("calls", "SCRIPT FLUSH"))
		if b.to.library == "go-client" {
			return
		}
		marker := "FLUSH"
		if to := b.to.String(); to == "go-redis/gateway" || to == "ioredis/cluster" {
			marker = "flush"
		}
		b.expectDespite(proxy.Fault{Marker: marker, Holds: true}, b.order("flush"), "unknown (|None|undefined)")
	}},
	{name: "a watched block keeps its watch", except: "go-client", play: func(b bench) {
		impatient, again := b.impatient(), b.order("block", "DECRBY @ 100")
		b.proxies.Inject(proxy.Fault{Marker: "DECRBY", Holds: true, Times: always})
		again.ID = impatient.expect(b.untilStruck(b.order("watched", "EXISTS @", "DECRBY @ 100")), `unknown (\d.*)`)
		b.proxies.Inject(proxy.Fault{})
		b.expect(b.order("calls", "SET @ 0"), "OK")
		again.ctx = b.Context()
		impatient.expect(again, "conflict|-.*watched keys has been changed")
	}},
	{name: "a watched block that has not run keeps its watch", except: "go-client|redis-py", play: func(b bench) { // redis-py resets a pipeline after any error
		const refusal = "+OK\r\n+QUEUED\r\n+QUEUED\r\n-NOAUTH Authentication required.\r\n"
		b.expect(b.order("calls", "WATCH @"), "OK")
		b.expectDespite(proxy.Fault{Marker: "DECRBY", Holds: true, Reply: refusal}, b.order("block", "DECRBY @ 100"), "-NOAUTH.*")
		b.expect(b.order("calls", "SET @ 0"), "OK")
		b.expect(b.order("block", "INCR @other"), "1")
		b.expect(b.order("block", "DECRBY @ 100"), "conflict|-.*watched keys has been changed")
		b.expect(b.order("block", "DECRBY @ 100"), "-100")
	}},
	{name: "a watch ends with a block that a limit has stopped", except: "go-client|redis-py", play: func(b bench) {
		b.expect(b.order("calls", "WATCH @"), "OK")
		b.expectDespite(proxy.Fault{Marker: "DECRBY", Holds: true, Reply: "+OK\r\n+QUEUED\r\n+QUEUED\r\n-OOM no room\r\n"}, b.order("block", "DECRBY @ 100"), "-OOM.*")
		b.expect(b.order("calls", "SET @ 0"), "OK")
		b.expect(b.order("block", "INCR @"), "1")
	}},
	{name: "a command in several slots", except: "(go-.*|ioredis)/cluster", play: func(b bench) {
		b.expect(b.order("calls", "SET @a old", "SET "+b.neighbour()+" old"), "OK OK")
		again := b.leaveInDoubt(b.neighbour(), b.order("delete", "@a "+b.neighbour()))
		b.expect(again, "2")
		b.expect(b.order("calls", "SET @a new", "SET "+b.neighbour()+" new"), "OK OK")
		b.expect(again, "2")
		b.expectStored("@a", "new")
		b.expectStored(b.neighbour(), "new")
	}},
	{name: "a whole pipeline", except: "go-client|ioredis", play: func(b bench) {
		again := b.leaveInDoubt("INCR", b.order("wholePipeline", "INCR @n", "INCR "+b.neighbour(), "INCR @n"))
		b.expect(again, "1 1 2")
		b.expect(again, "1 1 2")
	}},
	{name: "a whole pipeline with a wait", except: "go-client|ioredis", play: func(b bench) {
		b.expect(b.order("calls", "RPUSH @jobs job1 job2"), "2")
		again := b.leaveInDoubt("BLPOP", b.order("wholePipeline", "BLPOP @jobs 0", "INCR @n", "INCR @n"))
		b.expect(again, ".*job1.* 1 2")
		b.expect(again, ".*job1.* 1 2")
	}},
	{name: "one command's own ID is not the whole pipeline's", except: "go-client|ioredis", play: func(b bench) {
		impatient := b.impatient()
		pop := "ONCE " + client.NewRequestID(time.Now(), "event") + " LPOP @jobs"
		b.proxies.Inject(proxy.Fault{Marker: "LPOP", Times: always})
		impatient.expect(b.untilStruck(b.order("wholePipeline", pop, "PING", "INCR @n", "INCR @n")), "unknown (|None|undefined)")
	}},
	{name: "the brief reads of a whole pipeline", except: "go-client|ioredis", play: func(b bench) {
		b.expect(b.leaveInDoubt("RPUSH", b.order("wholePipeline", "LLEN @", "RPUSH @ a", "LLEN @", "RPUSH @ b", "LLEN @")), "0 1 1 2 2")
	}},
	{name: "a block that a message leads", play: func(b bench) {
		message := "ONCE " + client.NewRequestID(time.Now(), "event") + " PUBLISH @ news"
		b.expect(b.order("block", message, "INCR @"), `0\D+1`)
		b.expect(b.order("block", message, "INCR @"), `0\D+1`)
	}},
	{name: "a block under ONCEKEY", play: func(b bench) {
		token := strings.Repeat("receipt", 20)
		b.expectDespite(lostWrite, b.order("block", "ONCEKEY @ "+token+" KEEP 600", "INCR @"), `\D+1\D*`)
		b.expect(b.order("block", "ONCE "+client.KeptRequestID(token, time.Hour)+" ONCEKEY @", "INCR @"), `\D+1\D*`)
		for range 2 {
			b.expect(b.order("block", "ONCEKEY @ short KEEP 600", "INCR @"), `\D+2\D*`)
		}
	}},
	{name: "a user who may not send EXISTS", play: func(b bench) {
		b.asUser().expectDespite(lostWrite, b.order("block", "PUBLISH @ news", "INCR @"), `0\D+1`)
	}},
	{name: "a blocking pop", play: func(b bench) {
		empty := "@empty"
		if b.to.mode == "gateway" || b.to.library == "go-client" {
			empty = "empty"
		}
		b.expect(b.order("calls", "RPUSH @jobs job1 job2"), "2")
		b.expect(b.leaveInDoubt("BLPOP", b.order("calls", "BLPOP "+empty+" @jobs 0")), ".*job1.*")
		b.expect(b.order("calls", "LLEN @jobs"), "1")
	}},
	{name: "a block that meets a new connection stays whole", only: "ioredis/gateway", play: func(b bench) {
		b.expect(b.order("blockAsSocketFails", "INCR @a", "INCR @b"), "1 1")
		b.expect(b.order("blockBeforeReady", "INCR @a", "INCR @b"), "2 2")
	}},
	{name: "a block that is cut twice", except: "go-client", play: func(b bench) {
		b.proxies.Inject(proxy.Fault{Marker: "MULTI", Holds: true, Times: 2})
		b.expect(b.order("block", slices.Repeat([]string{"INCR @"}, 1000)...), `1 2 [\d ]+ 1000`)
		b.expectStored("@", "1000")
	}},
	{name: "a client that the adapted one makes", except: "go-client", play: func(b bench) {
		event := b.order("derived")
		event.ID = client.NewRequestID(time.Now(), "event")
		b.expect(b.order("calls", "EXISTS @"), "0")
		b.expect(event, "1( 1)*")
		b.expect(event, "1( 1)*")
	}},
}

// trueErrors: an error says whether the write may have run, and a result that was received is never dropped.
var trueErrors = []scene{
	{name: "a script's own error", play: func(b bench) {
		for _, code := range []string{"UNKNOWN_PLAYER", "LOADING_LEVEL", "MOVED_AWAY"} {
			b.expect(b.order("calls", "EVAL return(redis.error_reply('"+code+"\\32bo')) 1 @"), "-"+code+" bo")
		}
	}},
	{name: "a pipeline that fails after a write", except: "go-client|ioredis", play: func(b bench) {
		again := b.leaveInDoubt("LLEN", b.order("wholePipeline", "INCR @n", "PING", "LLEN @l"))
		b.expect(again, "1 .* 0")
	}},
	{name: "a pipeline that follows another caller's failure", only: "node-redis", play: func(b bench) {
		b.expect(b.order("calls", "SETRANGE @long 1000000 x"), "1000001")
		b.expect(b.order("behind", "LCS @long @long", "INCR "+b.stranger(), "INCR @n"), `unknown \d.*`)
		b.expectStored(b.stranger(), "1")
	}},
	{name: "an invalid command without keys stops nothing", except: "go-client", play: func(b bench) { b.expectInvalidPassed("pipeline") }},
	{name: "nor does it leave a pipeline in doubt", only: "redis-py|go-redis", play: func(b bench) { b.expectInvalidPassed("wholePipeline") }},
	{name: "a command that can run only in part", only: "gateway", play: func(b bench) {
		b.expect(b.order("calls", "SET @ 1", "FREEZE @"), "OK .*")
		b.expect(b.order("calls", "UNLINK @ "+b.neighbour()), `unknown \d.*`)
		if count := strings.Count(b.proxies.TakeRequests(), "UNLINK"); count != 1 {
			b.Errorf("it was sent %d times", count)
		}
		b.expect(b.order("calls", "THAW @"), "[^-].*")
	}},
	{name: "a command that the library splits, and that runs only in part", only: "(redis-py.*|node-redis)/cluster", play: func(b bench) {
		b.expect(b.order("calls", "SET @ 1", "SET "+b.neighbour()+" 1", "SET "+b.stranger()+" 1"), "OK OK OK")
		b.expect(b.order("calls", "FREEZE @", "FREEZE "+b.neighbour()), "[^-]+")
		b.expect(b.order("delete", "@ "+b.neighbour()), "-.*FROZEN.*")
		b.expect(b.order("delete", "@ "+b.stranger()), `unknown \d.*`)
		b.expect(b.order("calls", "EXISTS @", "EXISTS "+b.stranger()), "1 0")
		b.expect(b.order("calls", "THAW @", "THAW "+b.neighbour()), "[^-]+")
	}},
	{name: "a command that the library does not split", only: "(go-redis|ioredis)/cluster", play: func(b bench) {
		b.expect(b.order("calls", "SET @ 1", "SET "+b.stranger()+" 1"), "OK OK")
		b.expect(b.order("delete", "@ "+b.stranger()), "-CROSSSLOT.*")
		b.expect(b.order("calls", "EXISTS @", "EXISTS "+b.stranger()), "1 1")
	}},
	{name: "a block that is aborted at its repeat", except: "go-client", play: func(b bench) {
		const aborted = "+OK\r\n-NOPERM not this key\r\n-EXECABORT Transaction discarded because of previous errors.\r\n"
		b.proxies.Inject(proxy.Fault{Marker: "INCR", Times: 1, Next: &proxy.Fault{Marker: "INCR", Holds: true, Reply: aborted, Times: 1}})
		b.expect(b.order("block", "INCR @"), `unknown \d.*`)
	}},
	{name: "a login that is refused at the repeat", except: "ioredis|node-redis", play: func(b bench) {
		b = b.asUser()
		refusal := proxy.Fault{Marker: userPassword, Holds: true, Reply: "-CLUSTERDOWN the users are not known\r\n", Times: 3}
		b.expectDespiteBoth(lostWrite, refusal, b.order("calls", "INCR @"), "1")
		b.expectDespiteBoth(lostWrite, refusal, b.order("pipeline", "INCR @", "INCR @"), "2 3")
		b.expectDespiteBoth(lostWrite, refusal, b.order("block", "INCR @"), "4")
		refusal.Reply = "-ERR not today\r\n"
		b.expectDespiteBoth(lostWrite, refusal, b.order("calls", "INCR @"), `(5|unknown \d.*)`)
		b.expectStored("@", "5")
	}},
	{name: "a password that is wrong at the repeat", play: func(b bench) {
		wrong := proxy.Fault{Marker: userPassword, Garbles: true, Times: 3}
		b.asUser().expectDespiteBoth(lostWrite, wrong, b.order("calls", "INCR @"), `(1|unknown \d.*)`)
		b.expectStored("@", "1")
	}},
	{name: "a conflict whose reply is lost", only: "ioredis|node-redis", play: func(b bench) {
		b.expect(b.order("calls", "SET @ 1"), "OK")
		o := b.order("pipeline", "WATCH @", "INCR @", "MULTI", "DECR @", "EXEC", "INCR @later")
		b.expectDespite(proxy.Fault{Marker: "DECR"}, o, "OK 2 OK QUEUED null 1")
	}},
	{name: "a round that never fits the read timeout", only: "go-redis/cluster", play: func(b bench) {
		b.proxies.Inject(proxy.Fault{Marker: "PIPELINE\r\n$4\r\n4000\r\n", Mutes: true, Times: always})
		b.expect(b.order("wholePipeline", slices.Repeat([]string{"INCR @"}, 4000)...), `1 2 [\d ]+ 3999 4000`)
		b.expectStored("@", "4000")
	}},
	{name: "a cancelled pop", only: "asyncio", play: func(b bench) {
		for _, pop := range [][]string{{"BLPOP @ 0"}, {"LPOP @"}, {"EVAL return(redis.call('lpop',KEYS[1])) 1 @"}, {"LPOP @", "BLPOP @ 0"}} {
			b.expect(b.order("calls", "RPUSH @ job"), "1")
			b.expectDespite(proxy.Fault{Marker: strings.Fields(pop[0])[0], Mutes: true}, b.order("cancel", pop...), ".*job.*")
		}
	}},
	{name: "a pop before another that waits", only: "ioredis|node-redis", play: func(b bench) {
		b.expect(b.order("calls", "RPUSH @ job"), "1")
		b.expect(b.order("race", "BLPOP @ 0", "BLPOP @ 0"), ".*,job")
	}},
}

// asBare: calls keep the order, the arguments and the independence that the bare library gives them.
var asBare = []scene{
	{name: "nothing runs behind a request that was given up", play: func(b bench) {
		impatient, neighbour := b.impatient(), b.neighbour()
		b.proxies.Inject(proxy.Fault{Marker: "doomed", Holds: true, Times: always})
		for _, failing := range []string{"RPUSH @doomed a", "XREAD BLOCK 1 STREAMS @doomed 0"} {
			impatient.expect(b.order("pipeline", failing, "LRANGE @l 0 -1", "INCR @n", "PUBLISH @ news", "INCR "+neighbour), "(-|unknown).*")
			b.expect(b.order("calls", "EXISTS @n", "EXISTS "+neighbour), "0 0")
		}
		if strings.Contains(b.proxies.TakeRequests(), "PUBLISH") {
			b.Error("the message was sent")
		}
	}},
	{name: "nothing runs behind a read that could not be made", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "RPUSH @mail a"), "1")
		for _, refusal := range []string{"NOAUTH Authentication required.", "ERR internal error", "ERR too many keys for one reply"} {
			b.expectDespite(proxy.Fault{Marker: "LRANGE", Reply: "-" + refusal + "\r\n"}, b.order("pipeline", "LRANGE @mail 0 -1", "DEL @mail"), "-"+refusal+".*")
			b.expect(b.order("calls", "LLEN @mail"), "1")
		}
	}},
	{name: "a write whose refusal is lost never runs behind a later one", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "EXISTS @l"), "0")
		b.proxies.Inject(proxy.Fault{Marker: "RPUSH", Garbles: true, Mutes: true, Times: 1})
		replies := make(chan []string, 1)
		go func() { replies <- b.obey(b.order("pipeline", "RPUSH @l first", "LPUSH @l second")) }()
		b.awaitKey("@l")
		b.proxies.Cut()
		if got := <-replies; !strings.Contains(got[0], "a later one has run") {
			b.Errorf("the pipeline gave %q", got)
		}
		b.expect(b.order("calls", "LRANGE @l 0 -1"), "second")
		b.expectDespite(proxy.Fault{Marker: "LPOP"}, b.order("pipeline", "LPOP @empty", "RPUSH @empty a"), "(-redis: nil|null|None) 1")
	}},
	{name: "nor does one whose refusal comes after its look-up", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "EXISTS @l"), "0")
		// The first attempt is lost. Its second write arrives after all, while the retry is held up.
		retries := proxy.Fault{Marker: "RPUSH", Stalls: 2 * time.Second, Times: 1}
		before := b.proxies.Spoiled.Load()
		b.proxies.Inject(proxy.Fault{Marker: "RPUSH", Holds: true, Times: 1, Next: &retries})
		pushes, replies := b.order("pipeline", "RPUSH @l first", "RPUSH @l second"), make(chan []string, 1)
		pushes.IDs = []string{"", client.NewRequestID(time.Now(), "second")}
		go func() { replies <- b.obey(pushes) }()
		testcluster.Eventually(b.T, func() error {
			if b.proxies.Spoiled.Load() < before+2 {
				return errors.New("the adapter has not retried yet")
			}
			return nil
		})
		length, err := b.witness.Once(pushes.IDs[1]).RPush(b.Context(), b.expand("@l"), "second")
		if err != nil {
			b.Fatal(err)
		}
		// On a slow machine the retry may have come first.
		if got := <-replies; length == 1 && !strings.Contains(got[0], "a later one has run") {
			b.Errorf("the pipeline gave %q", got)
		}
		b.expect(b.order("calls", "LRANGE @l 0 -1"), "(first.*)?second")
	}},
	{name: "the repeats behind a missing script go on", except: "node-redis/cluster", play: func(b bench) {
		missing := "EVALSHA " + strings.Repeat("0", 40) + " 1 @n"
		b.expect(b.order("calls", "EXISTS @n"), "0")
		o := b.sendTogether(missing, "INCR @n", missing, "INCR @n")
		b.expectDespite(proxy.Fault{Marker: "INCR", Holds: true}, o, "-NOSCRIPT.* 1 -NOSCRIPT.* 2")
	}},
	{name: "a kept ID of the caller's", play: func(b bench) {
		o := b.order("calls", "INCR @n")
		o.ID = client.KeptRequestID("a receipt", time.Hour)
		b.expectDespite(proxy.Fault{Marker: "INCR"}, o, "1")
		b.expect(o, "1")
	}},
	{name: "a message waits for the write before it", except: "go-client", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "INCR", Holds: true}, b.order("pipeline", "INCR @n", "PUBLISH news written"), "1 0")
		if sent := b.proxies.TakeRequests(); strings.Index(sent, "PUBLISH") < strings.LastIndex(sent, "INCR") {
			b.Errorf("the client sent %q", sent)
		}
	}},
	{name: "a write waits for a read of several slots", only: "gateway|go-client", except: "node-redis", play: func(b bench) {
		o := b.order("pipeline", "XADD @s * gift 1", "XREAD STREAMS @s absent 0 0", "DEL @s")
		if b.to.library == "go-client" {
			o.Kind = "stream"
		}
		for range 10 {
			b.expect(o, ".*gift.* 1")
		}
	}},
	{name: "a pop across slots takes a long element", only: "gateway|go-client", play: func(b bench) {
		if _, err := b.witness.RPush(b.Context(), b.expand("@jobs"), strings.Repeat("x", twophase.MaxVoteBytes), "short"); err != nil {
			b.Fatal(err)
		}
		b.expectPopsOnce("BLPOP none @jobs 0", ".*jobs.*xxx.*")
		b.expect(b.order("calls", "LLEN @jobs"), "1")
	}},
	{name: "arguments are fixed at the call", except: "redis-py", play: func(b bench) {
		b.expectDespite(proxy.Fault{Marker: "RPUSH"}, b.order("reuse"), `\d \d \d`)
		b.expect(b.order("calls", "LRANGE @ 0 -1"), `\W*A\W+B\W+C\W*`)
	}},
	{name: "a block has the text of its script", play: func(b bench) {
		b.expect(b.order("scriptInBlock", "DEFINE "+countKey), "1")
		if _, err := b.witness.Do(b.Context(), "SCRIPT", "FLUSH"); err != nil {
			b.Fatal(err)
		}
		b.expect(b.order("scriptInBlock", "DEFINE "+countKey), "2")
	}},
	{name: "a cluster's block has the watch of its node's client", only: "node-redis/cluster", play: func(b bench) {
		b.expect(b.order("watchedAtNodeOnly", "SET @ 10", "INCR @"), "conflict")
		b.expect(b.order("watchedAtNodeOnly", "EXISTS @", "INCR @"), "11")
	}},
	{name: "a duplicate has its own user and connection", only: "ioredis|node-redis", play: func(b bench) {
		b.expect(b.order("worker", gameUser+" "+userPassword), "-NOPERM.* job null")
	}},
	{name: "a subscription waits for the calls before it", only: "ioredis|node-redis", play: func(b bench) {
		b.expect(b.order("subscribeBehind"), "1")
	}},
	{name: "subscriptions are restored ahead of a wait", only: "ioredis|node-redis", play: func(b bench) {
		heard := make(chan []string, 1)
		go func() { heard <- b.obey(b.order("resubscribe")) }()
		b.awaitRequest("BLPOP")
		b.proxies.Cut()
		testcluster.Eventually(b.T, func() error {
			if _, err := b.witness.Do(b.Context(), "PUBLISH", b.expand("@"), "news"); len(heard) == 0 {
				return errors.Join(errors.New("the subscriber has heard nothing"), err)
			}
			return nil
		})
		if got := <-heard; got[0] != "news" {
			b.Errorf("it heard %q", got)
		}
	}},
	{name: "a write just before a disconnection", only: "ioredis", play: func(b bench) {
		b.obey(b.order("disconnect")) // its replies may come too late
		testcluster.Eventually(b.T, func() error {
			if count, err := b.witness.Get(b.Context(), b.expand("@")); count != "3" {
				return errors.Join(fmt.Errorf("%q of 3 writes have run", count), err)
			}
			return nil
		})
	}},
}

// waits: every wait notices a silent server.
var waits = []scene{
	{name: "without a timeout", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "RPUSH @ job"), "1")
		b.proxies.Inject(proxy.Fault{Marker: "BLPOP", Mutes: true, Times: 1})
		popped := b.startWaiting("BLPOP @ 0")
		b.proxies.Inject(proxy.Fault{Marker: "PING", Mutes: true, Times: 1})
		popped(".*job.*")
	}},
	{name: "with two faults that are further apart than the timeout", except: "go-", play: func(b bench) {
		impatient, second := b.impatient(), proxy.Fault{Marker: "BLPOP", Reply: "-UNKNOWN it may have run\r\n", Times: 1}
		b.proxies.Inject(proxy.Fault{Marker: "BLPOP", Holds: true, Reply: "-TRYAGAIN not now\r\n", Times: 1, Next: &second})
		popped := impatient.startWaiting("BLPOP @ 0")
		b.awaitRequest("PING")
		b.awaitRequest("PING") // so the first has had its reply
		b.expect(b.order("calls", "RPUSH @ job"), "1")
		popped(".*job.*")
	}},
	{name: "that has ended leaves its connection alone", only: "asyncio", play: func(b bench) {
		b.expect(b.order("endDuringPing"), "0")
	}},
	{name: "for entries from now on", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "XADD @ 1-1 old 1"), "1-1")
		b.proxies.Inject(proxy.Fault{Marker: "BLOCK", Mutes: true, Times: 1})
		read := b.startWaiting("XREAD BLOCK 0 STREAMS @ $")
		if _, err := b.witness.Do(b.Context(), "XADD", b.expand("@"), "2-1", "new", 1); err != nil {
			b.Fatal(err)
		}
		b.proxies.Cut()
		read(`(.*2-1.*|\[object Object\])`)
	}},
	{name: "with a timeout", except: "go-client", play: func(b bench) {
		b.expect(b.order("calls", "RPUSH @ job"), "1")
		b.expectDespite(proxy.Fault{Marker: "BLPOP", Mutes: true}, b.order("calls", "BLPOP @ 0.1"), ".*job.*")
	}},
}

func TestAWaitOutlastsRequestIDsAndFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_ID_RETENTION=20s"}})
	scene{play: func(b bench) {
		if !strings.HasPrefix(b.to.library, "go-") { // in Go the timeout bounds the whole call
			b = b.impatient()
		}
		popped := b.startWaiting("BLPOP @ 0")
		b.proxies.Cut()
		b.awaitRequest("BLPOP")
		younger := b.witness.Once(client.NewRequestID(time.Now(), "younger"))
		testcluster.Eventually(b.T, func() error {
			if _, err := younger.Do(b.Context(), "SET", b.expand("@other"), 1); !errors.Is(err, client.ErrIDExpired) {
				return errors.New("the wait's first IDs may still be remembered")
			}
			return nil
		})
		b.proxies.Cut()
		if _, err := b.witness.RPush(b.Context(), b.expand("@"), "job"); err != nil {
			b.Fatal(err)
		}
		popped(".*job.*")
	}}.playAll(t, cluster)
}

func TestAReadFromNowBeginsBeforeAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	witness := dialWitness(t, cluster)
	var benches []bench
	var reads []func(pattern string)
	for _, to := range targets(cluster, cluster.Node(cluster.Locate(board).Backups[0]).Addr) {
		proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
		proxies.Inject(proxy.Fault{Marker: "XREVRANGE", Holds: true, Reply: "-TRYAGAIN not now\r\n", Times: always})
		to.proxies = proxies.Addresses
		b := bench{t, to, to.connect(t), proxies, witness}
		benches, reads = append(benches, b), append(reads, b.start("XREAD BLOCK 10000 STREAMS "+board+" $"))
	}
	for _, b := range benches {
		b.awaitRequest("XREVRANGE")
	}
	cluster.Primary(board).Kill()
	if _, err := witness.Do(t.Context(), "XADD", board, "2-1", "new", 1); err != nil {
		t.Fatal(err)
	}
	for _, b := range benches {
		b.proxies.Inject(proxy.Fault{})
	}
	for _, read := range reads {
		read(`(.*2-1.*|\[object Object\])`)
	}
}

// The witness stands in for a first attempt that arrives after the adapter's look-up, and whose first write is refused.
// expectInvalidPassed puts invalid commands between two writes, which must both run.
func (b bench) expectInvalidPassed(kind string) {
	b.Helper()
	for i, command := range []string{
		"KEYS", "SCAN nowhere", "SCAN 0 COUNT some", "DBSIZE 1", "NONSENSE", "GET", "ZUNION 0 x", "XREAD STREAMS a", "CONFIG NONSENSE",
	} {
		if command == "GET" && strings.Contains(b.Name(), "ioredis") {
			command = "GET @ @" // without a key, the bare library crashes
		}
		b.expect(b.order(kind, "INCR @n", command, "INCR @n"), `(?s)(\d+ )?-.*`)
		b.expectStored("@n", fmt.Sprint(2*i+2))
	}
}

// expectSentOnce loses the reply to a request that can have no ID.
func (b bench) expectSentOnce(marker string, o order) {
	b.Helper()
	b.proxies.TakeRequests()
	b.expectDespite(proxy.Fault{Marker: marker}, o, "unknown (|None|undefined)")
	if count := strings.Count(b.proxies.TakeRequests(), marker); count != 1 {
		b.Errorf("%v was sent %d times", o, count)
	}
}

// expectDespiteBoth has one fault strike the order's first attempt, and another what follows.
func (b bench) expectDespiteBoth(first, second proxy.Fault, o order, pattern string) {
	b.Helper()
	before := b.proxies.Spoiled.Load()
	first.Times, first.Next = 1, &second
	b.proxies.Inject(first)
	if b.expect(o, pattern); b.proxies.Spoiled.Load() == before {
		b.Fatalf("no request held %q", first.Marker)
	}
}

// expectPopsOnce repeats a pop under one ID, and matches the start of its reply.
func (b bench) expectPopsOnce(pop, pattern string) {
	b.Helper()
	o := b.order("calls", pop)
	o.ID = client.NewRequestID(time.Now(), rand.Text())
	first, second := b.obey(o)[0], b.obey(o)[0]
	if start := fmt.Sprintf("%.300s", first); first != second || !regexp.MustCompile(pattern).MatchString(start) {
		b.Errorf("%s gave %q, and then %.300q", pop, start, second)
	}
}

// leaveInDoubt loses the replies to an order until it fails, and returns it with the error's ID.
func (b bench) leaveInDoubt(marker string, o order) order {
	b.Helper()
	impatient := b.impatient()
	b.proxies.Inject(proxy.Fault{Marker: marker, Times: always})
	defer b.proxies.Inject(proxy.Fault{})
	o.ID = impatient.expect(b.untilStruck(o), `unknown (\d.*)`)
	return o
}

// untilStruck has a Go client give an order up once a fault has struck, however long that takes.
func (b bench) untilStruck(o order) order {
	ctx, cancel := context.WithCancel(b.Context())
	go func(before int64) {
		defer cancel()
		for b.proxies.Spoiled.Load() == before && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}(b.proxies.Spoiled.Load())
	o.ctx = ctx
	return o
}

// neighbour returns a key in the partition of @, but in another slot.
func (b bench) neighbour() string { return b.keyInAnotherSlot(true) }

// stranger returns a key in another partition.
func (b bench) stranger() string { return b.keyInAnotherSlot(false) }

func (b bench) keyInAnotherSlot(sharesPartition bool) string {
	own, count := clustermap.SlotOf(b.expand("@")), b.witness.PartitionCount()
	for n := 0; ; n++ {
		key := fmt.Sprint(b.Name(), n)
		if slot := clustermap.SlotOf(key); slot != own && (slot.Partition(count) == own.Partition(count)) == sharesPartition {
			return key
		}
	}
}

// startWaiting returns once a blocking command has been sent. Its result checks the reply.
func (b bench) startWaiting(pop string) (expect func(pattern string)) {
	defer b.awaitRequest(strings.Fields(pop)[0])
	return b.start(pop)
}

func (b bench) start(pop string) (expect func(pattern string)) {
	replies := make(chan []string, 1)
	go func() { replies <- b.obey(b.order("calls", pop)) }()
	return func(pattern string) {
		b.Helper()
		ended := b
		ended.obey = func(order) []string { return <-replies }
		ended.expect(b.order("calls", pop), pattern)
	}
}

func (b bench) awaitKey(key string) {
	testcluster.Eventually(b.T, func() error {
		if count := showOwn(b.witness.Do(b.Context(), "EXISTS", b.expand(key))); count != "1" {
			return errors.New("EXISTS gave " + count)
		}
		return nil
	})
}

func (b bench) awaitRequest(marker string) {
	testcluster.Eventually(b.T, func() error {
		if !strings.Contains(b.proxies.TakeRequests(), marker) {
			return errors.New("the client has not sent " + marker)
		}
		return nil
	})
}
